#include "master/recovery/catalog_reconciliation.h"

#include <algorithm>
#include <set>

#include "absl/strings/str_format.h"
#include "base/check.h"
#include "schema/partition_schema.h"

namespace nyala::master {
namespace {

// Above the number of IDs and table versions that the lost catalog may have used without a trace.
constexpr uint64_t kIdGap = uint64_t{1} << 24;

using TableState = TabletInventory::TableState;
using RangeBounds = std::pair<std::string, std::string>;  // An empty upper bound is unbounded.
using RangeMap = std::map<RangeBounds, std::vector<TabletId>>;  // One tablet per bucket.

bool OverlapsAnyRange(const RangeMap& ranges, const RangeBounds& bounds) {
  const auto reaches = [](const RangeBounds& left, const RangeBounds& right) {
    return left.second.empty() || left.second > right.first;
  };
  const auto next = ranges.lower_bound(bounds);
  return (next != ranges.end() && reaches(bounds, next->first)) ||
         (next != ranges.begin() && reaches(std::prev(next)->first, bounds));
}

class Reconciler {
 public:
  Reconciler(const Catalog& copy, const TabletInventory& inventory, Timestamp timestamp)
      : copy_(copy), inventory_(inventory), timestamp_(timestamp) {}

  absl::StatusOr<ReconciledCatalog> Reconcile() {
    proto::CatalogSnapshot& snapshot = result_.snapshot;
    NYALA_CHECK(snapshot.ParseFromString(copy_.EncodeSnapshot()));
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
    snapshot.set_next_table_id(snapshot.next_table_id() + kIdGap);
    snapshot.set_tablets(EncodeTablets(TabletMap<Tablet>::Snapshot(tablets_)));
    ReserveTabletIds();
    return std::move(result_);
  }

 private:
  bool IsDropped(TabletId tablet_id, const TableState& state) const {
    if (const auto reported = state.tablets.find(tablet_id); reported != state.tablets.end()) {
      return reported->second.is_sealed();
    }
    const auto& members = copy_.tablets().Find(tablet_id)->configuration.members;
    const size_t answer_count = std::ranges::count_if(members, [&](const Member& member) {
      return inventory_.server_ids.contains(member.id.server_id);
    });
    return answer_count >= GetMajority(members.size());
  }

  RangeMap ListSurvivingRanges(const Table& table, const TableState& state) const {
    RangeMap ranges;
    auto first = table.tablet_ids.begin();
    for (const proto::KeyRange& range : table.info.ranges()) {
      const auto last = first + range.bucket_count();
      if (std::none_of(first, last, [&](TabletId id) { return IsDropped(id, state); })) {
        ranges[{range.lower(), range.upper()}].assign(first, last);
      }
      first = last;
    }
    return ranges;
  }

  // Adds each range whose tablets all exist, and are unknown to `table`.
  static void AddNewRanges(const Table& table, const TableState& state, RangeMap& ranges) {
    const std::set<TabletId> known_ids(table.tablet_ids.begin(), table.tablet_ids.end());
    RangeMap candidates;
    // A tablet with a higher ID has replaced one whose creation was abandoned.
    for (const auto& [tablet_id, tablet] : state.tablets) {
      const uint32_t bucket = schema::PartitionSchema::GetBucket(tablet.partition_start());
      if (known_ids.contains(tablet_id) || bucket >= tablet.bucket_count()) continue;
      const schema::KeyRange range =
          schema::PartitionSchema::GetRange(tablet.partition_start(), tablet.partition_end());
      std::vector<TabletId>& tablet_ids = candidates[{range.lower, range.upper}];
      if (tablet_ids.size() != tablet.bucket_count()) tablet_ids.assign(tablet.bucket_count(), {});
      tablet_ids[bucket] = tablet.is_sealed() ? TabletId() : tablet_id;
    }
    for (auto& [bounds, tablet_ids] : candidates) {
      if (std::ranges::count(tablet_ids, TabletId()) == 0 && !OverlapsAnyRange(ranges, bounds)) {
        ranges[bounds] = std::move(tablet_ids);
      }
    }
  }

  absl::Status AddTable(TableId table_id, const Table& table, TableState state) {
    std::erase_if(state.tablets,
                  [&](const auto& entry) { return copy_.IsTabletDropped(entry.first); });
    const bool is_new = table.info.version() == 0;
    proto::CatalogSnapshot::Table output;
    proto::TableInfo& info = *output.mutable_info() =
        is_new && table.operation ? table.operation->target() : table.info;
    info.set_table_id(table_id.value());
    if (info.name().empty()) info.set_name(ChooseName(table_id));
    output.set_bucket_count(table.initial_bucket_count);
    NYALA_ASSIGN_OR_RETURN(const bool has_new_schema, AdoptSchema(state, output));

    RangeMap ranges = ListSurvivingRanges(table, state);
    const size_t kept_count = ranges.size();
    const size_t dropped_count = table.info.ranges_size() - kept_count;
    AddNewRanges(table, state, ranges);
    const auto add_finding = [&](std::string_view text) {
      result_.findings.push_back(absl::StrFormat("table '%s' %s", info.name(), text));
    };
    if (ranges.empty() && (dropped_count > 0 || !table.IsVisible())) {
      if (table.IsVisible()) add_finding("was dropped");
      return absl::OkStatus();
    }
    const bool has_new_ranges = dropped_count > 0 || ranges.size() > kept_count;
    if (table.operation) add_finding("had a DDL operation in progress; check it, and repeat it");
    if (is_new && !table.operation) add_finding("was created, and its name is lost; rename it");
    if (!is_new && has_new_schema) add_finding("has altered columns");
    if (!is_new && has_new_ranges) {
      add_finding(absl::StrFormat("has %d added and %d dropped ranges", ranges.size() - kept_count,
                                  dropped_count));
    }

    // Version 1 has its creation time only in the timestamp that is replaced here.
    if (info.version() == 1) info.set_min_scan_timestamp(info.timestamp());
    info.set_version(info.version() + kIdGap);
    info.set_timestamp(timestamp_);
    // The times of these changes are unknown, so an earlier snapshot could give other rows now.
    if (has_new_schema || has_new_ranges) info.set_min_scan_timestamp(timestamp_);
    AddRanges(ranges, state, output);
    if (has_new_schema || table.operation) SendSchemaAgain(output);
    *result_.snapshot.add_tables() = std::move(output);
    return absl::OkStatus();
  }

