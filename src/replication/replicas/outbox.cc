#include "replication/replicas/outbox.h"

#include "replication/replicas/replica_set.h"

namespace nyala::replication {
namespace {

constexpr size_t kPrefetchDistance = 4;

}  // namespace

void Outbox::SendAfterSync(ServerId server_id, const MessageHeader& header,
                           const raft::Message& message) {
  messages_.push_back({log_.GetSyncTicket(), server_id, header, message});
  replicas_.ScheduleFlush();
}

void Outbox::ReleaseDueMessages() {
  for (; !messages_.empty() && log_.IsSynced(messages_.front().ticket); messages_.pop_front()) {
    if (messages_.size() > kPrefetchDistance &&
        messages_[kPrefetchDistance].server_id == self_id_) {
      const TabletId tablet_id = messages_[kPrefetchDistance].header.tablet_id;
      if (const Replica* replica = replicas_.FindReplica(tablet_id)) replica->PrefetchState();
    }
    const HeldMessage& held = messages_.front();
    if (held.server_id == self_id_) {
      replicas_.ReceiveMessage(self_id_, held.header, held.message);
    } else {
      replicas_.SendMessage(held.server_id, held.header, held.message);
    }
  }
}

}  // namespace nyala::replication
