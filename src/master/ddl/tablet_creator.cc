#include "master/ddl/tablet_creator.h"

#include <algorithm>

#include "master/catalog/encoded_field.h"
#include "master/ddl/table_limits.h"
#include "master/locations.h"
#include "proto/tserver.pb.h"
#include "runtime/scheduler.h"

namespace nyala::master {
namespace {

constexpr size_t kMaxWindowBatchCount = 8;
constexpr size_t kServersPerBatch = 1200;

TabletId GetSlotTablet(const Table& table, uint32_t slot) {
  return TabletId(table.operation->tablet_ids(static_cast<int>(slot)));
}

}  // namespace

TabletCreator::TabletCreator(MasterContext& context, const Table& table)
    : context_(context),
      table_id_(table.operation->target().table_id()),
      request_id_(table.operation->request_id()),
      slot_layout_(table.operation->target()) {
  for (Slot slot = 0; std::cmp_less(slot, table.operation->tablet_ids_size()); ++slot) {
    const TabletId tablet_id = GetSlotTablet(table, slot);
    if (!tablet_id) {
      unplaced_slots_.push_back(slot);
    } else if (table.IsCreatingTablet(tablet_id)) {
      resumed_slots_.push_back(slot);
    }
  }
}

void TabletCreator::SizeWindow(const Table& table) {
  // A batch costs one request per server, so it grows with the cluster.
  const size_t max_batch_count =
      context_.options.batch_tablet_count * (1 + context_.view.servers().size() / kServersPerBatch);
  window_tablet_count_ = std::min(ComputeTabletWindow(context_.view, table.GetLatestInfo()),
                                  kMaxWindowBatchCount * max_batch_count);
  batch_tablet_count_ = std::min(max_batch_count, window_tablet_count_ / 2);
}

bool TabletCreator::RunStep(const Table& table) {
  if (context_.view.HasUnknownServer()) return false;
  if (batches_.empty() && placed_slots_.empty() && proposed_slots_.empty()) SizeWindow(table);
  size_t waiting_count = 0;
  for (const Batch& batch : batches_) waiting_count += batch.slots.size();
  const bool is_window_open = waiting_count < window_tablet_count_;

  if (!proposed_slots_.empty() && proposal_index_ <= context_.applied_index) {
    placed_slots_.insert(placed_slots_.end(), proposed_slots_.begin(), proposed_slots_.end());
    proposed_slots_.clear();
    if (unplaced_slots_.empty() || placed_slots_.size() >= batch_tablet_count_) {
      batches_.push_back({std::exchange(placed_slots_, {})});
    }
  } else if (is_window_open && !resumed_slots_.empty()) {
    const auto end = resumed_slots_.begin() +
                     static_cast<ptrdiff_t>(std::min(resumed_slots_.size(), batch_tablet_count_));
    batches_.push_back({{resumed_slots_.begin(), end}});
    resumed_slots_.erase(resumed_slots_.begin(), end);
    context_.request_step();
  }
  batches_.remove_if([&](Batch& batch) { return AdvanceBatch(table, batch); });
  if (is_window_open && !unplaced_slots_.empty()) PlaceNextBatch(table);
  return unplaced_slots_.empty() && proposed_slots_.empty() && resumed_slots_.empty() &&
         batches_.empty();
}

void TabletCreator::PlaceNextBatch(const Table& table) {
  // A placer counts its own choices, so only a change of a server outdates it.
  if (!placer_ || !placer_->StartNextStep(Duration::max())) {
    placer_.emplace(context_.catalog, context_.view, PendingReplacements(), context_.options,
                    context_.runtime.random);
  }
  const size_t max_count =
      std::min<size_t>({unplaced_slots_.size(), context_.options.GetTabletsPerCatalogCommand(),
                        batch_tablet_count_});
  for (size_t index = placements_.slots_size(); index < max_count; ++index) {
    if (placer_->HasUsedStepBudget()) return context_.request_step();
    const ServerIds members = placer_->PlaceTablet(table_id_, table.GetReplicationFactor(),
                                                   table.operation->tablet_ids_size());
    if (members.empty()) return;
    placements_.add_slots(unplaced_slots_[index]);
    for (const ServerId server_id : members) placements_.add_server_ids(server_id.value());
  }
  if (proposed_slots_.empty()) ProposePlacements();
}

void TabletCreator::ProposePlacements() {
  const int count = placements_.slots_size();
  proto::CatalogCommand command;
  placements_.set_table_id(table_id_.value());
  *command.mutable_place_tablets() = std::exchange(placements_, {});
  proposal_index_ = context_.ProposeCommand(std::move(command));
  if (proposal_index_ == 0) return;
  const auto end = unplaced_slots_.begin() + count;
  proposed_slots_.assign(unplaced_slots_.begin(), end);
  unplaced_slots_.erase(unplaced_slots_.begin(), end);
}

bool TabletCreator::AdvanceBatch(const Table& table, Batch& batch) {
  if (batch.open_call_count != 0) return false;
  const auto is_complete = [&](Slot slot) {
    return IsTabletComplete(batch, GetSlotTablet(table, slot));
  };
  while (!batch.slots.empty() && is_complete(batch.slots.back())) batch.slots.pop_back();
  if (batch.slots.empty() || context_.view.running_time() < batch.next_send_time) {
    return batch.slots.empty();
  }

  std::erase_if(batch.slots, [&](Slot slot) {
    if (is_complete(slot)) return true;
    if (!HasLostMember(GetSlotTablet(table, slot))) return false;
    context_.runtime.metrics.CountEvent("master_abandoned_tablets_total");
    unplaced_slots_.push_back(slot);
    return true;
  });
  if (batch.slots.empty()) return true;
  ConfirmAndSend(batch);
  return false;
}

bool TabletCreator::IsTabletComplete(const Batch& batch, TabletId tablet_id) const {
  return context_.view.FindLiveLeader(tablet_id) &&
         std::ranges::all_of(context_.catalog.tablets().Find(tablet_id)->configuration.members,
                             [&](const Member& member) {
                               return batch.finished_server_ids.contains(member.id.server_id) &&
                                      context_.view.IsServerLive(member.id.server_id);
                             });
}

bool TabletCreator::HasLostMember(TabletId tablet_id) const {
  return !std::ranges::all_of(
      context_.catalog.tablets().Find(tablet_id)->configuration.members,
      [&](const Member& member) { return context_.view.IsServerLive(member.id.server_id); });
}

// A replica is deleted only after its tablet's creation is over in the catalog, and its tombstone
// lasts until the server's next boot. A request that names a boot ID which was known before the
// confirmation therefore cannot revive it.
void TabletCreator::ConfirmAndSend(Batch& batch) {
  batch.boot_ids.clear();
  batch.encoded_slot_count = 0;
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (server.IsLive())
      batch.boot_ids.emplace_hint(batch.boot_ids.end(), server_id, server.boot_id);
  }
  batch.next_send_time = context_.view.running_time() + context_.options.command_retry_interval;
  ++batch.open_call_count;
  context_.FindCatalogReplica()->ConfirmRead(
      guard_.Wrap([this, &batch](const absl::StatusOr<LogIndex>& index) {
        if (index.ok()) return ContinueSending(batch);
        --batch.open_call_count;
      }));
}

