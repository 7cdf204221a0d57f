// Asks the live tablet servers for their activity, when an operator asks the master for it.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "master/master_context.h"
#include "proto/activity.pb.h"

namespace nyala::master {

// With no ID, the whole cluster. A tablet's scope also names its table.
struct SurveyScope {
  TableId table_id;
  TabletId tablet_id;
  ServerId server_id;

  // NOLINTNEXTLINE(modernize-use-nullptr): the 0 is in the rewritten comparison.
  friend auto operator<=>(const SurveyScope&, const SurveyScope&) = default;
};

struct Survey {
  MonotonicTime start_time;
  proto::GetActivityResponse total;
  std::map<ServerId, proto::GetActivityResponse> replicas;  // Only of a tablet.
  size_t uncounted_tablet_count = 0;                        // No leader has reported their rows.
};

// Callers share surveys, and the more servers one covers, the longer it is reused. So any number of
// open pages of one scope costs at most 200 calls per second.
class ActivitySurveyor {
 public:
  // Gets the latest finished survey, or null if there is none.
  using Callback = absl::AnyInvocable<void(const Survey*)>;

  explicit ActivitySurveyor(const MasterContext& context) : context_(context) {}

  // Calls `on_done` when a current survey exists, possibly inside this call, or after `timeout`.
  void GetSurvey(const SurveyScope& scope, Duration timeout, Callback on_done);

  void HandleGetActivity(rpc::ServerCallPtr call);
  void HandleCancelScan(const proto::CancelScanRequest& request, rpc::ServerCallPtr call) const;

  void RemoveOldSurveys();

 private:
  struct Entry {
    std::optional<Survey> survey;
    MonotonicTime refresh_time;
    bool is_running = false;
    std::vector<std::shared_ptr<Callback>> waiters;  // Each is emptied by its call.
  };

  std::vector<ServerId> ListLiveServers(const SurveyScope& scope) const;
  size_t CountUnreportedTablets(const SurveyScope& scope,
                                const std::vector<proto::GetActivityResponse>& responses) const;
  void StartSurvey(const SurveyScope& scope);
  void NotifyWaiter(const SurveyScope& scope, Callback& waiter) const;

  const MasterContext& context_;
  std::map<SurveyScope, Entry> entries_;
};

}  // namespace nyala::master
