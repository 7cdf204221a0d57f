#include "master/recovery/catalog_reconciliation.h"

#include <algorithm>
#include <set>
#include <span>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/time/time.h"
#include "base/check.h"
#include "master/catalog/standby_damage.h"
#include "master/recovery/range_selection.h"
#include "replication/quarantine.h"
#include "schema/partition_schema.h"

namespace nyala::master {
namespace {

using Operation = proto::TableOperation;
using State = TabletEvidence::State;

// The placements of an unfinished operation may never have committed, and a later leader may have
// assigned the same IDs to other tablets. Returns the first ID that may be affected.
uint64_t FindFirstUncertainTabletId(const proto::CatalogSnapshot& copy) {
  uint64_t first_id = copy.next_tablet_id();
  for (const proto::CatalogSnapshot::Table& table : copy.tables()) {
    const Operation& operation = table.operation();
    if (table.has_operation() &&
        (operation.stage() == Operation::CREATING || operation.is_drop())) {
      first_id = std::min(first_id, operation.first_new_tablet_id());
    }
  }
  return first_id;
}

// A leader places tablets only after the creation has committed.
bool IsCreationCommitted(const Table& table) {
  return table.operation &&
         std::ranges::any_of(table.operation->tablet_ids(), [](uint64_t id) { return id != 0; });
}

size_t CountTabletsWithoutMajority(const RangeMap& ranges) {
  size_t tablet_count = 0;
  for (const auto& [bounds, tablets] : ranges) {
    for (const TabletEvidence* root : tablets) {
      if (root == nullptr) continue;
      const auto current = root->children.empty() ? std::span(root, 1) : std::span(root->children);
      tablet_count += std::ranges::count_if(current, [](const TabletEvidence& tablet) {
        return tablet.CanBeRebuilt() && tablet.state != State::kMajority;
      });
    }
  }
  return tablet_count;
}

bool HasSurvivorOfDeletedTablet(const RangeMap& ranges) {
  return std::ranges::any_of(ranges, [](const auto& range) {
    return std::ranges::any_of(range.second, [](const TabletEvidence* root) {
      return root != nullptr && root->survivor_configuration;
    });
  });
}

// No serving replica shows that such a range has outlived the copy, and a quarantine may precede
// its drop.
size_t CountRangesOnlyInQuarantines(const RangeMap& ranges) {
  return std::ranges::count_if(ranges, [](const auto& range) {
    State best_state = State::kLost;
    for (const TabletEvidence* root : range.second) {
      if (root != nullptr) best_state = std::max(best_state, root->state);
    }
    return best_state == State::kQuarantined;
  });
}

// A replication factor is odd, and a tablet may be short of a member. A forced recovery leaves one
// member, so such a tablet has the default factor if the cluster's `server_count` permits it.
uint32_t InferReplicationFactor(const RangeMap& ranges, size_t server_count) {
  constexpr size_t kDefaultFactor = 3;
  size_t max_member_count = 0;
  for (const auto& [bounds, tablets] : ranges) {
    for (const TabletEvidence* tablet : tablets) {
      if (tablet == nullptr) continue;
      max_member_count = std::max(max_member_count, ListFinalServers(tablet->configuration).size());
      if (replication::HasRecoveryGap(0, tablet->configuration.index) &&
          server_count >= kDefaultFactor) {
        max_member_count = std::max(max_member_count, kDefaultFactor);
      }
    }
  }
  return static_cast<uint32_t>(max_member_count | 1);
}

class Reconciler {
 public:
  Reconciler(const Catalog& copy, const TabletInventory& inventory, Timestamp timestamp,
             uint64_t first_unused_number)
      : copy_(copy),
        inventory_(inventory),
        timestamp_(timestamp),
        first_unused_number_(first_unused_number) {}

