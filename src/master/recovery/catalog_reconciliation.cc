#include "master/recovery/catalog_reconciliation.h"

#include <algorithm>
#include <functional>
#include <set>

#include "absl/strings/str_format.h"
#include "absl/time/time.h"
#include "base/check.h"
#include "master/recovery/range_selection.h"
#include "schema/partition_schema.h"

namespace nyala::master {
namespace {

using Operation = proto::TableOperation;
using TableState = TabletInventory::TableState;
using EvidenceMap = std::map<TabletId, TabletEvidence>;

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

// The columns of `schema` that `other` has dropped, or can no longer add.
std::set<std::string> ListDroppedColumns(const schema::Schema& schema,
                                         const schema::Schema& other) {
  std::set<std::string> names;
  for (const schema::Column& column : schema.columns()) {
    if (column.id < other.next_column_id() && !other.FindColumnById(column.id)) {
      names.insert(column.name);
    }
  }
  return names;
}

class Reconciler {
 public:
  Reconciler(const Catalog& copy, Timestamp copy_timestamp, const TabletInventory& inventory,
             Timestamp timestamp, uint64_t first_unused_number)
      : copy_(copy),
        copy_timestamp_(copy_timestamp),
        inventory_(inventory),
        timestamp_(timestamp),
        first_unused_number_(first_unused_number) {}

  absl::StatusOr<ReconciledCatalog> Reconcile() {
    proto::CatalogSnapshot& snapshot = result_.snapshot;
    NYALA_CHECK(snapshot.ParseFromString(copy_.EncodeSnapshot()));
    first_uncertain_tablet_id_ = FindFirstUncertainTabletId(snapshot);
    snapshot.clear_tables();
    std::set<TableId> table_ids;
    for (const auto& [table_id, table] : copy_.tables()) table_ids.insert(table_id);
    for (const auto& [table_id, state] : inventory_.tables) table_ids.insert(table_id);
    const Table unknown_table;
    const TableState unreported_table;
    for (const TableId id : table_ids) {
      NYALA_RETURN_IF_ERROR(
          AddTable(id, copy_.tables().contains(id) ? copy_.GetTable(id) : unknown_table,
                   inventory_.tables.contains(id) ? inventory_.tables.at(id) : unreported_table));
      snapshot.set_next_table_id(std::max(snapshot.next_table_id(), id.value()));
    }
    snapshot.set_next_table_id(ComputeUnusedNumber(snapshot.next_table_id()));
    snapshot.set_tablets(EncodeTablets(TabletMap<Tablet>::Snapshot(tablets_)));
    snapshot.set_feature_level(std::max(snapshot.feature_level(), inventory_.feature_level));
    snapshot.set_recovery_timestamp(timestamp_);
    ReserveTabletIds();
    ReportOmittedAbsentTablets();
    NYALA_RETURN_IF_ERROR(ReserveSchemaNumbers());
    UpdateServers();
    return std::move(result_);
  }

 private:
  uint64_t ComputeUnusedNumber(uint64_t max_known_number) const {
    return std::max(max_known_number + 1, first_unused_number_);
  }

  bool IsDroppedInCopy(TabletId tablet_id) const {
    return tablet_id.value() < first_uncertain_tablet_id_ && copy_.IsTabletDropped(tablet_id);
  }

  void AddFinding(const proto::TableInfo& info, std::string_view text) {
    result_.findings.push_back(absl::StrFormat("table '%s' %s", info.name(), text));
  }