void TabletCreator::ContinueSending(Batch& batch) {
  auto run_slice = guard_.Wrap([this](Batch* sent) {
    if (!context_.catalog.changing_table_ids().contains(table_id_)) return;
    const Table& table = context_.catalog.GetTable(table_id_);
    if (table.operation->request_id() != request_id_ ||
        table.operation->stage() != proto::TableOperation::CREATING) {
      return;
    }
    while (sent->encoded_slot_count < sent->slots.size() || !sent->recipients.empty()) {
      if (sent->encoded_slot_count < sent->slots.size()) {
        EncodeNextSlot(table, *sent);
      } else {
        SendNextRequest(table.operation->target(), *sent);
      }
      if (context_.runtime.scheduler.ShouldYield()) return ContinueSending(*sent);
    }
    if (--sent->open_call_count == 0) context_.request_step();
  });
  context_.runtime.scheduler.Post(
      SchedulingGroup::kControl,
      [run_slice = std::move(run_slice), &batch]() mutable { run_slice(&batch); });
}

void TabletCreator::EncodeNextSlot(const Table& table, Batch& batch) const {
  const Slot slot = batch.slots[batch.encoded_slot_count++];
  const TabletId tablet_id = GetSlotTablet(table, slot);
  const Configuration& configuration = context_.catalog.tablets().Find(tablet_id)->configuration;
  proto::CreateReplicasRequest::Tablet tablet;
  tablet.set_tablet_id(tablet_id.value());
  *tablet.mutable_configuration() = ToProto(configuration);
  const proto::TableInfo& target = table.operation->target();
  const SlotLayout::Partition partition = slot_layout_.GetPartition(slot);
  tablet.set_bucket_count(target.ranges(static_cast<int>(partition.range_index)).bucket_count());
  GetPartitionBounds(target, partition, *tablet.mutable_partition_start(),
                     *tablet.mutable_partition_end());
  std::string encoded_tablet;
  AppendEncodedField(encoded_tablet, proto::CreateReplicasRequest::kTabletsFieldNumber, tablet);
  for (const Member& member : configuration.members) {
    if (!batch.boot_ids.contains(member.id.server_id) ||
        batch.finished_server_ids.contains(member.id.server_id)) {
      continue;
    }
    Recipient& recipient = batch.recipients[member.id.server_id];
    recipient.encoded_tablets += encoded_tablet;
    for (const Member& peer : configuration.members) recipient.member_ids.insert(peer.id.server_id);
  }
}

void TabletCreator::SendNextRequest(const proto::TableInfo& target, Batch& batch) {
  const auto recipient = batch.recipients.extract(batch.recipients.begin());
  const ServerId server_id = recipient.key();
  proto::CreateReplicasRequest request;
  request.set_boot_id(batch.boot_ids.at(server_id).value());
  request.set_table_id(table_id_.value());
  request.set_schema(target.schema());
  request.set_partition_schema(target.partition_schema());
  request.set_history_retention_ms(target.history_retention_ms());
  for (const ServerId member_id : recipient.mapped().member_ids) {
    *request.add_servers() = context_.GetTabletServerAddress(member_id);
  }
  ++batch.open_call_count;
  context_.CallTabletServer<proto::CreateReplicasResponse>(
      server_id, proto::METHOD_CREATE_REPLICAS,
      AddEncodedFields(request, std::move(recipient.mapped().encoded_tablets)),
      guard_.Wrap([this, &batch, server_id](const auto& reply) {
        if (reply.ok() && !reply->is_last) return;
        if (reply.ok()) {
          batch.finished_server_ids.insert(server_id);
        } else {
          context_.runtime.metrics.CountEvent("master_failed_creations_total");
        }
        if (--batch.open_call_count == 0) context_.request_step();
      }));
}

}  // namespace nyala::master