  absl::StatusOr<ReconciledCatalog> Reconcile() {
    proto::CatalogSnapshot& snapshot = result_.snapshot;
    NYALA_CHECK(snapshot.ParseFromString(copy_.EncodeSnapshot()));
    first_uncertain_tablet_id_ = FindFirstUncertainTabletId(snapshot);
    snapshot.clear_tables();
    snapshot.clear_reserved_splits();
    snapshot.clear_published_splits();
    UpdateServers();
    uint64_t max_tablet_id = snapshot.next_tablet_id();
    for (const auto& [table_id, tablets] : inventory_.tables) {
      max_tablet_id = std::max(max_tablet_id, tablets.rbegin()->first.value());
    }
    snapshot.set_next_tablet_id(ComputeUnusedNumber(max_tablet_id));
    std::set<TableId> table_ids;
    for (const auto& [table_id, table] : copy_.tables()) table_ids.insert(table_id);
    for (const auto& [table_id, tablets] : inventory_.tables) table_ids.insert(table_id);
    const Table unknown_table;
    const ReportedTablets unreported_table;
    for (const TableId id : table_ids) {
      NYALA_RETURN_IF_ERROR(
          AddTable(id, copy_.tables().contains(id) ? copy_.GetTable(id) : unknown_table,
                   inventory_.tables.contains(id) ? inventory_.tables.at(id) : unreported_table));
      snapshot.set_next_table_id(std::max(snapshot.next_table_id(), id.value()));
    }
    if (!unconfirmed_losses_.empty()) {
      return absl::FailedPreconditionError(absl::StrCat(
          "some tables lack tablets that were created or moved after the copy. Those were on lost "
          "servers, or are on a tablet server that no other server knows. Start every server that "
          "has its disk, or add each of these names to --lost, which replaces those tablets by "
          "empty ones. If a server has quarantined them, 'nyala replica export' gives their rows. "
          "If their range was dropped after the copy, then drop it again:\n  ",
          absl::StrJoin(unconfirmed_losses_, "\n  ")));
    }
    snapshot.set_next_table_id(ComputeUnusedNumber(snapshot.next_table_id()));
    snapshot.set_tablets(EncodeTablets(TabletMap<Tablet>::Snapshot(tablets_)));
    snapshot.set_feature_level(std::max(snapshot.feature_level(), inventory_.feature_level));
    snapshot.set_recovery_timestamp(timestamp_);
    RecoverAccessPolicy();
    SuspendAutomaticSplits();
    RecordUnknownTabletIds();
    NYALA_RETURN_IF_ERROR(SkipSchemaNumbers());
    for (proto::CatalogSnapshot::Table& table : *snapshot.mutable_tables()) {
      // A tablet may be rebuilt from a quarantined replica, which has not reported its columns. A
      // higher version would hide them.
      const bool may_have_other_columns = incomplete_table_ids_.contains(table.info().table_id()) &&
                                          !inventory_.quarantined_configurations.empty();
      if (!table.info().has_standby() || may_have_other_columns) continue;
      SendSchemaAgain(table);
      RaiseSchemaVersions(snapshot.first_unused_schema_number(), *table.mutable_info(),
                          *table.mutable_operation()->mutable_target());
    }
    return std::move(result_);
  }

 private:
  // The tablet servers may have revocations that the copy lacks. The new version makes them take
  // the recovered names of the tables.
  void RecoverAccessPolicy() {
    const proto::AccessPolicy& copied = copy_.access_policy().message();
    const proto::AccessPolicy& newest =
        inventory_.access_policy.version() > copied.version() ? inventory_.access_policy : copied;
    if (newest.version() == 0) return;
    *result_.snapshot.mutable_access_policy() = newest;
    result_.snapshot.mutable_access_policy()->clear_tables();
    result_.snapshot.mutable_access_policy()->clear_dropped_tables();
    if (&newest != &copied) RemoveOutdatedNames(rpc::AccessPolicy(newest));
    result_.snapshot.mutable_access_policy()->set_version(
        std::max(timestamp_, newest.version() + 1));
  }

  // The former name of a renamed table would give it back to the users of that name.
  void RemoveOutdatedNames(const rpc::AccessPolicy& policy) {
    for (proto::CatalogSnapshot::Table& table : *result_.snapshot.mutable_tables()) {
      const TableId table_id(table.info().table_id());
      if (copy_.FindVisibleTable(table_id) == nullptr ||
          !policy.ContradictsName(table_id, table.info().name())) {
        continue;
      }
      const std::string name = ChooseName(table_id);
      AddFinding(table.info(),
                 absl::StrFormat("was renamed, and its name is lost; it is '%s' now", name));
      table.mutable_info()->set_name(name);
      if (table.has_operation()) table.mutable_operation()->mutable_target()->set_name(name);
    }
  }

  uint64_t ComputeUnusedNumber(uint64_t max_known_number) const {
    return std::max(max_known_number + 1, first_unused_number_);
  }

  bool IsDroppedInCopy(TabletId tablet_id) const {
    return tablet_id.value() < first_uncertain_tablet_id_ && copy_.IsTabletDropped(tablet_id);
  }

  // Whether the copy cannot say what became of a tablet with this ID.
  bool IsUncertain(TabletId tablet_id) const {
    return tablet_id.value() >= first_uncertain_tablet_id_ || copy_.IsTabletIdSkipped(tablet_id);
  }

  void AddFinding(const proto::TableInfo& info, std::string_view text) {
    result_.findings.push_back(absl::StrFormat("table '%s' %s", info.name(), text));
  }

