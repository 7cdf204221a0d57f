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
                 HistoryChecker& history_checker, WitnessRecordMap recovered_records);

  void Start();

  // Answers the calls whose records are now synced.
  void OnLogSynced();

  // Logs all that this server knows about the logs of others, so that earlier records can be
  // released.
  void AppendFullRecord();

 private:
  struct PendingCall {
    wal::LogOffset end_offset = 0;
    rpc::ServerCallPtr call;
    proto::WitnessResponse response;
  };

  void HandleRequest(const proto::WitnessRequest& request, rpc::ServerCallPtr call);
  proto::HistoryVerdict RecordPosition(ServerId server_id, const proto::BootHistory& history);

  HostEnvironment& environment_;
  SharedLog& log_;
  const ServerState& server_state_;
  HistoryChecker& history_checker_;
  // Never removed: a disk of any age may name this server as its witness.
  WitnessRecordMap records_;
  wal::LogOffset end_offset_ = 0;  // Of the last change of `records_`.
  std::deque<PendingCall> pending_calls_;
  bool is_sync_scheduled_ = false;
};

}  // namespace nyala::replication
