#include "master/catalog/catalog.h"

#include <algorithm>
#include <memory>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "master/catalog/name_history.h"
#include "master/catalog/standby_damage.h"

namespace nyala::master {
namespace {

using Operation = proto::TableOperation;

// Per table. Nothing else removes the counter of a standby whose replication has ended.
constexpr size_t kMaxStandbyCounterCount = 64;

// Each pair of `bounds` is a half-open range.
bool IsWithinBounds(const std::vector<uint64_t>& bounds, TabletId tablet_id) {
  return (std::ranges::upper_bound(bounds, tablet_id.value()) - bounds.begin()) % 2 != 0;
}

// Replaces the records that are older than the table's history by one that covers them all, so that
// the list stays bounded and an expired scan still fails.
void MergeExpiredDroppedRanges(proto::TableInfo& info) {
  auto& records = *info.mutable_dropped_ranges();
  int expired_count = 0;
  while (expired_count < records.size() && !records[expired_count].is_provisional() &&
         (info.timestamp() - records[expired_count].timestamp()) / 1'000'000 >
             info.history_retention_ms()) {
    ++expired_count;
  }
  if (expired_count < 2) return;
  records[expired_count - 1].set_is_merged(true);
  proto::KeyRange& merged = *records[expired_count - 1].mutable_range();
  for (int index = 0; index < expired_count - 1; ++index) {
    const proto::KeyRange& range = records[index].range();
    if (range.lower() < merged.lower()) merged.set_lower(range.lower());
    if (!merged.upper().empty() && (range.upper().empty() || range.upper() > merged.upper())) {
      merged.set_upper(range.upper());
    }
  }
  records.DeleteSubrange(0, expired_count - 1);
}

// The indexes of the ranges of `table.info` whose tablets the operation does not keep.
std::vector<int> ListDroppedRanges(const Table& table) {
  absl::flat_hash_set<uint64_t> kept_first_ids;
  const Operation& operation = *table.operation;
  const TabletLayout target_layout(operation.target());
  for (int index = 0; index < operation.target().ranges_size(); ++index) {
    kept_first_ids.insert(target_layout.GetRangeTablets(operation.tablet_ids(), index).front());
  }
  std::vector<int> range_indexes;
  for (int index = 0; index < table.info.ranges_size(); ++index) {
    const TabletId first_id = table.GetRangeRoots(index).front();
    if (!kept_first_ids.contains(first_id.value())) range_indexes.push_back(index);
  }
  return range_indexes;
}

// The time of the lost alteration is unknown, so an earlier snapshot could give other values now.
void AdoptSchema(const proto::NewerSchema& newer, uint64_t version, Timestamp timestamp,
                 Table& table) {
  table.info.set_schema(newer.schema());
  table.info.set_history_retention_ms(newer.history_retention_ms());
  table.info.set_version(version);
  table.info.set_timestamp(timestamp);
  table.info.set_min_scan_timestamp(timestamp);
  *table.operation->mutable_target() = table.info;
  table.operation->set_attempt_number(table.operation->attempt_number() + 1);
}

// `command` was planned while the operation was running, which may have advanced since.
bool CanSuspendOperation(const Table& table, const proto::CatalogCommand::BeginOperation& command) {
  return table.IsOperationSuspendable() && table.info.version() == command.target().version();
}

// Adds the ranges that `table.operation` has published to the target of the suspended operation.
void ExtendSuspendedOperation(Table& table) {
  Operation& suspended = *table.suspended_operation;
  std::map<std::string, std::pair<proto::KeyRange, std::vector<TabletId>>> ranges;
  const TabletLayout target_layout(suspended.target());
  for (int index = 0; index < suspended.target().ranges_size(); ++index) {
    const auto tablet_ids = target_layout.GetRangeTablets(suspended.tablet_ids(), index);
    const proto::KeyRange& range = suspended.target().ranges(index);
    ranges[range.lower()] = {range, std::vector<TabletId>(tablet_ids.begin(), tablet_ids.end())};
  }
  for (int index = 0; index < table.info.ranges_size(); ++index) {
    const std::span<const TabletId> tablet_ids = table.GetRangeRoots(index);
    if (tablet_ids.front().value() < table.operation->first_new_tablet_id()) continue;
    const proto::KeyRange& range = table.info.ranges(index);
    ranges[range.lower()] = {range, {tablet_ids.begin(), tablet_ids.end()}};
  }
  suspended.mutable_target()->clear_ranges();
  suspended.clear_tablet_ids();
  for (const auto& [lower, entry] : ranges) {
    *suspended.mutable_target()->add_ranges() = entry.first;
    for (const TabletId tablet_id : entry.second) suspended.add_tablet_ids(tablet_id.value());
  }
  // The added tablets need the operation's schema too.
  suspended.set_first_new_tablet_id(UINT64_MAX);
}

// Removes the ranges that `table.operation` drops from the target of the suspended operation.
void ShrinkSuspendedOperation(Table& table) {
  absl::flat_hash_set<uint64_t> dropped_first_ids;
  for (const int range_index : ListDroppedRanges(table)) {
    dropped_first_ids.insert(table.GetRangeRoots(range_index).front().value());
  }
  Operation& suspended = *table.suspended_operation;
  const Operation previous = suspended;
  suspended.mutable_target()->clear_ranges();
  suspended.clear_tablet_ids();
  const TabletLayout layout(previous.target());
  for (int index = 0; index < previous.target().ranges_size(); ++index) {
    const auto tablet_ids = layout.GetRangeTablets(previous.tablet_ids(), index);
    if (dropped_first_ids.contains(tablet_ids.front())) continue;
    *suspended.mutable_target()->add_ranges() = previous.target().ranges(index);
    suspended.mutable_tablet_ids()->Add(tablet_ids.begin(), tablet_ids.end());
  }
}

// Suspensions do not nest. So a drop of expired ranges that an addition suspends in turn becomes a
// part of the suspended operation, which seals the tablets again.
void MergeDropIntoSuspendedOperation(Table& table) {
  ShrinkSuspendedOperation(table);
  table.operation = std::exchange(table.suspended_operation, std::nullopt);
  if (table.operation->stage() == Operation::ALTERING) {
    table.operation->set_stage(Operation::SEALING);
  }
  table.operation->set_attempt_number(table.operation->attempt_number() + 1);
}

}  // namespace

bool Table::IsVisible() const {
  return info.version() != 0 &&
         !(operation && operation->is_drop() && operation->stage() == Operation::REMOVING);
}

uint64_t Table::GetStandbyCounter(uint64_t standby_id) const {
  const auto counter =
      std::ranges::find(standby_counters, standby_id, &proto::StandbyCounter::standby_id);
  return counter != standby_counters.end() ? counter->value() : 0;
}

bool Table::HasProvisionalDrop() const {
  return !info.dropped_ranges().empty() && info.dropped_ranges().rbegin()->is_provisional();
}

uint32_t Table::GetReplicationFactor() const {
  return IsVisible() ? info.replication_factor() : operation->target().replication_factor();
}

bool Table::IsOperationSuspendable() const {
  if (!operation || operation->is_drop()) return false;
  if (suspended_operation) return operation->stage() == Operation::SEALING;
  if (operation->stage() != Operation::CREATING) return operation->stage() != Operation::REMOVING;
  return std::ranges::none_of(operation->tablet_ids(), [&](uint64_t tablet_id) {
    return tablet_id == 0 || IsCreatingTablet(TabletId(tablet_id));
  });
}

bool Table::IsCreatingTablet(TabletId tablet_id) const {
  return operation && (operation->stage() == Operation::CREATING || operation->is_drop()) &&
         tablet_id.value() >= operation->first_new_tablet_id() &&
         children.FindLineage(tablet_id) == nullptr;
}

std::span<const TabletId> Table::GetRangeRoots(int range_index) const {
  return layout.GetRangeTablets(root_ids, range_index);
}

std::vector<TabletId> Table::ListDroppedTablets() const {
  std::vector<TabletId> dropped_ids;
  for (const int range_index : ListDroppedRanges(*this)) {
    std::ranges::copy(GetRangeRoots(range_index), std::back_inserter(dropped_ids));
  }
  return children.ListTablets(dropped_ids);
}

std::vector<TabletId> Table::ListKeptTablets() const {
  // A recovery may have changed the schema since the new tablets were created.
  const bool has_recovery =
      operation->stage() == Operation::ALTERING && operation->attempt_number() != 0;
  std::vector<TabletId> kept_ids;
  for (const uint64_t tablet_id : operation->tablet_ids()) {
    if (tablet_id != 0 && (has_recovery || tablet_id < operation->first_new_tablet_id())) {
      kept_ids.emplace_back(tablet_id);
    }
  }
  return children.ListTablets(kept_ids);
}

absl::Status Catalog::ApplyEncodedCommand(std::string_view bytes, Timestamp timestamp) {
  proto::CatalogCommand command;
  return command.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))
             ? ApplyCommand(command, timestamp)
             : absl::DataLossError("catalog command is malformed");
}

