#include "master/ddl/tablet_creator.h"

#include <algorithm>

#include "master/ddl/ddl_validation.h"
#include "master/ddl/table_limits.h"

namespace nyala::master {
namespace {

constexpr size_t kMaxProposalCount = 16;
// Reading the reports of more servers takes longer.
constexpr int kServersPerRetryInterval = 1000;
constexpr size_t kMinProgressLeaderCount = 1000;

}  // namespace

TabletCreator::TabletCreator(MasterContext& context, const Table& table)
    : context_(context),
      table_id_(table.operation->target().table_id()),
      layout_(table.operation->target()) {
  for (Slot slot = 0; std::cmp_less(slot, table.operation->tablet_ids_size()); ++slot) {
    const TabletId tablet_id = GetSlotTablet(table, slot);
    if (!tablet_id) {
      unplaced_slots_.push_back(slot);
    } else if (table.IsCreatingTablet(tablet_id)) {
      placed_slots_.push_back(slot);
    }
  }
}

bool TabletCreator::RunStep(const Table& table) {
  if (context_.view.HasUnknownServer()) return false;
  while (!proposals_.empty() && proposals_.front().index <= context_.applied_index) {
    std::ranges::copy(proposals_.front().slots, std::back_inserter(placed_slots_));
    proposals_.pop_front();
  }
  if (round_ && round_->end_time()) ReviewRound(table);
  // A recovery would adopt a new schema from a leftover replica, and a name may have been taken
  // from another table's handles.
  const bool can_be_refused = table.IsVisible() && !table.operation->has_new_schema() &&
                              table.operation->target().name() == table.info.name();
  if (!unplaced_slots_.empty() && can_be_refused &&
      context_.catalog.feature_level() >= kFencingFeatureLevel) {
    const absl::Status status = CheckServerCount(context_.view, context_.options, table.info);
    if (absl::IsFailedPrecondition(status)) {
      refusal_ = MakeRefusalRecord(table.operation->request_id(), status);
      return true;
    }
  }

  const size_t round_size =
      std::min(ComputeTabletWindow(context_.view, table.GetLatestInfo()),
               context_.options.batch_tablet_count * (1 + context_.view.servers().size()));
  size_t waiting_count = placed_slots_.size();
  for (const Proposal& proposal : proposals_) waiting_count += proposal.slots.size();
  const bool is_placing = PlaceNextBatch(table, round_size - std::min(round_size, waiting_count));

  if (!round_ && !placed_slots_.empty() && !is_placing) {
    const auto end =
        placed_slots_.begin() + static_cast<ptrdiff_t>(std::min(placed_slots_.size(), round_size));
    round_.emplace(context_, table, std::vector(placed_slots_.begin(), end));
    placed_slots_.erase(placed_slots_.begin(), end);
  }
  return unplaced_slots_.empty() && proposals_.empty() && !round_;
}

void TabletCreator::AddOutcome(proto::CatalogCommand::AdvanceOperation& command) const {
  if (refusal_) *command.mutable_refusal() = *refusal_;
}

bool TabletCreator::PlaceNextBatch(const Table& table, size_t max_count) {
  max_count = std::min<size_t>(
      {max_count, unplaced_slots_.size(), context_.options.GetTabletsPerCatalogCommand()});
  if (max_count == 0 || proposals_.size() == kMaxProposalCount) return !proposals_.empty();
  // A placer counts its own choices, so only a change of a server outdates it.
  if (!placer_ || !placer_->StartNextStep(Duration::max())) {
    placer_.reset();
    if (!placements_.slots().empty()) ProposePlacements();
    if (!proposals_.empty()) return true;
    placer_.emplace(context_.catalog, context_.view, PendingReplacements(), context_.options,
                    context_.runtime.random);
    range_index_.reset();
  }
  for (size_t index = placements_.slots_size(); index < max_count; ++index) {
    if (placer_->HasUsedStepBudget()) {
      context_.request_step();
      return true;
    }
    const int range_index = layout_.GetPosition(unplaced_slots_[index]).range_index;
    if (table.IsVisible() && std::exchange(range_index_, range_index) != range_index) {
      placer_->StartAddedRange(table_id_);
    }
    const ServerIds members = placer_->PlaceTablet(table_id_, table.GetReplicationFactor(),
                                                   table.operation->tablet_ids_size());
    if (members.empty()) return !proposals_.empty();
    placements_.add_slots(unplaced_slots_[index]);
    for (const ServerId server_id : members) placements_.add_server_ids(server_id.value());
  }
  ProposePlacements();
  context_.request_step();
  return true;
}

void TabletCreator::ProposePlacements() {
  const int count = placements_.slots_size();
  proto::CatalogCommand command;
  placements_.set_table_id(table_id_.value());
  *command.mutable_place_tablets() = std::exchange(placements_, {});
  const LogIndex index = context_.ProposeCommand(std::move(command));
  if (index == 0) return;
  const auto end = unplaced_slots_.begin() + count;
  proposals_.push_back({index, {unplaced_slots_.begin(), end}});
  unplaced_slots_.erase(unplaced_slots_.begin(), end);
}

// Another round would only add load while the elections of this one still make progress.
bool TabletCreator::IsRoundOverdue() {
  const ClusterView& view = context_.view;
  const Duration period = context_.options.command_retry_interval *
                          (1 + std::ssize(view.servers()) / kServersPerRetryInterval);
  if (!review_.is_overdue &&
      view.running_time() >= std::max(*round_->end_time(), review_.check_time) + period) {
    size_t leader_count = 0;
    for (const auto& [server_id, server] : view.servers()) leader_count += server.leader_count;
    review_.is_overdue = leader_count <= review_.leader_count + kMinProgressLeaderCount;
    review_.leader_count = leader_count;
    review_.check_time = view.running_time();
  }
  return review_.is_overdue;
}

// Waits at an incomplete tablet until the round is overdue, and then leaves it to the next one.
void TabletCreator::ReviewRound(const Table& table) {
  const ClusterView& view = context_.view;
  const bool is_overdue = IsRoundOverdue();
  const std::vector<Slot>& slots = round_->slots();
  for (size_t count = 0; review_.slot_count < slots.size(); ++review_.slot_count) {
    if (count++ == context_.options.batch_tablet_count) return context_.request_step();
    const Slot slot = slots[review_.slot_count];
    const TabletId tablet_id = GetSlotTablet(table, slot);
    bool are_members_live = true;
    bool are_replicas_durable = true;
    for (const Member& member : context_.catalog.tablets().Find(tablet_id)->configuration.members) {
      are_members_live &= view.IsServerLive(member.id.server_id);
      are_replicas_durable &= round_->HasServerFinished(member.id.server_id);
    }
    if (are_members_live && are_replicas_durable && view.FindLiveLeader(tablet_id)) continue;
    if (!is_overdue) return;
    if (are_members_live) {
      placed_slots_.push_front(slot);
    } else {
      context_.runtime.metrics.CountEvent("master_abandoned_tablets_total");
      unplaced_slots_.push_back(slot);
    }
  }
  round_.reset();
  review_ = {};
}

}  // namespace nyala::master
