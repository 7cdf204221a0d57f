// Holds votes and acknowledgements until the records that they vouch for are durable.
#pragma once

#include <deque>

#include "replication/log/shared_log.h"
#include "replication/transport/message_coding.h"
#include "wal/write_ahead_log.h"

namespace nyala::replication {

class ReplicaSet;

class Outbox {
 public:
  Outbox(ServerId self_id, const SharedLog& log, ReplicaSet& replicas)
      : self_id_(self_id), log_(log), replicas_(replicas) {}

  // `server_id` may be this server. `message` must not have entries.
  void SendAfterSync(ServerId server_id, const MessageHeader& header, const raft::Message& message);

  // Passes on the messages whose records are synced.
  void ReleaseDueMessages();

 private:
  struct HeldMessage {
    wal::LogOffset ticket = 0;
    ServerId server_id;
    MessageHeader header;
    raft::Message message;
  };

  const ServerId self_id_;
  const SharedLog& log_;
  ReplicaSet& replicas_;
  std::deque<HeldMessage> messages_;
};

}  // namespace nyala::replication