absl::Status Catalog::ApplyCommand(const proto::CatalogCommand& command, Timestamp timestamp) {
  if (command.format_version() != kCatalogFormatVersion) {
    return absl::FailedPreconditionError(
        absl::StrCat("catalog command has format version ", command.format_version(),
                     ", but this program reads version ", kCatalogFormatVersion));
  }
  dropped_names_.ResolveHorizon(timestamp);
  command_timestamp_ = timestamp;
  switch (command.command_case()) {
    case proto::CatalogCommand::kBeginOperation:
      BeginOperation(command.begin_operation());
      break;
    case proto::CatalogCommand::kPlaceTablets:
      PlaceTablets(command.place_tablets());
      break;
    case proto::CatalogCommand::kAdvanceOperation:
      AdvanceOperation(command.advance_operation(), timestamp);
      break;
    case proto::CatalogCommand::kConfirmDrops:
      ConfirmDrops(command.confirm_drops(), timestamp);
      break;
    case proto::CatalogCommand::kUpdateExpiryTimes:
      for (const proto::ExpiryTimes::Table& update : command.update_expiry_times().tables()) {
        const auto entry = tables_.find(TableId(update.table_id()));
        if (entry != tables_.end()) entry->second.expiry_time = update.expiry_time();
      }
      break;
    case proto::CatalogCommand::kReserveSplits:
      ReserveSplits(command.reserve_splits());
      break;
    case proto::CatalogCommand::kPublishSplits:
      PublishSplits(command.publish_splits());
      break;
    case proto::CatalogCommand::kForgetSplits:
      ForgetSplits(command.forget_splits());
      break;
    case proto::CatalogCommand::kChangeAccess:
      ChangeAccess(command.change_access(), timestamp);
      break;
    case proto::CatalogCommand::kReportStandbyProgress:
      ReportStandbyProgress(command.report_standby_progress());
      break;
    case proto::CatalogCommand::kAdvanceStandbyCounter:
      AdvanceStandbyCounter(command.advance_standby_counter());
      break;
    case proto::CatalogCommand::kSkipIds:
      SkipIds(command.skip_ids());
      break;
    case proto::CatalogCommand::kRefuseRequest:
      RecordRequest(command.refuse_request());
      break;
    case proto::CatalogCommand::kUpdateConfigurations:
      return UpdateConfigurations(command.update_configurations());
    case proto::CatalogCommand::kUpdateWitnessLists:
      UpdateWitnessLists(command.update_witness_lists());
      break;
    case proto::CatalogCommand::kPutServer: {
      const ServerId server_id(command.put_server().server_id());
      proto::ServerRecord& record = servers_[server_id];
      const proto::ServerRecord previous = std::exchange(record, command.put_server());
      record.set_has_moved(previous.has_moved() ||
                           (!previous.address().empty() && previous.address() != record.address()));
      observer_->OnServerRecordChanged(server_id);
      break;
    }
    case proto::CatalogCommand::kRemoveServerId: {
      const ServerId server_id(command.remove_server_id());
      if (load_.GetServerLoad(server_id).member_count == 0 && servers_.contains(server_id)) {
        removed_addresses_.insert(servers_.extract(server_id).mapped().address());
        // The witnesses of its log position may all be replaced in time. A copy of its disk could
        // then rejoin unnoticed, take new replicas, and be found out at any later moment.
        if (lost_server_ids_.insert(server_id).second) replaced_server_ids_.insert(server_id);
        observer_->OnServerRecordChanged(server_id);
      }
      break;
    }
    case proto::CatalogCommand::kDeclareLosses:
      DeclareLosses(command.declare_losses());
      RepeatTabletChanges(command.declare_losses());
      for (const auto& [server_id, record] : servers_) {
        if (lost_server_ids_.contains(server_id)) observer_->OnServerRecordChanged(server_id);
      }
      break;
    case proto::CatalogCommand::kRaiseFeatureLevel:
      // The releases of the initial level recorded no renames. Release 0.4.0 lacks this step.
      if (feature_level_ == kInitialFeatureLevel && !tables_.empty() &&
          command.raise_feature_level() > kFencingFeatureLevel) {
        dropped_names_.SetHorizon(timestamp);
      }
      feature_level_ = std::max(feature_level_, command.raise_feature_level());
      break;
    case proto::CatalogCommand::COMMAND_NOT_SET:
      return absl::DataLossError("catalog command has an unknown type");
  }
  return absl::OkStatus();
}