  absl::Status AddTable(TableId table_id, const Table& table, const ReportedTablets& reported) {
    const bool is_new = table.info.version() == 0;
    const bool is_name_lost = is_new && !IsCreationCommitted(table);
    proto::CatalogSnapshot::Table output;
    proto::TableInfo& info = *output.mutable_info() =
        is_new && !is_name_lost ? table.operation->target() : table.info;
    info.set_table_id(table_id.value());
    if (is_name_lost) info.set_name(ChooseName(table_id));
    output.set_bucket_count(table.initial_bucket_count);
    NYALA_RETURN_IF_ERROR(CheckDropsAreNotUndone(info, reported));
    const EvidenceMap evidence =
        CollectEvidence(copy_, table, TabletId(first_uncertain_tablet_id_), reported, inventory_);
    NYALA_ASSIGN_OR_RETURN(const bool has_new_schema, AdoptSchema(reported, evidence, info));

    const RangeMap ranges = SelectRanges(evidence, {lost_server_count_, info.replication_factor()});
    const size_t kept_count = std::ranges::count_if(ranges, [](const auto& range) {
      return std::ranges::all_of(range.second, [](const TabletEvidence* tablet) {
        return tablet == nullptr || tablet->is_listed;
      });
    });
    const size_t dropped_count = table.info.ranges_size() - kept_count;
    if (is_new && table.operation && (is_name_lost || ranges.empty())) {
      AddFinding(table.operation->target(), "was being created, and is not in the new catalog");
    }
    if (dropped_count > 0 && table.IsVisible() && lost_server_count_ >= info.replication_factor()) {
      AddFinding(info, "has ranges that count as dropped, but may have moved to the lost servers");
    }
    if (ranges.empty() && (dropped_count > 0 || !table.IsVisible())) {
      if (table.IsVisible()) AddFinding(info, "was dropped");
      return absl::OkStatus();
    }
    const bool has_new_ranges = dropped_count > 0 || ranges.size() > kept_count;
    if (is_name_lost) {
      AddFinding(info, "was created, and its name and any rolling ranges are lost; set them again");
    } else if (table.operation) {
      AddFinding(info, "had a DDL operation in progress; check it, and repeat it");
    }
    if (!is_new && has_new_schema) AddFinding(info, "has altered columns");
    if (!is_new && has_new_ranges) {
      AddFinding(info, absl::StrFormat("has %d added and %d dropped ranges",
                                       ranges.size() - kept_count, dropped_count));
    }

    // Version 1 has its creation time only in the timestamp that is replaced here.
    if (info.version() == 1) info.set_min_scan_timestamp(info.timestamp());
    info.set_version(ComputeUnusedNumber(info.version()));
    info.set_timestamp(timestamp_);
    NYALA_ASSIGN_OR_RETURN(const bool has_empty_tablets, AddRanges(ranges, evidence, output));
    if (has_new_schema || has_new_ranges || has_empty_tablets) {
      // An earlier snapshot could give other rows now.
      info.set_min_scan_timestamp(timestamp_);
    } else if (HasRecordOfLaterDrop(reported)) {
      AddFinding(info, "had a range that was added and dropped again");
      RecordGapsAsDropped(info);
    } else if (!AreAllDropsRecorded(info, ranges, reported)) {
      RecordGapsAsDropped(info);
    }
    // The sealed tablets will be deleted, and a later recovery may start from the same copy.
    output.set_last_dropped_tablet_id(table.last_dropped_tablet_id.value());
    for (const auto& [id, tablet] : evidence) {
      if (!tablet.sealed_id || copy_.feature_level() < kFencingFeatureLevel) continue;
      output.set_last_dropped_tablet_id(
          std::max(output.last_dropped_tablet_id(), tablet.sealed_id.value()));
    }
    SuspendExpiry(info);
    NYALA_RETURN_IF_ERROR(ReconcileStandby(info));
    NYALA_RETURN_IF_ERROR(CheckDefaultBucketCount(ranges, is_name_lost, info));
    if (HasSurvivorOfDeletedTablet(ranges)) {
      AddFinding(info,
                 "has tablets that only a server with an outdated configuration still has; if the "
                 "table or their range was dropped after the copy, drop it again");
    }
    if (const size_t range_count = CountRangesOnlyInQuarantines(ranges); range_count > 0) {
      AddFinding(info, absl::StrFormat("has %d ranges whose tablets exist only in quarantines; if "
                                       "the table or such a range was dropped after the copy, drop "
                                       "it again after 'nyala cluster recover'",
                                       range_count));
    }
    const size_t unavailable_count = CountTabletsWithoutMajority(ranges);
    if (unavailable_count > 0) {
      incomplete_table_ids_.insert(table_id.value());
      AddFinding(info, absl::StrFormat("has %d tablets without a majority; rebuild them with "
                                       "'nyala cluster recover'",
                                       unavailable_count));
    }
    // The operation also defers other DDL until those tablets have reported their schemas.
    if (has_new_schema || table.operation || unavailable_count > 0) SendSchemaAgain(output);
    *result_.snapshot.add_tables() = std::move(output);
    return absl::OkStatus();
  }

