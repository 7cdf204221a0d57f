#include "master/ddl/creation_round.h"

#include <utility>

#include "runtime/scheduler.h"

namespace nyala::master {
namespace {

// Bounds the bytes that queue in front of the heartbeats between the masters.
constexpr size_t kMaxOpenCallCount = 256;
// Elections start after this time even if the second request is lost.
constexpr Duration kMaxElectionDelay = 60s;

}  // namespace

// A replica is deleted only after its tablet's creation is over in the catalog, and its tombstone
// lasts until the server's next boot. A request that names a boot ID which was known before the
// confirmation of leadership therefore cannot revive it.
CreationRound::CreationRound(MasterContext& context, const Table& table, std::vector<Slot> slots)
    : context_(context),
      table_id_(table.operation->target().table_id()),
      request_id_(table.operation->request_id()),
      target_layout_(table.operation->target()),
      slots_(std::move(slots)) {
  context.runtime.metrics.CountEvent("master_creation_rounds_total");
  for (const auto& [server_id, server] : context.view.servers()) {
    if (!server.IsLive()) continue;
    recipient_indexes_[server_id] = recipients_.size();
    recipients_.push_back({server_id, server.boot_id});
  }
  context.FindCatalogReplica()->ConfirmRead(
      guard_.Wrap([this](const absl::StatusOr<LogIndex>& index) {
        if (index.ok()) return ScheduleSlice();
        end_time_ = context_.view.running_time();
      }));
}

bool CreationRound::HasServerFinished(ServerId server_id) const {
  const auto entry = recipient_indexes_.find(server_id);
  return entry != recipient_indexes_.end() && recipients_[entry->second].has_finished;
}

void CreationRound::ScheduleSlice() {
  if (std::exchange(is_slice_scheduled_, true)) return;
  auto run_slice = guard_.Wrap([this] {
    is_slice_scheduled_ = false;
    if (!context_.catalog.changing_table_ids().contains(table_id_)) return;
    const Table& table = context_.catalog.GetTable(table_id_);
    if (table.operation->request_id() != request_id_ ||
        table.operation->stage() != proto::TableOperation::CREATING) {
      return;
    }
    while (AdvanceRound(table)) {
      if (context_.runtime.scheduler.ShouldYield()) return ScheduleSlice();
    }
  });
  context_.runtime.scheduler.Post(SchedulingGroup::kControl, std::move(run_slice));
}

bool CreationRound::AdvanceRound(const Table& table) {
  if (encoded_slot_count_ < slots_.size()) {
    EncodeTablet(table, slots_[encoded_slot_count_++]);
    return true;
  }
  if (called_recipient_count_ < recipients_.size() && open_call_count_ < kMaxOpenCallCount) {
    SendCreation(table.operation->target(), recipients_[called_recipient_count_++]);
    return true;
  }
  if (open_call_count_ != 0) return false;
  if (started_recipient_count_ < recipients_.size()) {
    StartElections(recipients_[started_recipient_count_++]);
    return true;
  }
  end_time_ = context_.view.running_time();
  context_.request_step();
  return false;
}

void CreationRound::EncodeTablet(const Table& table, Slot slot) {
  const TabletId tablet_id = GetSlotTablet(table, slot);
  const TabletPosition position = target_layout_.GetPosition(slot);
  const auto& members = context_.catalog.tablets().Find(tablet_id)->configuration.members;
  for (const Member& member : members) {
    const auto entry = recipient_indexes_.find(member.id.server_id);
    if (entry == recipient_indexes_.end()) continue;
    Recipient& recipient = recipients_[entry->second];
    proto::CreateReplicasRequest& request = recipient.request;
    if (request.groups().empty() || position.range_index != recipient.range_index ||
        position.bucket < recipient.bucket || tablet_id < recipient.tablet_id) {
      const proto::KeyRange& range = table.operation->target().ranges(position.range_index);
      proto::CreateReplicasRequest::TabletGroup& group = *request.add_groups();
      group.set_range_start(range.lower());
      group.set_range_end(range.upper());
      group.set_bucket_count(range.bucket_count());
      recipient.range_index = position.range_index;
      recipient.bucket = 0;
      recipient.tablet_id = {};
    }
    std::string& output = *request.mutable_groups()->rbegin()->mutable_tablets();
    AppendVarint(output, tablet_id.value() - std::exchange(recipient.tablet_id, tablet_id).value(),
                 position.bucket - std::exchange(recipient.bucket, position.bucket),
                 members.size());
    for (const Member& peer : members) {
      const auto [index, is_new] =
          recipient.server_indexes.try_emplace(peer.id.server_id, request.servers_size());
      if (is_new) *request.add_servers() = context_.GetTabletServerAddress(peer.id.server_id);
      AppendVarint(output, index->second);
    }
  }
}

void CreationRound::SendCreation(const proto::TableInfo& target, Recipient& recipient) {
  proto::CreateReplicasRequest request = std::exchange(recipient.request, {});
  if (request.groups().empty()) return;
  request.set_boot_id(recipient.boot_id.value());
  request.set_table_id(table_id_.value());
  request.set_feature_level(context_.catalog.feature_level());
  request.set_schema(target.schema());
  request.set_partition_schema(target.partition_schema());
  request.set_history_retention_ms(target.history_retention_ms());
  request.set_election_delay_ms(static_cast<uint32_t>(kMaxElectionDelay / 1ms));
  ++open_call_count_;
  context_.CallTabletServer<proto::CreateReplicasResponse>(
      recipient.server_id, proto::METHOD_CREATE_REPLICAS, request,
      guard_.Wrap([this, &recipient](const auto& reply) {
        if (reply.ok() && !reply->is_last) return;
        recipient.has_finished = reply.ok();
        if (!reply.ok()) context_.runtime.metrics.CountEvent("master_failed_creations_total");
        --open_call_count_;
        ScheduleSlice();
      }));
}

void CreationRound::StartElections(const Recipient& recipient) {
  if (!recipient.has_finished) return;
  proto::CreateReplicasRequest request;
  request.set_boot_id(recipient.boot_id.value());
  request.set_table_id(table_id_.value());
  context_.CallTabletServer<proto::CreateReplicasResponse>(
      recipient.server_id, proto::METHOD_CREATE_REPLICAS, request, [](const auto& /*reply*/) {});
}

}  // namespace nyala::master
