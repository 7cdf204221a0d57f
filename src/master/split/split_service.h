// Serves SplitTable on the leader: reserves splits until each key of a call starts a tablet.
#pragma once

#include <list>
#include <optional>
#include <vector>

#include "master/master_context.h"
#include "master/split/split_keys.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// The catalog itself shows the outcome, so a call needs no request ID. A reservation is a decision
// in the sense of Leader::decision_index.
class SplitService {
 public:
  SplitService(MasterContext& context, LogIndex& decision_index)
      : context_(context), decision_index_(decision_index) {}

  void HandleSplitTable(proto::SplitTableRequest request, rpc::ServerCallPtr call);
  void RunStep();

  // Like a call without a caller. Returns the number of splits, which is 0 if the keys start
  // tablets already or exceed a limit.
  size_t StartAutomaticSplit(const proto::SplitTableRequest& request);
  // The splits that are reserved continue.
  void CancelAutomaticSplits();
  size_t CountAutomaticSplits() const;
  // Whether an automatic split has more than one key left.
  bool HasQueuedAutomaticKeys() const;
  // The keys at which the table has yet to be split.
  size_t CountKeys(TableId table_id) const;

  // Answers every waiting call with NOT_LEADER.
  void RedirectCalls();

 private:
  struct WaitingCall {
    TableId table_id;
    std::vector<SplitPoint> points;  // Those at which no tablet starts yet.
    MonotonicTime deadline;
    rpc::ServerCallPtr call;  // Null for an automatic split.
    // The applied index at which each point's tablet had a reserved split.
    std::optional<LogIndex> reserved_index;
  };

  absl::Status AddCall(const proto::SplitTableRequest& request, rpc::ServerCallPtr& call);
  // Removes the finished points, and adds to `reservation` one split of each tablet that has none.
  absl::Status AdvanceCall(WaitingCall& waiting, proto::TableSplits& reservation) const;

  MasterContext& context_;
  LogIndex& decision_index_;
  std::list<WaitingCall> waiting_calls_;
  CallbackGuard guard_;
};

}  // namespace nyala::master
