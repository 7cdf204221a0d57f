// Asks the leaders of the tablets that SplitPolicy lists for keys, and passes those to
// SplitService.
#pragma once

#include <map>

#include "master/master_context.h"
#include "master/placement/repair_planner.h"
#include "master/split/split_policy.h"
#include "master/split/split_service.h"
#include "proto/tserver_split.pb.h"

namespace nyala::master {

// Has no state that a new leader would need: it finds the tablets that still need a split.
class AutoSplitter {
 public:
  AutoSplitter(MasterContext& context, SplitService& split_service,
               const RepairPlanner& repair_planner)
      : context_(context), split_service_(split_service), repair_planner_(repair_planner) {}

  void RunStep();

 private:
  // By tablet, the running time from which its leader may be asked for keys.
  using RequestTimes = std::map<TabletId, Duration>;

  SplitPolicy MakePolicy() const { return {context_.catalog, context_.view, context_.options}; }
  // Returns whether it has sent the request.
  bool TryRequestKeys(const SplitPolicy& policy, proto::SuggestSplitKeysRequest request);
  void HandleKeys(const proto::SuggestSplitKeysRequest& request,
                  const proto::SuggestSplitKeysResponse& response);
  uint64_t CountAllowedSplits(const SplitPolicy& policy, TabletId tablet_id) const;

  MasterContext& context_;
  SplitService& split_service_;
  const RepairPlanner& repair_planner_;
  RequestTimes busy_tablets_;
  RequestTimes large_tablets_;
  absl::btree_set<TabletId> requested_ids_;  // With an open request.
  Duration next_round_time_{};
  CallbackGuard guard_;
};

}  // namespace nyala::master
