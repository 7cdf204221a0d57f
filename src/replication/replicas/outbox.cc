#include "replication/replicas/outbox.h"

#include "replication/log/server_state.h"
#include "replication/log/shared_log.h"
#include "replication/replicas/replica_set.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {
namespace {

constexpr size_t kPrefetchDistance = 4;

}  // namespace

void Outbox::SendAfterSync(ServerId server_id, const MessageHeader& header,
                           const raft::Message& message) {
  messages_.push_back({context_.log->GetSyncTicket(), server_id, header, message});
  context_.replicas->ScheduleFlush();
}

void Outbox::ReleaseDueMessages() {
  const ServerId self_id = context_.server_state->server_id();
  for (; !messages_.empty() && context_.log->IsSynced(messages_.front().ticket);
       messages_.pop_front()) {
    if (messages_.size() > kPrefetchDistance && messages_[kPrefetchDistance].server_id == self_id) {
      const TabletId tablet_id = messages_[kPrefetchDistance].header.tablet_id;
      if (const Replica* replica = context_.replicas->FindReplica(tablet_id))
        replica->PrefetchState();
    }
    const HeldMessage& held = messages_.front();
    if (held.server_id == self_id) {
      context_.replicas->ReceiveMessage(self_id, held.header, held.message);
    } else {
      context_.transport->Send(held.server_id, held.header, held.message);
    }
  }
}

}  // namespace nyala::replication
