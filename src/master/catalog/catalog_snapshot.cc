// Catalog::CreateSnapshotEncoder() and Catalog::RestoreSnapshot(); see docs/formats/catalog.md.
#include <algorithm>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "master/catalog/catalog.h"

namespace nyala::master {
namespace {

// Whether the table's lists of tablets agree with its ranges and with `tablets`.
bool IsTableConsistent(const Table& table, const TabletMap<Tablet>& tablets) {
  const auto is_present = [&](TabletId tablet_id) { return tablets.Find(tablet_id) != nullptr; };
  if (!table.layout.IsConsistent(table.root_ids.size()) || !table.children.IsConsistent() ||
      !std::ranges::all_of(table.tablet_ids, is_present)) {
    return false;
  }
  if (!table.operation) return table.IsVisible() && !table.suspended_operation;
  const auto is_consistent = [&](const proto::TableOperation& operation) {
    return TabletLayout(operation.target()).IsConsistent(operation.tablet_ids_size()) &&
           std::ranges::all_of(operation.tablet_ids(),
                               [&](uint64_t root_id) {
                                 return root_id == 0 || is_present(table.children.FindTablet(
                                                            TabletId(root_id), {}));
                               }) &&
           std::ranges::all_of(operation.sealed_tablet_ids(),
                               [&](uint64_t tablet_id) { return is_present(TabletId(tablet_id)); });
  };
  return is_consistent(*table.operation) &&
         (!table.suspended_operation || is_consistent(*table.suspended_operation));
}

}  // namespace

std::string EncodeTablets(TabletMap<Tablet>::Snapshot tablets) {
  std::string output;
  ConfigurationEncoder encoder;
  TabletId previous_id;
  tablets.VisitAll([&](TabletId tablet_id, const Tablet& tablet) {
    AppendVarint(output, tablet_id.value() - previous_id.value(), tablet.table_id.value());
    encoder.AppendConfiguration(output, tablet.configuration);
    previous_id = tablet_id;
  });
  return output;
}

absl::AnyInvocable<std::string()> Catalog::CreateSnapshotEncoder() const {
  proto::CatalogSnapshot snapshot;
  snapshot.set_format_version(kCatalogFormatVersion);
  snapshot.set_feature_level(feature_level_);
  snapshot.set_recovery_timestamp(recovery_timestamp_);
  snapshot.set_first_unused_schema_number(first_unused_schema_number_);
  snapshot.set_next_table_id(next_table_id_);
  snapshot.set_next_tablet_id(next_tablet_id_);
  for (const auto& [server_id, record] : servers_) *snapshot.add_servers() = record;
  for (const uint64_t request_id : finished_request_ids_) {
    *snapshot.add_requests() = finished_requests_.at(request_id);
  }
  for (const auto& [table_id, table] : tables_) {
    proto::CatalogSnapshot::Table& output = *snapshot.add_tables();
    *output.mutable_info() = table.info;
    output.set_bucket_count(table.initial_bucket_count);
    const auto tablet_count = static_cast<int>(table.root_ids.size());
    output.mutable_tablet_ids()->Reserve(tablet_count);
    std::ranges::transform(table.root_ids,
                           output.mutable_tablet_ids()->AddNAlreadyReserved(tablet_count),
                           [](TabletId tablet_id) { return tablet_id.value(); });
    for (const auto& [tablet_id, lineage] : table.children.lineages()) {
      *output.add_children() = lineage;
    }
    if (table.operation) *output.mutable_operation() = *table.operation;
    if (table.suspended_operation) {
      *output.mutable_suspended_operation() = *table.suspended_operation;
    }
    output.set_last_dropped_tablet_id(table.last_dropped_tablet_id.value());
    output.set_expiry_time(table.expiry_time);
    output.mutable_standby_counters()->Assign(table.standby_counters.begin(),
                                              table.standby_counters.end());
  }
  EncodeSplits(snapshot);
  if (access_policy_.version() != 0) *snapshot.mutable_access_policy() = access_policy_.message();
  dropped_names_.EncodeNames(snapshot);
  for (const auto& [server_id, witness_ids] : witness_lists_) {
    proto::WitnessLists::List& list = *snapshot.mutable_witness_lists()->add_lists();
    list.set_server_id(server_id.value());
    for (const ServerId witness_id : witness_ids) list.add_witness_ids(witness_id.value());
  }

  for (const ServerId server_id : lost_server_ids_) {
    snapshot.mutable_losses()->add_server_ids(server_id.value());
    if (replaced_server_ids_.contains(server_id))
      snapshot.add_replaced_server_ids(server_id.value());
  }
  for (const std::string& address : removed_addresses_) {
    snapshot.mutable_losses()->add_removed_addresses(address);
  }
  for (const auto& [tablet_id, server_id] : survivor_ids_) {
    proto::Losses::Survivor& survivor = *snapshot.mutable_losses()->add_survivors();
    survivor.set_tablet_id(tablet_id.value());
    survivor.set_server_id(server_id.value());
  }
  for (const auto& [tablet_id, record] : recovery_records_) {
    *snapshot.mutable_losses()->add_recovery_records() = record;
  }

  snapshot.mutable_unknown_tablet_id_bounds()->Assign(unknown_tablet_id_bounds_.begin(),
                                                      unknown_tablet_id_bounds_.end());
  snapshot.mutable_skipped_tablet_id_bounds()->Assign(skipped_tablet_id_bounds_.begin(),
                                                      skipped_tablet_id_bounds_.end());
  snapshot.mutable_retired_master_ids()->Assign(retired_master_ids_.begin(),
                                                retired_master_ids_.end());

  return
      [snapshot = std::move(snapshot), tablets = TabletMap<Tablet>::Snapshot(tablets_)]() mutable {
        snapshot.set_tablets(EncodeTablets(std::move(tablets)));
        return std::exchange(snapshot, {}).SerializeAsString();
      };
}

absl::Status Catalog::RestoreSnapshot(std::string_view bytes) {
  proto::CatalogSnapshot snapshot;
  if (!snapshot.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return absl::DataLossError("catalog snapshot is malformed");
  }
  if (snapshot.format_version() != kCatalogFormatVersion) {
    return absl::FailedPreconditionError(
        absl::StrCat("catalog snapshot has format version ", snapshot.format_version(),
                     ", but this program reads version ", kCatalogFormatVersion));
  }

  NYALA_RETURN_IF_ERROR(CheckFeatureLevel(snapshot.feature_level(), GetRelease()));

  Catalog restored;
  restored.observer_ = observer_;
  restored.feature_level_ = snapshot.feature_level();
  restored.recovery_timestamp_ = snapshot.recovery_timestamp();
  restored.first_unused_schema_number_ = snapshot.first_unused_schema_number();
  restored.next_table_id_ = snapshot.next_table_id();
  restored.next_tablet_id_ = snapshot.next_tablet_id();
  restored.unknown_tablet_id_bounds_.assign(snapshot.unknown_tablet_id_bounds().begin(),
                                            snapshot.unknown_tablet_id_bounds().end());
  restored.skipped_tablet_id_bounds_.assign(snapshot.skipped_tablet_id_bounds().begin(),
                                            snapshot.skipped_tablet_id_bounds().end());
  restored.retired_master_ids_.assign(snapshot.retired_master_ids().begin(),
                                      snapshot.retired_master_ids().end());
  for (const uint64_t id : snapshot.replaced_server_ids())
    restored.replaced_server_ids_.emplace(id);
  for (const proto::ServerRecord& record : snapshot.servers()) {
    restored.servers_[ServerId(record.server_id())] = record;
  }
  for (const proto::RequestRecord& record : snapshot.requests()) restored.RecordRequest(record);
  restored.UpdateWitnessLists(snapshot.witness_lists());
  restored.access_policy_ = rpc::AccessPolicy(snapshot.access_policy());
  restored.dropped_names_ = DroppedNameList(snapshot);
  for (proto::CatalogSnapshot::Table& input : *snapshot.mutable_tables()) {
    const TableId table_id(input.has_operation() ? input.operation().target().table_id()
                                                 : input.info().table_id());
    Table& table = restored.tables_[table_id];
    table.info = std::move(*input.mutable_info());
    table.initial_bucket_count = input.bucket_count();
    SetMissingBucketCounts(input.bucket_count(), table.info);
    table.layout = TabletLayout(table.info);
    table.root_ids = std::vector<TabletId>(input.tablet_ids().begin(), input.tablet_ids().end());
    for (const proto::TabletLineage& lineage : input.children()) table.children.AddChild(lineage);
    table.tablet_ids = table.children.ListTablets(table.root_ids);
    if (input.has_operation()) {
      table.operation = std::move(*input.mutable_operation());
      SetMissingBucketCounts(input.bucket_count(), *table.operation->mutable_target());
      restored.changing_table_ids_.insert(table_id);
    }
    if (input.has_suspended_operation()) table.suspended_operation = input.suspended_operation();
    table.last_dropped_tablet_id = TabletId(input.last_dropped_tablet_id());
    table.expiry_time = input.expiry_time();
    table.standby_counters.assign(input.standby_counters().begin(), input.standby_counters().end());
    if (table.IsVisible()) restored.table_ids_by_name_[table.info.name()] = table_id;
  }

  ByteReader reader(snapshot.tablets());
  ConfigurationDecoder decoder;
  for (uint64_t tablet_id = 0; !reader.empty();) {
    tablet_id += reader.ReadVarint();
    const TableId table_id(reader.ReadVarint());
    Configuration configuration = decoder.ReadConfiguration(reader);
    if (!reader.ok() || !restored.tables_.contains(table_id)) {
      return absl::DataLossError(
          absl::StrCat("catalog snapshot is malformed at tablet ", tablet_id));
    }
    restored.AddTablet(TabletId(tablet_id), {table_id, std::move(configuration)});
  }
  for (const auto& [table_id, table] : restored.tables_) {
    if (!IsTableConsistent(table, restored.tablets_)) {
      return absl::DataLossError(
          absl::StrCat("catalog snapshot is malformed at table ", table_id.value()));
    }
  }

  if (!restored.RestoreSplits(snapshot)) {
    return absl::DataLossError("catalog snapshot has a malformed split");
  }
  restored.DeclareLosses(snapshot.losses());

  *this = std::move(restored);
  observer_->OnCatalogRestored();
  return absl::OkStatus();
}

}  // namespace nyala::master