  EvidenceMap CollectEvidence(const Table& table, const TableState& state) const {
    EvidenceMap tablets;
    for (int index = 0; index < table.info.ranges_size(); ++index) {
      const proto::KeyRange& range = table.info.ranges(index);
      uint32_t bucket = 0;
      for (const TabletId id : table.GetRangeTablets(index)) {
        tablets[id] = {.id = id,
                       .bounds = {range.lower(), range.upper()},
                       .bucket = bucket++,
                       .bucket_count = range.bucket_count(),
                       .configuration = copy_.tablets().Find(id)->configuration,
                       .is_listed = true};
      }
    }
    for (const auto& [id, reported] : state.tablets) {
      const proto::DescribeTabletsResponse::Tablet& description = reported.description;
      const uint32_t bucket = schema::PartitionSchema::GetBucket(description.partition_start());
      if (IsDroppedInCopy(id) || bucket >= description.bucket_count()) continue;
      const schema::KeyRange range = schema::PartitionSchema::GetRange(
          description.partition_start(), description.partition_end());
      TabletEvidence& tablet =
          tablets.insert({id, {id, {range.lower, range.upper}, bucket, description.bucket_count()}})
              .first->second;
      tablet.is_sealed = description.is_sealed();
      tablet.has_rows = description.has_rows();
      if (description.configuration().index() >= tablet.configuration.index) {
        tablet.configuration =
            replication::FromProto(description.configuration()).value_or(tablet.configuration);
      }
    }
    for (auto& [id, tablet] : tablets) {
      const auto reported = state.tablets.find(id);
      CountReplicas(reported == state.tablets.end() ? ServerIds() : reported->second.server_ids,
                    tablet);
    }
    return tablets;
  }

  // An omitted range may have an alteration that the table has lost. If that dropped a column, the
  // range would refuse the table's schema, and so block all scans and DDL of the table.
  void RemoveDivergedRanges(const proto::TableInfo& info, const schema::Schema& schema,
                            const TableState& state, EvidenceMap& evidence) {
    std::set<std::string> column_names;
    std::map<RangeBounds, schema::SchemaVersion> diverged_versions;
    const auto find_schema = [&](const TabletEvidence& tablet) {
      return tablet.is_listed || tablet.is_sealed || tablet.is_deleted
                 ? nullptr
                 : state.tablets.at(tablet.id).schema.get();
    };
    for (const auto& [id, tablet] : evidence) {
      const schema::Schema* tablet_schema = find_schema(tablet);
      if (tablet_schema == nullptr || tablet_schema->version() == schema.version()) continue;
      std::set<std::string> names = ListDroppedColumns(schema, *tablet_schema);
      if (!names.empty()) diverged_versions[tablet.bounds] = tablet_schema->version();
      column_names.merge(names);
    }
    // The range's other buckets must not complete a later generation.
    std::erase_if(evidence, [&](const auto& entry) {
      const schema::Schema* tablet_schema = find_schema(entry.second);
      return tablet_schema != nullptr &&
             tablet_schema->version() <= diverged_versions[entry.second.bounds];
    });
    for (const std::string& name : column_names) {
      AddFinding(info, absl::StrFormat("has an omitted range that has dropped column '%s'; to get "
                                       "it back, drop that column and repeat the recovery",
                                       name));
    }
  }

  // Reports the rows and values of unlisted tablets that the table will not show.
  void ReportOmittedData(const proto::TableInfo& info, const schema::Schema& schema,
                         const TableState& state, const EvidenceMap& evidence,
                         const RangeMap& ranges) {
    std::set<std::string> column_names;
    size_t omitted_count = 0;
    for (const auto& [id, tablet] : evidence) {
      if (tablet.is_listed || tablet.is_sealed || !tablet.has_rows) continue;
      const auto range = ranges.find(tablet.bounds);
      const schema::SchemaRef& tablet_schema = state.tablets.at(id).schema;
      if (range == ranges.end() || range->second.size() != tablet.bucket_count ||
          range->second[tablet.bucket] != &tablet) {
        if (tablet.has_majority && !tablet.has_missing_replica) ++omitted_count;
      } else if (tablet_schema != nullptr && tablet_schema->version() != schema.version()) {
        column_names.merge(ListDroppedColumns(*tablet_schema, schema));
      }
    }
    for (const std::string& name : column_names) {
      AddFinding(info, absl::StrFormat(
                           "lacks column '%s', whose values in an added range are dropped", name));
    }
    if (omitted_count == 0) return;
    AddFinding(info,
               absl::StrFormat("has %d intact tablets with rows that are left out; to get them "
                               "back, start the servers of their range's other buckets, export "
                               "and drop any range that overlaps it, and repeat the recovery",
                               omitted_count));
  }