void Catalog::BeginOperation(const proto::CatalogCommand::BeginOperation& command) {
  TableId table_id(command.target().table_id());
  if (!table_id) {
    table_id = TableId(next_table_id_++);
    tables_[table_id].initial_bucket_count = command.bucket_count();
  }
  const auto entry = tables_.find(table_id);
  if (entry == tables_.end()) return;
  Table& table = entry->second;
  if (command.suspends_operation()) {
    if (!CanSuspendOperation(table, command)) return;
    if (table.suspended_operation) MergeDropIntoSuspendedOperation(table);
    table.suspended_operation = std::exchange(table.operation, std::nullopt);
  } else if (table.operation) {
    if (command.is_drop() && table.info.version() == 0)
      DropUnfinishedTable(table, command.request_id());
    return;
  }

  if (command.expiry_time() != 0) table.expiry_time = command.expiry_time();
  Operation& operation = table.operation.emplace();
  operation.set_request_id(command.request_id());
  *operation.mutable_target() = command.target();
  operation.mutable_target()->set_table_id(table_id.value());
  SetMissingBucketCounts(table.initial_bucket_count, *operation.mutable_target());
  operation.set_is_drop(command.is_drop());
  operation.set_has_new_schema(table.IsVisible() &&
                               table.info.schema() != command.target().schema());
  operation.set_first_new_tablet_id(next_tablet_id_);
  const TabletLayout target_layout(operation.target());
  auto& target_ids = *operation.mutable_tablet_ids();
  target_ids.Resize(static_cast<int>(target_layout.tablet_count()), 0);
  for (int index = 0; index < command.source_range_indexes_size(); ++index) {
    if (const int source_index = command.source_range_indexes(index); source_index >= 0) {
      std::ranges::transform(table.GetRangeRoots(source_index),
                             target_layout.GetRangeTablets(target_ids, index).begin(),
                             &TabletId::value);
    }
  }
  changing_table_ids_.insert(table_id);
}