  // A drop or a split has ended the tablet on a majority. The new masters would delete its
  // replicas.
  absl::Status CheckDropsAreNotUndone(const proto::TableInfo& info,
                                      const ReportedTablets& reported) const {
    const std::string lost_name = absl::StrCat("table-", info.table_id());
    if (inventory_.lost_names.contains(lost_name)) return absl::OkStatus();
    for (const auto& [id, tablet] : reported) {
      const proto::DescribeTabletsResponse::Tablet& description = tablet.description;
      if (!IsDroppedInCopy(id) || description.is_sealed() || description.has_split() ||
          !description.has_rows()) {
        continue;
      }
      TabletEvidence evidence{.id = id};
      AdoptNewerConfiguration(description.configuration(), evidence.configuration);
      ClassifyTablet(tablet.server_ids, inventory_, evidence);
      if (evidence.state != State::kMajority) continue;
      return absl::FailedPreconditionError(absl::StrFormat(
          "the copy of the catalog has dropped or split tablet %d of table '%s', but a majority of "
          "its replicas still has its rows, as after a restore of all disks. Use a copy from "
          "before that change or after that restore. Or export those replicas, and add %s to "
          "--lost, which deletes them",
          id.value(), info.name(), lost_name));
    }
    return absl::OkStatus();
  }

  std::string ChooseName(TableId table_id) const {
    std::string name = absl::StrCat("recovered_", table_id.value());
    while (copy_.FindVisibleTable(name) != nullptr || copy_.IsNameLocked(name)) name += '_';
    return name;
  }

  // Takes the highest schema of the replicas. Returns whether that is newer than the one in `info`.
  static absl::StatusOr<bool> AdoptSchema(const ReportedTablets& reported,
                                          const EvidenceMap& evidence, proto::TableInfo& info) {
    const ReportedDefinition* newest = nullptr;
    for (const auto& [id, tablet] : reported) {
      if (evidence.contains(tablet.GetRootId()) &&
          (newest == nullptr || tablet.definition->schema->version() > newest->schema->version())) {
        newest = tablet.definition.get();
      }
    }
    if (newest == nullptr) return false;
    if (info.schema().empty()) {
      NYALA_RETURN_IF_ERROR(
          schema::PartitionSchema::Decode(*newest->schema, newest->partition_schema).status());
      info.set_partition_schema(newest->partition_schema);
    } else {
      NYALA_ASSIGN_OR_RETURN(const auto known_schema, schema::Schema::Decode(info.schema()));
      if (newest->schema->version() <= known_schema->version()) return false;
    }
    info.set_schema(newest->schema->encoded());
    info.set_history_retention_ms(newest->history_retention_ms);
    return true;
  }

  // Returns whether an empty tablet replaces a lost one.
  absl::StatusOr<bool> AddRanges(const RangeMap& ranges, const EvidenceMap& evidence,
                                 proto::CatalogSnapshot::Table& output) {
    proto::TableInfo& info = *output.mutable_info();
    if (info.replication_factor() == 0) {
      info.set_replication_factor(InferReplicationFactor(
          ranges, live_server_ids_.size() + inventory_.lost_server_ids.size()));
    }
    info.clear_ranges();
    std::set<RangeBounds> moved_ranges;  // With a tablet that has left its known servers.
    for (const auto& [id, tablet] : evidence) {
      if (tablet.is_listed && tablet.state == State::kDeleted && !tablet.CanBeRebuilt())
        moved_ranges.insert(tablet.bounds);
    }
    const size_t previous_tablet_count = tablets_.size();
    const size_t previous_empty_count = result_.empty_tablets.size();
    for (const auto& [bounds, tablets] : ranges) {
      proto::KeyRange& range = *info.add_ranges();
      range.set_lower(bounds.first);
      range.set_upper(bounds.second);
      range.set_bucket_count(static_cast<uint32_t>(tablets.size()));
      for (uint32_t bucket = 0; bucket < tablets.size(); ++bucket) {
        if (tablets[bucket] != nullptr) {
          NYALA_RETURN_IF_ERROR(AddPartition(*tablets[bucket], output));
        } else {
          NYALA_RETURN_IF_ERROR(AddEmptyTablet(
              info, bucket, IsRangeNewAndInUse(tablets) || moved_ranges.contains(bounds)));
          output.add_tablet_ids(result_.empty_tablets.back().id.value());
        }
      }
    }
    const size_t empty_count = result_.empty_tablets.size() - previous_empty_count;
    if (empty_count == 0) {
      AddPublishedSplits(TableId(info.table_id()), ranges);
      return false;
    }
    AddFinding(info,
               absl::StrFormat("has lost all rows of %d of its %d tablets, which are replaced "
                               "by empty ones",
                               empty_count, tablets_.size() - previous_tablet_count));
    return true;
  }

