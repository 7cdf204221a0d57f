// Commits each reserved split in its parent's log, and then publishes it. See docs/splits.md.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "master/master_context.h"
#include "proto/tserver_split.pb.h"

namespace nyala::master {

// Starts from the catalog alone, so a new leader repeats the requests of its predecessor.
class SplitDriver {
 public:
  explicit SplitDriver(MasterContext& context) : context_(context) {}

  void RunStep();

  // One line for each table with an overdue split that waits for no membership change.
  std::vector<std::string> DescribeDelayedSplits() const;

 private:
  // All times are running times.
  struct Progress {
    Duration start_time{};
    Duration next_call_time{};  // The maximum while a call is open.
    std::string last_error;
    std::optional<proto::TabletSplit> committed_split;
    Duration commit_time{};
  };

  void SendSplits(ServerId server_id, const proto::SplitTabletsRequest& request);
  void HandleResult(ServerId server_id, const proto::SplitTabletsResponse::TabletResult& result);
  bool IsPublicationDue(const Progress& progress) const;

  MasterContext& context_;
  std::map<TabletId, Progress> progress_;  // By parent.
  std::map<ServerId, size_t> open_split_counts_;
  LogIndex publication_index_ = 0;
  CallbackGuard guard_;
};

}  // namespace nyala::master