// The creation and the drop take effect together. No client knows the tablets, so none is sealed.
void Catalog::DropUnfinishedTable(Table& table, uint64_t request_id) {
  Operation& operation = *table.operation;
  proto::RequestRecord creation;
  creation.set_request_id(operation.request_id());
  creation.set_table_id(operation.target().table_id());
  RecordRequest(std::move(creation));

  operation.set_request_id(request_id);
  operation.set_is_drop(true);
  operation.set_stage(Operation::REMOVING);
  for (const uint64_t tablet_id : operation.tablet_ids()) {
    if (tablet_id != 0) operation.add_sealed_tablet_ids(tablet_id);
  }
  operation.clear_tablet_ids();
  operation.mutable_target()->clear_ranges();
  table.info = operation.target();
  table.info.set_version(1);
}

Table* Catalog::FindTableInStage(uint64_t table_id, Operation::Stage stage) {
  const auto entry = tables_.find(TableId(table_id));
  if (entry == tables_.end()) return nullptr;
  Table& table = entry->second;
  return table.operation && table.operation->stage() == stage ? &table : nullptr;
}

void Catalog::PlaceTablets(const proto::CatalogCommand::PlaceTablets& command) {
  Table* table = FindTableInStage(command.table_id(), Operation::CREATING);
  if (table == nullptr) return;
  const uint32_t replication_factor = table->GetReplicationFactor();
  int server_index = 0;
  for (const uint32_t slot : command.slots()) {
    uint64_t& tablet_id = table->operation->mutable_tablet_ids()->at(static_cast<int>(slot));
    if (tablet_id != 0) RemoveTablet(TabletId(tablet_id));
    tablet_id = next_tablet_id_++;
    Tablet tablet{TableId(command.table_id())};
    for (uint32_t index = 0; index < replication_factor; ++index) {
      tablet.configuration.members.push_back({{ServerId(command.server_ids().at(server_index++))}});
    }
    AddTablet(TabletId(tablet_id), std::move(tablet));
  }
}

void Catalog::AdvanceOperation(const proto::CatalogCommand::AdvanceOperation& command,
                               Timestamp timestamp) {
  Table* table = FindTableInStage(command.table_id(), command.stage());
  if (table == nullptr) return;
  Operation& operation = *table->operation;
  if (operation.attempt_number() != command.attempt_number()) return;
  if (command.has_refusal()) return AbortAlteration(*table, command.refusal());
  if (std::ranges::count(operation.tablet_ids(), 0U) != 0) return;
  if (command.has_newer_schema()) {
    return AdoptSchema(command.newer_schema(), ComputeNextVersion(*table), timestamp, *table);
  }
  if (operation.stage() == Operation::CREATING &&
      operation.first_new_tablet_id() < next_tablet_id_) {
    observer_->OnTabletsCreated(TabletId(operation.first_new_tablet_id()));
  }
  if (command.ends_only_creation()) return operation.set_first_new_tablet_id(next_tablet_id_);

  if (operation.stage() == Operation::CREATING && !ListDroppedRanges(*table).empty()) {
    operation.set_stage(Operation::SEALING);
    return;
  }
  if (operation.stage() < Operation::REMOVING) {
    PublishTarget(*table, timestamp, command.is_drop_provisional());
  }
  if (operation.stage() == Operation::REMOVING) {
    auto& sealed_ids = *operation.mutable_sealed_tablet_ids();
    for (uint32_t count = 0; count < command.max_removal_count() && !sealed_ids.empty(); ++count) {
      RemoveTablet(TabletId(*sealed_ids.rbegin()));
      sealed_ids.RemoveLast();
    }
    if (!sealed_ids.empty()) return;
    if (operation.has_new_schema()) {
      operation.set_stage(Operation::ALTERING);
      return;
    }
  }
  if (table->suspended_operation) {
    ExtendSuspendedOperation(*table);
  } else {
    CompleteNameHistory(timestamp, feature_level_, table->info);
  }
  FinishOperation(TableId(command.table_id()));
}