  // A server that was down during a drop still has its replica, unsealed.
  void CountReplicas(const ServerIds& reporter_ids, TabletEvidence& tablet) const {
    size_t voter_count = 0;
    size_t present_count = 0;
    size_t missing_count = 0;
    size_t silent_count = 0;
    // A server with an absent replica counts as silent for that tablet.
    const auto absent = inventory_.absent_replicas.find(tablet.id);
    const ServerIds absent_ids =
        absent == inventory_.absent_replicas.end() ? ServerIds() : absent->second;
    size_t max_replica_count =
        reporter_ids.size() + absent_ids.size() + inventory_.silent_server_count;
    for (const Member& member : tablet.configuration.members) {
      if (member.role == Role::kLearner) continue;
      ++voter_count;
      if (std::ranges::count(reporter_ids, member.id.server_id) != 0) {
        ++present_count;
      } else if (std::ranges::count(absent_ids, member.id.server_id) != 0) {
        ++silent_count;
      } else if (inventory_.server_ids.contains(member.id.server_id)) {
        ++missing_count;
      } else if (inventory_.replaced_server_ids.contains(member.id.server_id)) {
        ++max_replica_count;
      } else if (!copy_.lost_server_ids().contains(member.id.server_id)) {
        ++silent_count;
      }
    }
    tablet.has_majority = present_count >= GetMajority(voter_count);
    tablet.has_missing_replica = missing_count > 0;
    // The other members of an old configuration may have been replaced since.
    const size_t min_missing_count = reporter_ids.empty() ? 1 : GetMajority(voter_count);
    // A silent majority may have replaced the missing voter by a server that the copy lacks.
    tablet.is_deleted = missing_count >= min_missing_count &&
                        silent_count < GetMajority(voter_count) &&
                        max_replica_count < ListFinalServers(tablet.configuration).size();
  }