  absl::Status AddPartition(const TabletEvidence& root, proto::CatalogSnapshot::Table& output) {
    const TableId table_id(output.info().table_id());
    output.add_tablet_ids(root.id.value());
    if (root.children.empty())
      tablets_.FindOrInsert(root.id) = {table_id, root.GetRecoveredConfiguration()};
    for (const TabletEvidence& child : root.children) {
      proto::TabletLineage& lineage = *output.add_children() = child.lineage;
      if (child.CanBeRebuilt()) {
        tablets_.FindOrInsert(child.id) = {table_id, child.GetRecoveredConfiguration()};
        continue;
      }
      const bool has_unknown_servers =
          child.state != State::kLost || child.configuration.members.empty();
      NYALA_RETURN_IF_ERROR(AddEmptyTablet(output.info(), root.bucket, has_unknown_servers));
      lineage.set_tablet_id(result_.empty_tablets.back().id.value());
      result_.empty_tablets.back().lineage = lineage;
    }
    // A parent's log may still commit its entry.
    for (auto [parent_id, split] : root.reserved_splits) {
      split.clear_voter_ids();
      AppendSplit(parent_id, {table_id, split}, *result_.snapshot.mutable_reserved_splits());
      for (const TabletId child_id : GetChildIds(split)) split_tablet_ids_.insert(child_id);
    }
    return absl::OkStatus();
  }

  // The parents of these splits will be deleted. So a table with an empty replacement gets none,
  // since a parent may have the last copy of its rows.
  void AddPublishedSplits(TableId table_id, const RangeMap& ranges) {
    const auto add_split = [&](TabletId parent_id, proto::TabletSplit split) {
      if (!split_tablet_ids_.insert(parent_id).second) return;
      split.clear_split_key();
      AppendSplit(parent_id, {table_id, std::move(split)},
                  *result_.snapshot.mutable_published_splits());
    };
    for (const auto& [parent_id, record] : copy_.published_splits()) {
      if (record.table_id == table_id) add_split(parent_id, record.split);
    }
    for (const auto& [bounds, tablets] : ranges) {
      for (const TabletEvidence* root : tablets) {
        for (const auto& [parent_id, split] : root->published_splits) add_split(parent_id, split);
      }
    }
  }

  // For the last range of `info`. The new masters repair and balance the tablet like any other.
  // With `has_unknown_servers`, the tablet that it replaces was certainly created and not dropped,
  // but nothing says where. So the loss of a named server does not explain its absence.
  absl::Status AddEmptyTablet(const proto::TableInfo& info, uint32_t bucket,
                              bool has_unknown_servers) {
    const std::string lost_name = absl::StrCat("table-", info.table_id());
    if (has_unknown_servers && !inventory_.lost_names.contains(lost_name)) {
      unconfirmed_losses_.insert(absl::StrFormat("%s (table '%s')", lost_name, info.name()));
    }
    if (live_server_ids_.empty()) {
      return absl::FailedPreconditionError("all tablet servers are lost; start a new one");
    }
    proto::CatalogSnapshot& snapshot = result_.snapshot;
    EmptyTablet tablet{TabletId(snapshot.next_tablet_id()), snapshot.tables_size(),
                       info.ranges_size() - 1, bucket};
    snapshot.set_next_tablet_id(tablet.id.value() + 1);
    const size_t server_count = live_server_ids_.size();
    for (size_t index = 0; index < std::min<size_t>(info.replication_factor(), server_count);
         ++index) {
      tablet.configuration.members.push_back(
          {{live_server_ids_[(tablet.id.value() + index) % server_count]}});
    }
    tablets_.FindOrInsert(tablet.id) = {TableId(info.table_id()), tablet.configuration};
    result_.empty_tablets.push_back(std::move(tablet));
    return absl::OkStatus();
  }