// No client knows the new tablets, so none is sealed.
void Catalog::AbortAlteration(Table& table, const proto::RequestRecord& refusal) {
  const Operation& operation = *table.operation;
  for (const uint64_t tablet_id : operation.tablet_ids()) {
    if (tablet_id >= operation.first_new_tablet_id()) RemoveTablet(TabletId(tablet_id));
  }
  if (refusal.request_id() != 0) RecordRequest(refusal);
  const bool has_recovered_tablet = operation.attempt_number() != 0;
  FinishOperation(TableId(table.info.table_id()));
  if (has_recovered_tablet) RepeatTabletChanges(table);
}

void Catalog::ConfirmDrops(const proto::CatalogCommand::ConfirmDrops& command,
                           Timestamp timestamp) {
  const auto table = tables_.find(TableId(command.table_id()));
  if (table == tables_.end() || table->second.operation) return;
  proto::TableInfo& info = table->second.info;
  if (info.version() != command.version()) return;
  info.set_version(ComputeNextVersion(table->second));
  info.set_timestamp(timestamp);
  for (proto::TableInfo::DroppedRange& record : *info.mutable_dropped_ranges()) {
    if (!record.is_provisional()) continue;
    record.set_provisional_timestamp(record.timestamp());
    record.set_timestamp(timestamp);
    record.clear_is_provisional();
  }
}

// The target of an operation has its own copy of the progress.
void Catalog::ReportStandbyProgress(const proto::ReportStandbyProgressRequest& report) {
  const auto table = tables_.find(TableId(report.table_id()));
  if (table == tables_.end() || table->second.operation || !table->second.info.has_standby())
    return;
  proto::StandbyState& state = *table->second.info.mutable_standby();
  if (!state.is_damaged() && state.session().session_id() == report.session_id() &&
      state.progress().sequence_number() < report.progress().sequence_number()) {
    ExcludeFirstCopy(report.progress(), table->second.info);
    *state.mutable_progress() = report.progress();
  }
}

void Catalog::AdvanceStandbyCounter(const proto::AdvanceStandbyCounterRequest& request) {
  const auto table = tables_.find(TableId(request.table_id()));
  if (table == tables_.end()) return;
  const uint64_t value = table->second.GetStandbyCounter(request.standby_id());
  if (value < request.min_value()) return;
  std::vector<proto::StandbyCounter>& counters = table->second.standby_counters;
  std::erase_if(counters,
                [&](const auto& each) { return each.standby_id() == request.standby_id(); });
  if (counters.size() >= kMaxStandbyCounterCount) {
    // A refused creation leaves a counter at 1. Such counters may take only half of the list.
    const auto get_value = &proto::StandbyCounter::value;
    const size_t unused_count = std::ranges::count(counters, uint64_t{1}, get_value);
    counters.erase(2 * unused_count >= kMaxStandbyCounterCount
                       ? std::ranges::find(counters, uint64_t{1}, get_value)
                       : counters.begin());
  }
  proto::StandbyCounter& counter = counters.emplace_back();
  counter.set_standby_id(request.standby_id());
  counter.set_value(value + 1);
}

void Catalog::SkipIds(const proto::CatalogCommand::SkipIds& command) {
  first_unused_schema_number_ =
      std::max(first_unused_schema_number_, command.first_schema_number());
  next_table_id_ = std::max(next_table_id_, command.first_id());
  if (command.first_id() <= next_tablet_id_) return;
  std::vector<uint64_t>& bounds = skipped_tablet_id_bounds_;
  if (bounds.empty() || bounds.back() != next_tablet_id_)
    bounds.insert(bounds.end(), 2, next_tablet_id_);
  bounds.back() = next_tablet_id_ = command.first_id();
}

// A new table has version 1. A later version is at least the first ID of the leader that has begun
// the change, if that leader has skipped any.
uint64_t Catalog::ComputeNextVersion(const Table& table) const {
  const std::vector<uint64_t>& bounds = skipped_tablet_id_bounds_;
  const uint64_t version = table.info.version() + 1;
  const uint64_t first_id = table.operation ? table.operation->first_new_tablet_id() : UINT64_MAX;
  if (version == 1 || bounds.empty() || first_id <= bounds.front()) return version;
  return std::max(version, std::min(first_id, bounds.back()));
}