  absl::Status AddTable(TableId table_id, const Table& table, const TableState& state) {
    const bool is_new = table.info.version() == 0;
    const bool is_name_lost = is_new && !IsCreationCommitted(table);
    proto::CatalogSnapshot::Table output;
    proto::TableInfo& info = *output.mutable_info() =
        is_new && !is_name_lost ? table.operation->target() : table.info;
    info.set_table_id(table_id.value());
    if (is_name_lost) info.set_name(ChooseName(table_id));
    output.set_bucket_count(table.initial_bucket_count);
    EvidenceMap evidence = CollectEvidence(table, state);
    NYALA_ASSIGN_OR_RETURN(const bool has_new_schema, AdoptSchema(state, evidence, info));

    schema::SchemaRef schema;  // Null if the table has no tablet.
    if (!info.schema().empty()) {
      NYALA_ASSIGN_OR_RETURN(schema, schema::Schema::Decode(info.schema()));
    }
    if (schema) RemoveDivergedRanges(info, *schema, state, evidence);
    RemoveEmptyReplacements(evidence);
    const RangeMap ranges = SelectRanges(evidence);
    if (schema) ReportOmittedData(info, *schema, state, evidence, ranges);
    const size_t kept_count = std::ranges::count_if(ranges, [](const auto& range) {
      return std::ranges::all_of(range.second, &TabletEvidence::is_listed);
    });
    const size_t dropped_count = table.info.ranges_size() - kept_count;
    if (is_new && table.operation && (is_name_lost || ranges.empty())) {
      AddFinding(table.operation->target(), "was being created, and is not in the new catalog");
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
    AddRanges(ranges, output);
    if (has_new_schema || has_new_ranges) {
      // The times of these changes are unknown, so an earlier snapshot could give other rows now.
      info.set_min_scan_timestamp(timestamp_);
    } else if (HasRecordOfLaterDrop(state)) {
      AddFinding(info, "had a range that was added and dropped again");
      RecordGapsAsDropped(info);
    } else if (!AreAllDropsRecorded(info, ranges, state)) {
      RecordGapsAsDropped(info);
    }
    // The sealed tablets will be deleted, and a later recovery may start from the same copy.
    output.set_last_dropped_tablet_id(table.last_dropped_tablet_id.value());
    for (const auto& [id, tablet] : evidence) {
      if (!tablet.is_sealed || copy_.feature_level() < kFencingFeatureLevel) continue;
      output.set_last_dropped_tablet_id(std::max(output.last_dropped_tablet_id(), id.value()));
    }
    SuspendExpiry(info);
    NYALA_RETURN_IF_ERROR(CheckDefaultBucketCount(ranges, is_name_lost, info));
    // A tablet without a majority may be the only one that has committed an unfinished alteration.
    // The operation keeps other DDL from reusing that version until it has reported its schema.
    const bool is_schema_uncertain = std::ranges::any_of(ranges, [](const auto& range) {
      return !std::ranges::all_of(range.second, &TabletEvidence::has_majority);
    });
    // A range that an earlier recovery omitted has missed the alterations since then.
    const bool has_outdated_range =
        ranges.size() > kept_count && state.min_schema_version < schema->version();
    if (has_new_schema || table.operation || is_schema_uncertain || has_outdated_range) {
      SendSchemaAgain(output);
    }
    *result_.snapshot.add_tables() = std::move(output);
    return absl::OkStatus();
  }

  std::string ChooseName(TableId table_id) const {
    std::string name = absl::StrCat("recovered_", table_id.value());
    while (copy_.FindVisibleTable(name) != nullptr || copy_.IsNameLocked(name)) name += '_';
    return name;
  }

  // Whether an earlier recovery, which the copy may precede, has left the tablet out.
  bool WasOmitted(TabletId tablet_id) const {
    const auto contains_tablet = [&](const std::vector<uint64_t>& bounds) {
      return (std::ranges::upper_bound(bounds, tablet_id.value()) - bounds.begin()) % 2 != 0;
    };
    return copy_.tablets().Find(tablet_id) == nullptr &&
           (contains_tablet(copy_.unknown_tablet_id_bounds()) ||
            std::ranges::any_of(inventory_.unknown_tablet_id_bounds, contains_tablet));
  }

  bool MayHaveRowsOutsideOmittedRanges(EvidenceMap evidence) const {
    std::erase_if(evidence, [&](const auto& entry) { return WasOmitted(entry.first); });
    return std::ranges::any_of(SelectRanges(evidence), [](const auto& range) {
      return std::ranges::any_of(range.second, [](const TabletEvidence* tablet) {
        return tablet->has_rows || !tablet->has_majority;
      });
    });
  }

  // Returns the newest schema, unless only omitted tablets have it, and it drops a column that the
  // other ranges may have been written with since. `known_schema` is the copy's, or null.
  schema::SchemaRef SelectSchema(const schema::SchemaRef& known_schema, const TableState& state,
                                 const EvidenceMap& evidence) const {
    schema::SchemaRef served_schema = known_schema;
    std::map<schema::SchemaVersion, schema::SchemaRef, std::greater<>> omitted_schemas;
    for (const auto& [id, tablet] : state.tablets) {
      if (tablet.schema == nullptr) return state.schema;
      if (WasOmitted(id)) {
        omitted_schemas[tablet.schema->version()] = tablet.schema;
      } else if (served_schema == nullptr || tablet.schema->version() > served_schema->version()) {
        served_schema = tablet.schema;
      }
    }
    if (omitted_schemas.empty() || !MayHaveRowsOutsideOmittedRanges(evidence)) return state.schema;
    for (const auto& [version, omitted_schema] : omitted_schemas) {
      if (version > served_schema->version() &&
          ListDroppedColumns(*served_schema, *omitted_schema).empty()) {
        return omitted_schema;
      }
    }
    return served_schema;
  }

  // Returns whether `info` has taken a newer schema from the replicas.
  absl::StatusOr<bool> AdoptSchema(const TableState& state, const EvidenceMap& evidence,
                                   proto::TableInfo& info) const {
    if (state.schema == nullptr) return false;
    schema::SchemaRef known_schema;
    if (info.schema().empty()) {
      NYALA_RETURN_IF_ERROR(
          schema::PartitionSchema::Decode(*state.schema, state.description.partition_schema())
              .status());
      info.set_partition_schema(state.description.partition_schema());
    } else {
      NYALA_ASSIGN_OR_RETURN(known_schema, schema::Schema::Decode(info.schema()));
    }
    const schema::SchemaRef schema = SelectSchema(known_schema, state, evidence);
    if (known_schema != nullptr && schema->version() <= known_schema->version()) return false;
    info.set_schema(schema->encoded());
    info.set_history_retention_ms(state.history_retentions_ms.at(schema->version()));
    return true;
  }

  void AddRanges(const RangeMap& ranges, proto::CatalogSnapshot::Table& output) {
    proto::TableInfo& info = *output.mutable_info();
    info.clear_ranges();
    size_t max_member_count = 0;
    size_t unavailable_count = 0;
    for (const auto& [bounds, tablets] : ranges) {
      proto::KeyRange& range = *info.add_ranges();
      range.set_lower(bounds.first);
      range.set_upper(bounds.second);
      range.set_bucket_count(static_cast<uint32_t>(tablets.size()));
      for (const TabletEvidence* tablet : tablets) {
        output.add_tablet_ids(tablet->id.value());
        tablets_.FindOrInsert(tablet->id) = {TableId(info.table_id()), tablet->configuration};
        max_member_count =
            std::max(max_member_count, ListFinalServers(tablet->configuration).size());
        if (!tablet->has_majority) ++unavailable_count;
      }
    }
    // A replication factor is odd, and a tablet may be short of a member.
    if (info.replication_factor() == 0) info.set_replication_factor(max_member_count | 1);
    if (unavailable_count == 0) return;
    AddFinding(info, absl::StrFormat("has %d tablets without a majority on the servers that "
                                     "answered; they are kept, but may have been dropped",
                                     unavailable_count));
  }

  bool HasRecordOfLaterDrop(const TableState& state) const {
    return std::ranges::any_of(state.tablets, [&](const auto& entry) {
      const proto::DescribeTabletsResponse::Tablet& tablet = entry.second.description;
      return tablet.max_dropped_tablet_id() >= first_uncertain_tablet_id_ ||
             (tablet.is_sealed() && tablet.tablet_id() >= first_uncertain_tablet_id_);
    });
  }

  // Any one tablet may have the record, or only the dropped tablet may remain; see DropRecorder.
  // A sole replica may be on a silent server that nobody names.
  bool AreAllDropsRecorded(const proto::TableInfo& info, const RangeMap& ranges,
                           const TableState& state) const {
    return copy_.feature_level() >= kFencingFeatureLevel && !ranges.empty() &&
           info.replication_factor() > 1 &&
           inventory_.silent_server_count < info.replication_factor() &&
           state.tablets.lower_bound(TabletId(first_uncertain_tablet_id_)) == state.tablets.end() &&
           std::ranges::all_of(ranges, [](const auto& range) {
             return std::ranges::all_of(range.second, &TabletEvidence::has_majority);
           });
  }

  // A range that was added and dropped after the copy may have been in any gap between the ranges.
  void RecordGapsAsDropped(proto::TableInfo& info) const {
    const auto record_gap = [&](const std::string& lower, const std::string& upper) {
      proto::TableInfo::DroppedRange& record = *info.add_dropped_ranges();
      record.mutable_range()->set_lower(lower);
      record.mutable_range()->set_upper(upper);
      record.set_timestamp(timestamp_);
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

  // The tablets store only the bucket counts of their own ranges, which may differ from the
  // default.
  absl::Status CheckDefaultBucketCount(const RangeMap& ranges, bool is_default_lost,
                                       proto::TableInfo& info) {
    const auto newest = std::ranges::max_element(
        ranges, {}, [](const auto& range) { return range.second.front()->id; });
    if (newest == ranges.end() || newest->second.front()->is_listed) return absl::OkStatus();
    const uint32_t bucket_count = newest->second.front()->bucket_count;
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
  void ReserveTabletIds() {
    proto::CatalogSnapshot& snapshot = result_.snapshot;
    std::set<uint64_t> bounds(snapshot.unknown_tablet_id_bounds().begin(),
                              snapshot.unknown_tablet_id_bounds().end());
    const auto invert_range = [&](uint64_t begin_id, uint64_t end_id) {
      for (const uint64_t bound : {begin_id, end_id}) {
        if (bounds.erase(bound) == 0) bounds.insert(bound);
      }
    };
    std::set<TabletId> decided_ids;
    tablets_.VisitAll([&](TabletId id, const Tablet& /*tablet*/) { decided_ids.insert(id); });
    uint64_t max_id = snapshot.next_tablet_id();
    size_t orphan_count = 0;
    size_t nonempty_orphan_count = 0;
    for (const auto& [table_id, state] : inventory_.tables) {
      for (const auto& [id, tablet] : state.tablets) {
        max_id = std::max(max_id, id.value());
        if (IsDroppedInCopy(id)) continue;
        if (tablet.description.is_sealed()) decided_ids.insert(id);
        if (decided_ids.contains(id)) continue;
        ++orphan_count;
        if (tablet.description.has_rows()) ++nonempty_orphan_count;
      }
    }
    snapshot.set_next_tablet_id(ComputeUnusedNumber(max_id));
    invert_range(first_uncertain_tablet_id_, snapshot.next_tablet_id());
    copy_.tablets().VisitAll([&](TabletId id, const Tablet& /*tablet*/) {
      if (id.value() < first_uncertain_tablet_id_) invert_range(id.value(), id.value() + 1);
    });
    for (const TabletId id : decided_ids) invert_range(id.value(), id.value() + 1);
    snapshot.mutable_unknown_tablet_id_bounds()->Assign(bounds.begin(), bounds.end());
    if (orphan_count == 0) return;
    result_.findings.push_back(absl::StrFormat(
        "%d tablets, %d of them with rows, were dropped or form no complete range; they belong to "
        "no table, stop serving, and stay on their servers",
        orphan_count, nonempty_orphan_count));
  }

  void ReportOmittedAbsentTablets() {
    const auto omitted_count =
        std::ranges::count_if(inventory_.absent_replicas, [&](const auto& entry) {
          return tablets_.Find(entry.first) == nullptr && !IsDroppedInCopy(entry.first);
        });
    if (omitted_count == 0) return;
    result_.findings.push_back(absl::StrFormat(
        "%d tablets with replicas in damaged logs belong to no table; unless they were dropped, "
        "restart their servers once their disks give no read errors, and repeat the recovery",
        omitted_count));
  }

  // Schema versions and column IDs have 32 bits, so they continue from the time in seconds. The
  // reservation is ahead of the time only if a known number is, because a later recovery from an
  // older copy would reserve a lower one. Then a lost alteration has added at most kMaxColumnCount
  // to the known numbers, and the copy's age separates the recoveries from one copy.
  absl::Status ReserveSchemaNumbers() {
    // Prevents an overflow: a copy without a timestamp has the age of the epoch.
    constexpr uint64_t kCopyAgeModulus = 1'000'000;
    uint64_t max_known_number = copy_.GetFirstUnusedSchemaNumber();
    for (const proto::CatalogSnapshot::Table& table : result_.snapshot.tables()) {
      NYALA_ASSIGN_OR_RETURN(const auto schema, schema::Schema::Decode(table.info().schema()));
      max_known_number =
          std::max<uint64_t>({max_known_number, schema->version(), schema->next_column_id()});
    }
    const uint64_t seconds = first_unused_number_ / 1'000'000;
    const uint64_t copy_age =
        (seconds - std::min<uint64_t>(seconds, copy_timestamp_ / 1'000'000'000)) % kCopyAgeModulus;
    result_.snapshot.set_first_unused_schema_number(static_cast<uint32_t>(
        max_known_number < seconds ? seconds
                                   : max_known_number + schema::kMaxColumnCount + copy_age));
    return absl::OkStatus();
  }

  // Ends the modes, and adds the members that joined after the copy, so that they can be named.
  void UpdateServers() {
    for (proto::ServerRecord& record : *result_.snapshot.mutable_servers()) {
      if (record.mode() == proto::SERVER_MODE_NORMAL) continue;
      result_.findings.push_back(absl::StrFormat(
          "tablet server %s is %s in the copy, and returns to normal mode", record.address(),
          record.mode() == proto::SERVER_MODE_DRAINING ? "draining" : "in maintenance"));
      record.set_mode(proto::SERVER_MODE_NORMAL);
    }
    for (const auto& [server_id, address] : inventory_.member_addresses) {
      if (copy_.servers().contains(server_id) || copy_.lost_server_ids().contains(server_id)) {
        continue;
      }
      proto::ServerRecord& record = *result_.snapshot.add_servers();
      record.set_server_id(server_id.value());
      record.set_address(address);
      record.set_has_moved(true);  // Unknown. Every server then learns its address.
    }
  }

  const Catalog& copy_;
  const Timestamp copy_timestamp_;
  const TabletInventory& inventory_;
  const Timestamp timestamp_;
  const uint64_t first_unused_number_;
  uint64_t first_uncertain_tablet_id_ = 0;
  TabletMap<Tablet> tablets_;
  ReconciledCatalog result_;
};

}  // namespace

absl::Status TabletInventory::AddResponse(const proto::DescribeTabletsResponse& response) {
  const ServerId server_id(response.server_id());
  if (!server_ids.insert(server_id).second) return absl::OkStatus();  // It has two addresses.
  feature_level = std::max(feature_level, response.feature_level());
  unknown_tablet_id_bounds.emplace(response.unknown_tablet_id_bounds().begin(),
                                   response.unknown_tablet_id_bounds().end());
  for (const uint64_t tablet_id : response.absent_tablet_ids()) {
    absent_replicas[TabletId(tablet_id)].push_back(server_id);
  }
  for (const proto::ServerAddress& member : response.members()) {
    member_addresses.try_emplace(ServerId(member.server_id()), member.address());
  }
  std::map<std::pair<uint64_t, schema::SchemaVersion>, schema::SchemaRef> schemas;  // By table ID.
  for (const auto& table : response.tables()) {
    NYALA_ASSIGN_OR_RETURN(schema::SchemaRef schema, schema::Schema::Decode(table.schema()));
    schemas[{table.table_id(), schema->version()}] = schema;
    TableState& state = tables[TableId(table.table_id())];
    state.history_retentions_ms.try_emplace(schema->version(), table.history_retention_ms());
    if (state.schema == nullptr || schema->version() < state.min_schema_version) {
      state.min_schema_version = schema->version();
    }
    if (state.schema != nullptr && state.schema->version() >= schema->version()) continue;
    state.description = table;
    state.schema = std::move(schema);
  }
  for (const auto& tablet : response.tablets()) {
    const auto table = tables.find(TableId(tablet.table_id()));
    if (table == tables.end() || tablet.partition_start().size() < schema::kBucketBytes ||
        tablet.configuration().members().empty()) {
      return absl::UnavailableError(
          absl::StrCat("the description of tablet ", tablet.tablet_id(), " is incomplete"));
    }
    TabletState& state =
        table->second.tablets.insert({TabletId(tablet.tablet_id()), {tablet}}).first->second;
    state.server_ids.push_back(server_id);
    if (state.schema == nullptr || tablet.schema_version() > state.schema->version()) {
      state.schema = schemas[{tablet.table_id(), tablet.schema_version()}];
    }
    proto::DescribeTabletsResponse::Tablet& merged = state.description;
    merged.set_is_sealed(merged.is_sealed() || tablet.is_sealed());
    merged.set_max_dropped_tablet_id(
        std::max(merged.max_dropped_tablet_id(), tablet.max_dropped_tablet_id()));
    merged.set_has_rows(merged.has_rows() || tablet.has_rows());
    if (tablet.configuration().index() > merged.configuration().index()) {
      *merged.mutable_configuration() = tablet.configuration();
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<ReconciledCatalog> ReconcileCatalog(const Catalog& copy, Timestamp copy_timestamp,
                                                   const TabletInventory& inventory,
                                                   Timestamp timestamp,
                                                   uint64_t first_unused_number) {
  return Reconciler(copy, copy_timestamp, inventory, timestamp, first_unused_number).Reconcile();
}

}  // namespace nyala::master