  bool HasRecordOfLaterDrop(const ReportedTablets& reported) const {
    return std::ranges::any_of(reported, [&](const auto& entry) {
      const proto::DescribeTabletsResponse::Tablet& tablet = entry.second.description;
      return IsUncertain(TabletId(tablet.max_dropped_tablet_id())) ||
             (tablet.is_sealed() && IsUncertain(entry.first));
    });
  }

  // Any one tablet may have the record, or only the dropped tablet may remain; see DropRecorder.
  bool AreAllDropsRecorded(const proto::TableInfo& info, const RangeMap& ranges,
                           const ReportedTablets& reported) const {
    return copy_.feature_level() >= kFencingFeatureLevel && !ranges.empty() &&
           lost_server_count_ < info.replication_factor() &&
           std::ranges::none_of(reported,
                                [&](const auto& entry) { return IsUncertain(entry.first); }) &&
           CountTabletsWithoutMajority(ranges) == 0;
  }

  // A range that was added and dropped after the copy may have been in any gap between the ranges.
  void RecordGapsAsDropped(proto::TableInfo& info) const {
    // See Table::HasProvisionalDrop(), which reads only the last record.
    const bool is_provisional =
        std::ranges::any_of(info.dropped_ranges(), &proto::TableInfo::DroppedRange::is_provisional);
    const auto record_gap = [&](const std::string& lower, const std::string& upper) {
      proto::TableInfo::DroppedRange& record = *info.add_dropped_ranges();
      record.mutable_range()->set_lower(lower);
      record.mutable_range()->set_upper(upper);
      record.set_timestamp(timestamp_);
      record.set_is_provisional(is_provisional);
      record.set_is_presumed(true);
    };
    std::string gap_start;
    for (const proto::KeyRange& range : info.ranges()) {
      if (gap_start < range.lower()) record_gap(gap_start, range.lower());
      if (range.upper().empty()) return;
      gap_start = range.upper();
    }
    record_gap(gap_start, "");
  }

  // The tablets do not store the policy, so it may have been extended or stopped after the copy.
  void SuspendExpiry(proto::TableInfo& info) {
    if (!info.has_rolling_ranges()) return;
    const uint64_t retention_ms = info.rolling_ranges().retention_ms();
    info.mutable_rolling_ranges()->clear_retention_ms();
    AddFinding(info,
               absl::StrFormat(
                   "has rolling ranges, whose retention in the copy is %s; ranges are added, "
                   "but none expires until you set its rolling ranges again",
                   retention_ms == 0 ? "unlimited"
                                     : absl::FormatDuration(absl::Milliseconds(retention_ms))));
  }

  // The tablets do not store `auto_split` either, and a split cannot be undone.
  void SuspendAutomaticSplits() {
    std::vector<std::string> names;
    for (proto::CatalogSnapshot::Table& table : *result_.snapshot.mutable_tables()) {
      if (table.info().auto_split()) names.push_back(table.info().name());
      table.mutable_info()->clear_auto_split();
      if (table.has_operation()) table.mutable_operation()->mutable_target()->clear_auto_split();
    }
    if (names.empty()) return;
    result_.findings.push_back(absl::StrCat(
        "automatic splits are off until 'nyala table alter --auto-split'; the copy has them for '",
        absl::StrJoin(names, "', '"), "'"));
  }

  // Only the end of a replication makes a standby writable. Otherwise its checkpoint in the copy
  // may precede the drop of a range or a forced recovery.
  absl::Status ReconcileStandby(proto::TableInfo& info) {
    NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(info.schema()));
    if (!info.has_standby()) {
      if (schema->is_read_only() && !copy_.tables().contains(TableId(info.table_id()))) {
        AddFinding(info,
                   "is read-only; if it was a standby, its rows may be incomplete, so drop it and "
                   "create its replication again");
      }
    } else if (schema->is_read_only()) {
      MarkStandbyDamaged("nyala master recover", info);
      AddFinding(info, "is a standby without a valid checkpoint; create its replication again");
    } else {
      info.clear_standby();
      AddFinding(info, "is no longer a standby, and any rolling ranges are lost; set them again");
    }
    return absl::OkStatus();
  }