void Catalog::PublishTarget(Table& table, Timestamp timestamp, bool is_drop_provisional) {
  proto::TableInfo info = table.operation->target();
  info.set_version(ComputeNextVersion(table));
  info.set_timestamp(timestamp);
  *info.mutable_dropped_ranges() = table.info.dropped_ranges();
  info.set_records_additions(
      table.info.records_additions() ||
      (info.has_rolling_ranges() && feature_level_ >= kRelease06FeatureLevel));
  if (!table.operation->is_drop()) {
    for (const int range_index : ListDroppedRanges(table)) {
      proto::TableInfo::DroppedRange& record = *info.add_dropped_ranges();
      *record.mutable_range() = table.info.ranges(range_index);
      record.mutable_range()->clear_bucket_count();
      record.set_timestamp(timestamp);
      record.set_is_provisional(is_drop_provisional || table.HasProvisionalDrop());
    }
    MergeExpiredDroppedRanges(info);
  }
  if (table.suspended_operation) ShrinkSuspendedOperation(table);
  for (const TabletId tablet_id : table.ListDroppedTablets()) {
    table.operation->add_sealed_tablet_ids(tablet_id.value());
    table.children.RemoveChild(tablet_id);
  }

  if (info.name() != table.info.name()) access_policy_.OnTableNamed(timestamp);
  if (table.IsVisible()) table_ids_by_name_.erase(table.info.name());
  if (!table.operation->is_drop()) table_ids_by_name_[info.name()] = TableId(info.table_id());
  table.operation->set_stage(Operation::REMOVING);
  table.info = std::move(info);
  table.layout = TabletLayout(table.info);
  table.root_ids = std::vector<TabletId>(table.operation->tablet_ids().begin(),
                                         table.operation->tablet_ids().end());
  table.tablet_ids = table.children.ListTablets(table.root_ids);
  const auto& sealed_ids = table.operation->sealed_tablet_ids();
  if (feature_level_ < kFencingFeatureLevel || table.tablet_ids.empty() || sealed_ids.empty())
    return;
  // If the dropped tablets are the oldest, a copy of the catalog that lists a kept one lists them.
  const TabletId dropped_id(std::ranges::max(sealed_ids));
  if (dropped_id > std::ranges::min(table.root_ids)) table.last_dropped_tablet_id = dropped_id;
}

void Catalog::FinishOperation(TableId table_id) {
  Table& table = tables_.at(table_id);
  proto::RequestRecord record;
  record.set_request_id(table.operation->request_id());
  record.set_table_id(table_id.value());
  if (!table.suspended_operation) changing_table_ids_.erase(table_id);
  if (table.operation->is_drop()) {
    dropped_names_.AddTable(table.info);
    table.info.clear_dropped_ranges();
    table.info.clear_former_column_names();
    *record.mutable_dropped_table() = table.info;
    load_.RemoveTable(table_id);
    absl::erase_if(published_splits_,
                   [&](const auto& entry) { return entry.second.table_id == table_id; });
    observer_->OnSplitsForgotten();
    tables_.erase(table_id);
  } else {
    table.operation = std::exchange(table.suspended_operation, std::nullopt);
  }
  if (record.request_id() != 0) RecordRequest(std::move(record));
}

absl::Status Catalog::UpdateConfigurations(std::string_view bytes) {
  ByteReader reader(bytes);
  ConfigurationDecoder decoder;
  while (!reader.empty()) {
    const TabletId tablet_id(reader.ReadVarint());
    Configuration configuration = decoder.ReadConfiguration(reader);
    if (!reader.ok()) return absl::DataLossError("catalog command has a malformed configuration");
    Tablet* tablet = tablets_.Find(tablet_id);
    if (tablet == nullptr || configuration.index <= tablet->configuration.index) continue;
    load_.RemoveTablet(tablet_id, tablet->table_id, tablet->configuration);
    load_.AddTablet(tablet_id, tablet->table_id, configuration);
    if (CountLostMembers(configuration) == 0) survivor_ids_.erase(tablet_id);
    std::swap(tablet->configuration, configuration);
    observer_->OnTabletChanged(tablet_id, configuration, &tablet->configuration);
  }
  return absl::OkStatus();
}

void Catalog::DeclareLosses(const proto::Losses& losses) {
  for (const uint64_t server_id : losses.server_ids()) lost_server_ids_.emplace(server_id);
  removed_addresses_.insert(losses.removed_addresses().begin(), losses.removed_addresses().end());
  for (const proto::Losses::Survivor& survivor : losses.survivors()) {
    const TabletId tablet_id(survivor.tablet_id());
    const Tablet* tablet = tablets_.Find(tablet_id);
    if (tablet == nullptr || CountLostMembers(tablet->configuration) == 0) continue;
    ServerId& survivor_id = survivor_ids_[tablet_id];
    if (survivor_id && !lost_server_ids_.contains(survivor_id) && !survivor.replaces_previous()) {
      continue;
    }
    if (survivor.has_record()) {
      proto::RecoveryRecord& record = recovery_records_[tablet_id];
      const proto::RecoveryRecord previous = std::exchange(record, survivor.record());
      // The new survivor may have entries that only the previous one's recovery has committed.
      if (survivor_id && previous.has_commit_timestamp()) {
        record.set_commit_timestamp(
            std::min(record.commit_timestamp(), previous.commit_timestamp()));
      }
    }
    survivor_id = ServerId(survivor.server_id());
  }
  for (const proto::RecoveryRecord& record : losses.recovery_records()) {
    const TabletId tablet_id(record.tablet_id());
    if (tablets_.Find(tablet_id) != nullptr) recovery_records_[tablet_id] = record;
  }
}

