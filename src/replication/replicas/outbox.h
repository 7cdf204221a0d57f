// Holds votes and acknowledgements until the records that they vouch for are durable, or witnessed.
#pragma once

#include <deque>

#include "replication/log/shared_log.h"
#include "replication/transport/message_coding.h"
#include "replication/witness/position_publisher.h"
#include "wal/write_ahead_log.h"

namespace nyala::replication {

class Replica;
class ReplicaSet;

class Outbox {
 public:
  Outbox(ServerId self_id, const SharedLog& log, PositionPublisher& publisher,
         RoundScheduler& rounds, ReplicaSet& replicas)
      : self_id_(self_id), log_(log), publisher_(publisher), rounds_(rounds), replicas_(replicas) {}

  // `server_id` may be this server. `message` must not have entries.
  void SendAfterSync(ServerId server_id, const MessageHeader& header, const raft::Message& message);
  void SendAfterWitnessing(ServerId server_id, const MessageHeader& header,
                           const raft::Message& message);

  // The server has restarted, perhaps with a shorter log than the one that was granted a vote.
  void DropMessagesTo(ServerId server_id);

  // Passes on the messages that are due, and asks the witnesses if others wait for them.
  void ReleaseDueMessages();

 private:
  struct HeldMessage {
    wal::LogOffset ticket = 0;
    ServerId server_id;
    MessageHeader header;
    raft::Message message;
    uint64_t boot_check = 0;  // From PositionPublisher::RequestBootCheck().
    bool is_urgent = false;   // Not deferrable; see RoundScheduler.
  };

  void SendMessage(const HeldMessage& held);
  void CountUnwitnessedMessage(const HeldMessage& held, int change);
  void RequestWitnessing();
  // Of an element of `messages_`. Null if there is none, or if it is for another server.
  const Replica* FindLocalRecipient(size_t message_index) const;

  const ServerId self_id_;
  const SharedLog& log_;
  PositionPublisher& publisher_;
  RoundScheduler& rounds_;
  ReplicaSet& replicas_;
  std::deque<HeldMessage> messages_;
  std::deque<HeldMessage> unwitnessed_messages_;
  // Of `unwitnessed_messages_`.
  int urgent_message_count_ = 0;
  int vote_count_ = 0;
};

}  // namespace nyala::replication