  // The tablets store only the bucket counts of their own ranges, which may differ from the
  // default.
  absl::Status CheckDefaultBucketCount(const RangeMap& ranges, bool is_default_lost,
                                       proto::TableInfo& info) {
    const TabletEvidence* newest = nullptr;
    for (const auto& [bounds, tablets] : ranges) {
      for (const TabletEvidence* tablet : tablets) {
        if (tablet != nullptr && (newest == nullptr || tablet->id > newest->id)) newest = tablet;
      }
    }
    if (newest == nullptr || newest->is_listed) return absl::OkStatus();
    const uint32_t bucket_count = newest->bucket_count;
    NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(info.schema()));
    NYALA_ASSIGN_OR_RETURN(auto partition_schema,
                           schema::PartitionSchema::Decode(*schema, info.partition_schema()));
    if (is_default_lost) {
      NYALA_ASSIGN_OR_RETURN(partition_schema, partition_schema.WithBucketCount(bucket_count));
      info.set_partition_schema(partition_schema.Encode());
    } else if (partition_schema.bucket_count() != bucket_count) {
      AddFinding(info, absl::StrFormat("has %d hash buckets in its newest range, but gives %d to "
                                       "new ranges; check its hash_buckets",
                                       bucket_count, partition_schema.bucket_count()));
    }
    return absl::OkStatus();
  }

  // Some tablets may not have received the schema before the masters were lost.
  static void SendSchemaAgain(proto::CatalogSnapshot::Table& table) {
    proto::TableOperation& operation = *table.mutable_operation();
    *operation.mutable_target() = table.info();
    *operation.mutable_tablet_ids() = table.tablet_ids();
    operation.set_stage(proto::TableOperation::ALTERING);
    operation.set_has_new_schema(true);
    operation.set_first_new_tablet_id(UINT64_MAX);
  }

  // Every ID is unknown, unless its tablet is in the result, is sealed, or is dropped in the copy.
  void RecordUnknownTabletIds() {
    proto::CatalogSnapshot& snapshot = result_.snapshot;
    std::set<uint64_t> bounds(snapshot.unknown_tablet_id_bounds().begin(),
                              snapshot.unknown_tablet_id_bounds().end());
    const auto invert_range = [&](uint64_t begin_id, uint64_t end_id) {
      for (const uint64_t bound : {begin_id, end_id}) {
        if (bounds.erase(bound) == 0) bounds.insert(bound);
      }
    };
    std::set<TabletId> decided_ids = split_tablet_ids_;
    std::erase_if(decided_ids, [&](TabletId id) { return IsDroppedInCopy(id); });
    tablets_.VisitAll([&](TabletId id, const Tablet& /*tablet*/) { decided_ids.insert(id); });
    size_t orphan_count = 0;
    size_t nonempty_orphan_count = 0;
    for (const auto& [table_id, tablets] : inventory_.tables) {
      for (const auto& [id, tablet] : tablets) {
        if (IsDroppedInCopy(id)) continue;
        if (tablet.description.is_sealed()) decided_ids.insert(id);
        if (decided_ids.contains(id)) continue;
        ++orphan_count;
        if (tablet.description.has_rows()) ++nonempty_orphan_count;
      }
    }
    invert_range(first_uncertain_tablet_id_, snapshot.next_tablet_id());
    const std::vector<uint64_t>& skipped_bounds = copy_.skipped_tablet_id_bounds();
    for (size_t index = 0; index + 1 < skipped_bounds.size(); index += 2) {
      invert_range(std::min(skipped_bounds[index], first_uncertain_tablet_id_),
                   std::min(skipped_bounds[index + 1], first_uncertain_tablet_id_));
    }
    snapshot.clear_skipped_tablet_id_bounds();
    const auto invert_certain_id = [&](TabletId id) {
      if (id.value() < first_uncertain_tablet_id_) invert_range(id.value(), id.value() + 1);
    };
    copy_.tablets().VisitAll([&](TabletId id, const Tablet& /*tablet*/) { invert_certain_id(id); });
    for (const auto& [parent_id, record] : copy_.published_splits()) invert_certain_id(parent_id);
    for (const auto& [parent_id, record] : copy_.reserved_splits()) {
      std::ranges::for_each(GetChildIds(record.split), invert_certain_id);
    }
    for (const TabletId id : decided_ids) invert_range(id.value(), id.value() + 1);
    snapshot.mutable_unknown_tablet_id_bounds()->Assign(bounds.begin(), bounds.end());
    ReportOmittedQuarantinedTablets(decided_ids);
    if (orphan_count == 0) return;
    result_.findings.push_back(absl::StrFormat(
        "%d tablets, %d of them with rows, remain from a drop, an unfinished operation or an "
        "earlier recovery; they belong to no table, stop serving, and stay on their servers",
        orphan_count, nonempty_orphan_count));
  }