// A survivor may lack a schema or a seal that the lost majority had confirmed.
void Catalog::RepeatTabletChanges(const proto::Losses& losses) {
  absl::btree_set<TableId> table_ids;
  for (const proto::Losses::Survivor& survivor : losses.survivors()) {
    if (const Tablet* tablet = tablets_.Find(TabletId(survivor.tablet_id()))) {
      table_ids.insert(tablet->table_id);
    }
  }
  for (const TableId table_id : table_ids) {
    Table& table = tables_.at(table_id);
    // The operation also voids any alteration that was planned before this command.
    RepeatTabletChanges(table);
    if (!table.info.has_standby()) continue;
    proto::TableInfo& target = *table.operation->mutable_target();
    if (!table.info.standby().is_damaged()) {
      RaiseSchemaVersions(first_unused_schema_number_, table.info, target);
      if (table.info.min_scan_timestamp() == 0) {
        table.info.set_min_scan_timestamp(table.info.timestamp());
      }
      table.info.set_version(ComputeNextVersion(table));
    }
    for (proto::TableInfo* info : {&table.info, &target}) {
      MarkStandbyDamaged("nyala cluster recover", *info);
    }
  }
}

void Catalog::RepeatTabletChanges(Table& table) {
  if (!table.operation) {
    Operation& operation = table.operation.emplace();
    *operation.mutable_target() = table.info;
    operation.set_stage(Operation::ALTERING);
    operation.set_first_new_tablet_id(next_tablet_id_);
    for (const TabletId root_id : table.root_ids) operation.add_tablet_ids(root_id.value());
    changing_table_ids_.emplace(table.info.table_id());
  }
  Operation& operation = table.suspended_operation ? *table.suspended_operation : *table.operation;
  operation.set_has_new_schema(!operation.is_drop());
  operation.set_attempt_number(operation.attempt_number() + 1);
}

void Catalog::UpdateWitnessLists(const proto::WitnessLists& changes) {
  for (const proto::WitnessLists::List& list : changes.lists()) {
    const ServerId server_id(list.server_id());
    witness_lists_[server_id] = ServerIds(list.witness_ids().begin(), list.witness_ids().end());
    if (list.witness_ids().empty()) witness_lists_.erase(server_id);
  }
}

void Catalog::AddTablet(TabletId tablet_id, Tablet tablet) {
  load_.AddTablet(tablet_id, tablet.table_id, tablet.configuration);
  tablets_.FindOrInsert(tablet_id) = std::move(tablet);
}

void Catalog::RemoveTablet(TabletId tablet_id) {
  const Tablet tablet = std::move(*tablets_.Find(tablet_id));
  tablets_.Erase(tablet_id);
  tables_.at(tablet.table_id).children.RemoveChild(tablet_id);
  RemoveReservation(tablet_id);
  survivor_ids_.erase(tablet_id);
  recovery_records_.erase(tablet_id);
  load_.RemoveTablet(tablet_id, tablet.table_id, tablet.configuration);
  observer_->OnTabletChanged(tablet_id, tablet.configuration, nullptr);
}

void Catalog::ChangeAccess(const proto::ChangeAccessRequest& request, Timestamp timestamp) {
  if (finished_requests_.contains(request.request_id())) return;
  const absl::Status status = access_policy_.ApplyChange(request, timestamp);
  proto::RequestRecord record;
  record.set_request_id(request.request_id());
  record.set_status_code(static_cast<uint32_t>(status.code()));
  record.set_status_message(std::string(status.message()));
  RecordRequest(std::move(record));
}

void Catalog::RecordRequest(proto::RequestRecord record) {
  if (record.timestamp() == 0) record.set_timestamp(command_timestamp_);
  const uint64_t request_id = record.request_id();
  const size_t schema_bytes = record.dropped_table().schema().size();
  if (!finished_requests_.try_emplace(request_id, std::move(record)).second) return;
  finished_request_ids_.push_back(request_id);
  if (schema_bytes != 0) dropped_schema_request_ids_.push_back(request_id);
  dropped_schema_bytes_ += schema_bytes;
  const bool is_full = finished_request_ids_.size() > kMaxRequestRecordCount;
  while (dropped_schema_bytes_ > kMaxDroppedSchemaBytes ||
         (is_full && dropped_schema_bytes_ != 0 &&
          dropped_schema_request_ids_.front() == finished_request_ids_.front())) {
    proto::RequestRecord& oldest = finished_requests_.at(dropped_schema_request_ids_.front());
    dropped_schema_request_ids_.pop_front();
    // clear_schema() would keep the memory.
    const std::unique_ptr<std::string> schema(oldest.mutable_dropped_table()->release_schema());
    dropped_schema_bytes_ -= schema->size();
  }
  if (is_full) {
    finished_requests_.erase(finished_request_ids_.front());
    finished_request_ids_.pop_front();
  }
}

