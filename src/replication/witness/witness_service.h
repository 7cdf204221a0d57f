// Acts as a witness: syncs the log positions of the servers that have chosen this one, and refuses
// a boot that lacks one of them. It answers whether or not this server is active.
#pragma once

#include <deque>

#include "proto/witness.pb.h"
#include "replication/witness/history_checker.h"

namespace nyala::replication {

class WitnessService {
 public:
  WitnessService(HostEnvironment& environment, SharedLog& log, const ServerState& server_state,
                 HistoryChecker& history_checker, WitnessRecordMap recovered_records,
                 absl::AnyInvocable<bool() const> has_replicas);

  void Start();

  // Answers the calls whose records are now synced.
  void OnLogSynced();

  // Logs all that this server knows about the logs of others, so that earlier records can be
  // released.
  void AppendFullRecord();

  proto::KnownServers ListKnownServers() const;

 private:
  struct PendingCall {
    wal::LogOffset end_offset = 0;
    rpc::ServerCallPtr call;
    proto::WitnessResponse response;
  };

  void HandleRequest(const proto::WitnessRequest& request, rpc::ServerCallPtr call);
  proto::HistoryCheckResult RecordPosition(const proto::WitnessRequest& request);

  HostEnvironment& environment_;
  SharedLog& log_;
  const ServerState& server_state_;
  HistoryChecker& history_checker_;
  const absl::AnyInvocable<bool() const> has_replicas_;
  // Never removed: a disk of any age may name this server as its witness.
  WitnessRecordMap records_;
  absl::btree_map<ServerId, wal::LogOffset> end_offsets_;  // Of the last change of each record.
  wal::LogOffset end_offset_ = 0;                          // The highest of those.
  std::deque<PendingCall> pending_calls_;
  bool is_sync_scheduled_ = false;
};

}  // namespace nyala::replication
