#include "replication/replicas/outbox.h"

#include <algorithm>
#include <iterator>

#include "replication/replicas/replica_set.h"

namespace nyala::replication {
namespace {

constexpr size_t kPrefetchDistance = 4;
// Groups repeat their requests, so older answers are dropped while the witnesses are unreachable.
constexpr size_t kMaxUnwitnessedCount = 32768;

}  // namespace

void Outbox::SendAfterSync(ServerId server_id, const MessageHeader& header,
                           const raft::Message& message) {
  messages_.push_back({log_.GetSyncTicket(), server_id, header, message});
  replicas_.ScheduleFlush();
}

void Outbox::SendAfterWitnessing(ServerId server_id, const MessageHeader& header,
                                 const raft::Message& message) {
  const wal::LogOffset ticket = log_.GetSyncTicket();
  // The position that covers an unsynced ticket has yet to be sent, and so checks the boot too.
  const uint64_t boot_check = log_.IsSynced(ticket) ? publisher_.RequestBootCheck() : 0;
  unwitnessed_messages_.push_back(
      {ticket, server_id, header, message, boot_check, !rounds_.IsWorkDeferrable()});
  CountUnwitnessedMessage(unwitnessed_messages_.back(), 1);
  replicas_.ScheduleFlush();
}

void Outbox::CountUnwitnessedMessage(const HeldMessage& held, int change) {
  if (held.is_urgent) urgent_message_count_ += change;
  if (std::holds_alternative<raft::VoteGrant>(held.message)) vote_count_ += change;
}

void Outbox::DropMessagesTo(ServerId server_id) {
  for (const HeldMessage& held : unwitnessed_messages_) {
    if (held.server_id == server_id) CountUnwitnessedMessage(held, -1);
  }
  for (std::deque<HeldMessage>* messages : {&messages_, &unwitnessed_messages_}) {
    std::erase_if(*messages, [&](const HeldMessage& held) { return held.server_id == server_id; });
  }
}

void Outbox::SendMessage(const HeldMessage& held) {
  if (held.server_id == self_id_) {
    replicas_.ReceiveMessage(self_id_, held.header, held.message);
  } else {
    replicas_.SendMessage(held.server_id, held.header, held.message);
  }
}

const Replica* Outbox::FindLocalRecipient(size_t message_index) const {
  if (message_index >= messages_.size()) return nullptr;
  const HeldMessage& held = messages_[message_index];
  return held.server_id == self_id_ ? replicas_.FindReplica(held.header.tablet_id) : nullptr;
}

void Outbox::RequestWitnessing() {
  const auto unsynced = std::ranges::partition_point(
      unwitnessed_messages_, [&](const HeldMessage& held) { return log_.IsSynced(held.ticket); });
  if (unsynced == unwitnessed_messages_.begin()) return;
  const bool is_urgent = urgent_message_count_ > 0;
  // The leader that a vote replaces may have been among the fastest witnesses.
  if (vote_count_ > 0 || (is_urgent && rounds_.interval() == 0s))
    return publisher_.PublishPosition();
  publisher_.PublishToFastestQuorum(std::prev(unsynced)->ticket, /*is_deferrable=*/!is_urgent);
}

void Outbox::ReleaseDueMessages() {
  for (; !messages_.empty() && log_.IsSynced(messages_.front().ticket); messages_.pop_front()) {
    if (const Replica* replica = FindLocalRecipient(2 * kPrefetchDistance))
      replica->PrefetchState();
    if (const Replica* replica = FindLocalRecipient(kPrefetchDistance)) replica->PrefetchGroup();
    SendMessage(messages_.front());
  }
  for (auto& messages = unwitnessed_messages_; !messages.empty(); messages.pop_front()) {
    if (publisher_.IsWitnessed(messages.front().ticket) &&
        publisher_.HasPassedBootCheck(messages.front().boot_check)) {
      SendMessage(messages.front());
    } else if (messages.size() <= kMaxUnwitnessedCount) {
      return RequestWitnessing();
    }
    CountUnwitnessedMessage(messages.front(), -1);
    // A witnessed vote may release the writes of a failover.
    if (std::holds_alternative<raft::VoteGrant>(messages.front().message)) {
      rounds_.set_urgent_work(true);
    }
  }
}

}  // namespace nyala::replication