  std::string ChooseName(TableId table_id) const {
    std::string name = absl::StrCat("recovered_", table_id.value());
    while (copy_.FindVisibleTable(name) != nullptr || copy_.IsNameLocked(name)) name += '_';
    return name;
  }

  // Returns whether the replicas have a newer schema than `output`.
  static absl::StatusOr<bool> AdoptSchema(const TableState& state,
                                          proto::CatalogSnapshot::Table& output) {
    proto::TableInfo& info = *output.mutable_info();
    if (state.schema == nullptr) return false;
    if (info.schema().empty()) {
      NYALA_RETURN_IF_ERROR(
          schema::PartitionSchema::Decode(*state.schema, state.description.partition_schema())
              .status());
      info.set_partition_schema(state.description.partition_schema());
    } else {
      NYALA_ASSIGN_OR_RETURN(const auto known_schema, schema::Schema::Decode(info.schema()));
      if (state.schema->version() <= known_schema->version()) return false;
    }
    info.set_schema(state.description.schema());
    info.set_history_retention_ms(state.description.history_retention_ms());
    return true;
  }

  void AddRanges(const RangeMap& ranges, const TableState& state,
                 proto::CatalogSnapshot::Table& output) {
    proto::TableInfo& info = *output.mutable_info();
    info.clear_ranges();
    size_t max_member_count = 0;
    for (const auto& [bounds, tablet_ids] : ranges) {
      proto::KeyRange& range = *info.add_ranges();
      range.set_lower(bounds.first);
      range.set_upper(bounds.second);
      range.set_bucket_count(static_cast<uint32_t>(tablet_ids.size()));
      for (const TabletId tablet_id : tablet_ids) {
        output.add_tablet_ids(tablet_id.value());
        const Tablet* known = copy_.tablets().Find(tablet_id);
        Tablet& tablet = tablets_.FindOrInsert(tablet_id);
        tablet = known != nullptr ? *known : Tablet{TableId(info.table_id())};
        const auto reported = state.tablets.find(tablet_id);
        if (reported != state.tablets.end() &&
            reported->second.configuration().index() >= tablet.configuration.index) {
          tablet.configuration = replication::FromProto(reported->second.configuration())
                                     .value_or(tablet.configuration);
        }
        max_member_count =
            std::max(max_member_count, ListFinalServers(tablet.configuration).size());
      }
    }
    // A replication factor is odd, and a tablet may be short of a member.
    if (info.replication_factor() == 0) info.set_replication_factor(max_member_count | 1);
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
    for (const auto& [table_id, state] : inventory_.tables) {
      for (const auto& [id, tablet] : state.tablets) {
        max_id = std::max(max_id, id.value());
        if (copy_.IsTabletDropped(id)) continue;
        if (tablet.is_sealed()) decided_ids.insert(id);
        if (!decided_ids.contains(id)) ++orphan_count;
      }
    }
    invert_range(snapshot.next_tablet_id(), max_id + kIdGap);
    copy_.tablets().VisitAll(
        [&](TabletId id, const Tablet& /*tablet*/) { invert_range(id.value(), id.value() + 1); });
    for (const TabletId id : decided_ids) invert_range(id.value(), id.value() + 1);
    snapshot.mutable_unknown_tablet_id_bounds()->Assign(bounds.begin(), bounds.end());
    snapshot.set_next_tablet_id(max_id + kIdGap);
    if (orphan_count == 0) return;
    result_.findings.push_back(absl::StrFormat(
        "%d tablets form no complete range; they belong to no table, and stay on their servers",
        orphan_count));
  }

  const Catalog& copy_;
  const TabletInventory& inventory_;
  const Timestamp timestamp_;
  TabletMap<Tablet> tablets_;
  ReconciledCatalog result_;
};

}  // namespace

absl::Status TabletInventory::AddResponse(const proto::DescribeTabletsResponse& response) {
  server_ids.emplace(response.server_id());
  for (const auto& table : response.tables()) {
    NYALA_ASSIGN_OR_RETURN(schema::SchemaRef schema, schema::Schema::Decode(table.schema()));
    TableState& state = tables[TableId(table.table_id())];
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
    auto& merged =
        table->second.tablets.try_emplace(TabletId(tablet.tablet_id()), tablet).first->second;
    merged.set_is_sealed(merged.is_sealed() || tablet.is_sealed());
    if (tablet.configuration().index() > merged.configuration().index()) {
      *merged.mutable_configuration() = tablet.configuration();
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<ReconciledCatalog> ReconcileCatalog(const Catalog& copy,
                                                   const TabletInventory& inventory,
                                                   Timestamp timestamp) {
  return Reconciler(copy, inventory, timestamp).Reconcile();
}

}  // namespace nyala::master