const Table* Catalog::FindVisibleTable(TableId table_id) const {
  const auto entry = tables_.find(table_id);
  return entry != tables_.end() && entry->second.IsVisible() ? &entry->second : nullptr;
}

const Table* Catalog::FindVisibleTable(std::string_view name) const {
  const auto entry = table_ids_by_name_.find(std::string(name));
  return entry == table_ids_by_name_.end() ? nullptr : &GetTable(entry->second);
}

const Table* Catalog::FindUnfinishedTable(std::string_view name) const {
  for (const TableId table_id : changing_table_ids_) {
    const Table& table = GetTable(table_id);
    if (table.info.version() == 0 && table.GetLatestInfo().name() == name) return &table;
  }
  return nullptr;
}

bool Catalog::IsNameLocked(std::string_view name) const {
  return std::ranges::any_of(changing_table_ids_, [&](TableId table_id) {
    const Table& table = GetTable(table_id);
    return table.info.name() == name || table.GetOldestOperation().target().name() == name;
  });
}

uint64_t Catalog::CountPlannedTablets() const {
  uint64_t count = tablets_.size() + reserved_splits_.size();
  for (const TableId table_id : changing_table_ids_) {
    count += std::ranges::count(GetTable(table_id).operation->tablet_ids(), 0U);
  }
  return count;
}

bool Catalog::IsTabletKnown(TabletId tablet_id) const {
  return tablets_.Find(tablet_id) != nullptr || reserved_tablet_ids_.contains(tablet_id) ||
         published_splits_.contains(tablet_id);
}

bool Catalog::IsTabletDropped(TabletId tablet_id) const {
  return tablet_id > kCatalogTabletId && tablet_id.value() < next_tablet_id_ &&
         !IsTabletKnown(tablet_id) && !IsWithinBounds(unknown_tablet_id_bounds_, tablet_id) &&
         !IsTabletIdSkipped(tablet_id);
}

bool Catalog::IsTabletIdSkipped(TabletId tablet_id) const {
  return IsWithinBounds(skipped_tablet_id_bounds_, tablet_id);
}

ServerId Catalog::FindSurvivor(TabletId tablet_id) const {
  const auto entry = survivor_ids_.find(tablet_id);
  return entry == survivor_ids_.end() ? ServerId() : entry->second;
}

size_t Catalog::CountLostMembers(const Configuration& configuration) const {
  return std::ranges::count_if(configuration.members, [&](const Member& member) {
    return lost_server_ids_.contains(member.id.server_id);
  });
}

bool Catalog::IsRequestRunning(uint64_t request_id) const {
  return std::ranges::any_of(changing_table_ids_, [&](TableId table_id) {
    return GetTable(table_id).GetOldestOperation().request_id() == request_id;
  });
}

const proto::RequestRecord* Catalog::FindFinishedRequest(uint64_t request_id) const {
  const auto entry = finished_requests_.find(request_id);
  return entry == finished_requests_.end() ? nullptr : &entry->second;
}

Timestamp Catalog::GetIssueTimestamp() const {
  const Timestamp floor = std::max<Timestamp>(recovery_timestamp_, 1);
  if (finished_request_ids_.empty()) return floor;
  // The newest record has no timestamp if it comes from the snapshot of a master of release 0.5.0.
  return std::max({floor, finished_requests_.at(finished_request_ids_.front()).timestamp(),
                   finished_requests_.at(finished_request_ids_.back()).timestamp()});
}

bool Catalog::MayHaveLostOutcome(uint64_t request_id, Timestamp issue_timestamp) const {
  if (finished_requests_.contains(request_id) || IsRequestRunning(request_id)) return false;
  return issue_timestamp == 0 || issue_timestamp < recovery_timestamp_ ||
         (finished_request_ids_.size() == kMaxRequestRecordCount &&
          issue_timestamp < finished_requests_.at(finished_request_ids_.front()).timestamp());
}

const proto::TableInfo* Catalog::FindLastTableInfo(TableId table_id) const {
  if (const auto entry = tables_.find(table_id); entry != tables_.end()) return &entry->second.info;
  for (const uint64_t request_id : finished_request_ids_) {
    const proto::TableInfo& info = finished_requests_.at(request_id).dropped_table();
    if (info.table_id() == table_id.value()) return &info;
  }
  return nullptr;
}

}  // namespace nyala::master