  // A quarantine does not describe the table or the range of a replica, so a tablet that neither
  // the copy nor a serving replica knows cannot be adopted.
  void ReportOmittedQuarantinedTablets(std::set<TabletId> known_ids) {
    constexpr size_t kMaxListedIdCount = 100;
    for (const auto& [table_id, tablets] : inventory_.tables) {
      for (const auto& [id, tablet] : tablets) known_ids.insert(id);
    }
    std::vector<uint64_t> ids;
    for (const auto& [id, configuration] : inventory_.quarantined_configurations) {
      if (IsUncertain(id) && !known_ids.contains(id)) ids.push_back(id.value());
    }
    if (ids.empty()) return;
    const size_t omitted_count = ids.size();
    ids.resize(std::min(omitted_count, kMaxListedIdCount));
    result_.findings.push_back(absl::StrFormat(
        "%d tablets that were created after the copy exist only in quarantines, and are not in the "
        "new catalog (IDs %s%s); unless they were dropped, get their rows with 'nyala replica "
        "export' before you delete a discarded-* directory",
        omitted_count, absl::StrJoin(ids, ", "), omitted_count > ids.size() ? " and others" : ""));
  }

  // A client may have seen an alteration that reached no tablet, and that has added up to
  // kMaxColumnCount columns. Schema versions and column IDs have only 32 bits, so the length of the
  // gap is pseudorandom, which separates recoveries from the same copy.
  absl::Status SkipSchemaNumbers() {
    constexpr uint64_t kGapLengthCount = 1021;
    uint64_t max_known_number = copy_.GetFirstUnusedSchemaNumber();
    for (const proto::CatalogSnapshot::Table& table : result_.snapshot.tables()) {
      NYALA_ASSIGN_OR_RETURN(const auto schema, schema::Schema::Decode(table.info().schema()));
      max_known_number =
          std::max<uint64_t>({max_known_number, schema->version(), schema->next_column_id()});
    }
    const uint64_t gap = (1 + first_unused_number_ % kGapLengthCount) * schema::kMaxColumnCount;
    result_.snapshot.set_first_unused_schema_number(static_cast<uint32_t>(max_known_number + gap));
    return absl::OkStatus();
  }

  // Ends the modes, and adds the servers that joined or were lost after the copy.
  void UpdateServers() {
    for (proto::ServerRecord& record : *result_.snapshot.mutable_servers()) {
      if (record.mode() == proto::SERVER_MODE_NORMAL) continue;
      result_.findings.push_back(absl::StrFormat(
          "tablet server %s is %s in the copy, and returns to normal mode", record.address(),
          record.mode() == proto::SERVER_MODE_DRAINING ? "draining" : "in maintenance"));
      record.set_mode(proto::SERVER_MODE_NORMAL);
    }
    for (const auto& [server_id, address] : inventory_.server_addresses) {
      if (copy_.lost_server_ids().contains(server_id)) continue;
      if (inventory_.lost_server_ids.contains(server_id)) {
        result_.snapshot.mutable_losses()->add_server_ids(server_id.value());
        ++lost_server_count_;
      } else {
        live_server_ids_.push_back(server_id);
      }
      if (copy_.servers().contains(server_id)) continue;
      proto::ServerRecord& record = *result_.snapshot.add_servers();
      record.set_server_id(server_id.value());
      record.set_address(address);
      record.set_has_moved(true);  // Unknown. Every server then learns its address.
    }
  }

  const Catalog& copy_;
  std::set<uint64_t> incomplete_table_ids_;  // They have a tablet without a majority.
  const TabletInventory& inventory_;
  const Timestamp timestamp_;
  const uint64_t first_unused_number_;
  uint64_t first_uncertain_tablet_id_ = 0;
  std::vector<ServerId> live_server_ids_;
  size_t lost_server_count_ = 0;  // Without those that are lost in the copy.
  TabletMap<Tablet> tablets_;
  // The children of the reserved splits in the result, and the parents of its published ones.
  std::set<TabletId> split_tablet_ids_;
  std::set<std::string> unconfirmed_losses_;  // For the refusal.
  ReconciledCatalog result_;
};

}  // namespace

absl::StatusOr<ReconciledCatalog> ReconcileCatalog(const Catalog& copy,
                                                   const TabletInventory& inventory,
                                                   Timestamp timestamp,
                                                   uint64_t first_unused_number) {
  TabletInventory completed_inventory = inventory;
  for (const ServerId server_id : inventory.lost_server_ids) {
    const auto record = copy.servers().find(server_id);
    const bool was_draining =
        record != copy.servers().end() && record->second.mode() == proto::SERVER_MODE_DRAINING;
    if (!was_draining && !copy.lost_server_ids().contains(server_id)) {
      completed_inventory.lost_target_ids.insert(server_id);
    }
  }
  return Reconciler(copy, completed_inventory, timestamp, first_unused_number).Reconcile();
}

}  // namespace nyala::master
