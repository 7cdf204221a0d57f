#include "master/ddl/table_limits.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_format.h"
#include "base/check.h"
#include "schema/encoded_schema.h"

namespace nyala::master {
namespace {

// Of an empty replica, including its reports. See journal/decisions/ddl-limits.md.
constexpr uint64_t kReplicaMemoryBytes = 4 * kKiB;
// Of a decoded column, apart from the contents of its name and its default.
constexpr uint64_t kColumnMemoryBytes = 176;
// Replicas may take this fraction of a server's memory limit.
constexpr uint64_t kReplicaMemoryDivisor = 2;

constexpr uint64_t kWindowReplicasPerServer = 1024;
constexpr uint64_t kWindowBytesPerServer = 4 * kMiB;
// Of the schemas in the requests that the master holds for one batch.
constexpr uint64_t kMaxBufferedSchemaBytes = 32 * kMiB;

uint64_t CountRangeBoundBytes(const proto::TableInfo& info) {
  uint64_t byte_count = 0;
  for (const proto::KeyRange& range : info.ranges()) {
    byte_count += range.lower().size() + range.upper().size();
  }
  return byte_count;
}

// Each replica holds its bounds, and each server a few forms of the schema for each bucket count.
uint64_t EstimateMemoryBytes(const ClusterView& view, const proto::TableInfo& info) {
  uint64_t replica_count = 0;
  uint64_t bound_bytes = 0;
  absl::flat_hash_map<uint32_t, uint64_t> replica_counts_by_bucket_count;
  for (const proto::KeyRange& range : info.ranges()) {
    const uint64_t range_replica_count = uint64_t{range.bucket_count()} * info.replication_factor();
    replica_count += range_replica_count;
    replica_counts_by_bucket_count[range.bucket_count()] += range_replica_count;
    bound_bytes += range_replica_count * (range.lower().size() + range.upper().size());
  }
  uint64_t schema_count = 0;
  for (const auto& [bucket_count, count] : replica_counts_by_bucket_count) {
    schema_count += std::min<uint64_t>(count, view.servers().size());
  }
  const uint64_t schema_bytes =
      4 * info.schema().size() + kColumnMemoryBytes * schema::CountEncodedColumns(info.schema());
  return replica_count * kReplicaMemoryBytes + 2 * bound_bytes + schema_count * schema_bytes;
}

// Each split adds one tablet, and makes its key a bound of two.
uint64_t EstimateSplitMemoryBytes(const Table& table, uint64_t split_count, uint64_t key_bytes) {
  return (split_count * kReplicaMemoryBytes + 4 * key_bytes) * table.info.replication_factor();
}

// The memory that is left for replicas, if the table `excluded_id` had no roots. It is the maximum
// while a server's limit is unknown.
absl::StatusOr<uint64_t> ComputeAvailableMemory(const Catalog& catalog, const ClusterView& view,
                                                TableId excluded_id) {
  uint64_t available_bytes = 0;
  for (const auto& [server_id, server] : view.servers()) {
    if (server.state == ServerState::kDead || server.state == ServerState::kLost) continue;
    if (server.state == ServerState::kUnknown ||
        (server.IsLive() && server.memory_limit_bytes == 0)) {
      return UINT64_MAX;
    }
    available_bytes += server.memory_limit_bytes / kReplicaMemoryDivisor;
  }
  if (available_bytes == 0) return absl::UnavailableError("no tablet server has reported");
  uint64_t used_bytes = 0;
  for (const auto& [table_id, table] : catalog.tables()) {
    if (table_id != excluded_id) used_bytes += EstimateMemoryBytes(view, table.GetLatestInfo());
    used_bytes += EstimateSplitMemoryBytes(table, table.tablet_ids.size() - table.root_ids.size(),
                                           table.children.key_bytes());
  }
  return available_bytes - std::min(available_bytes, used_bytes);
}

absl::Status CheckMemory(const Catalog& catalog, const ClusterView& view,
                         const proto::TableInfo& target) {
  NYALA_ASSIGN_OR_RETURN(const uint64_t available_bytes,
                         ComputeAvailableMemory(catalog, view, TableId(target.table_id())));
  const uint64_t needed_bytes = EstimateMemoryBytes(view, target);
  if (needed_bytes <= available_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "the %d tablets of table '%s' need %d MiB of memory on the tablet servers, which have %d MiB "
      "left for replicas; use fewer hash buckets, ranges or columns, add tablet servers, or raise "
      "--memory-limit",
      TabletLayout(target).tablet_count(), target.name(), needed_bytes / kMiB + 1,
      available_bytes / kMiB));
}

// In the catalog's snapshot.
uint64_t CountLineageBytes(uint64_t child_count, uint64_t key_bytes) {
  constexpr uint64_t kMaxLineageOverheadBytes = 32;
  return child_count * kMaxLineageOverheadBytes + 2 * key_bytes;
}

absl::Status CheckCatalogSize(const Catalog& catalog, const proto::TableInfo& target,
                              uint64_t added_bytes) {
  uint64_t byte_count = added_bytes;
  for (const auto& [table_id, table] : catalog.tables()) {
    byte_count += table.info.ByteSizeLong() +
                  CountLineageBytes(table.children.lineages().size(), table.children.key_bytes());
    if (table.operation) byte_count += table.operation->target().ByteSizeLong();
  }
  if (byte_count <= kMaxCatalogBytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "with table '%s', the column names, defaults and range bounds of all tables would take %d "
      "bytes, but the limit is %d; drop tables, or use shorter defaults or bounds",
      target.name(), byte_count, kMaxCatalogBytes));
}

}  // namespace

absl::Status CheckTableSize(const Catalog& catalog, const ClusterView& view,
                            const proto::TableInfo& target) {
  const Table* table = catalog.FindVisibleTable(TableId(target.table_id()));
  const proto::TableInfo& current =
      table != nullptr ? table->info : proto::TableInfo::default_instance();
  // The margin lets an alteration that adds nothing lengthen the encoded version number.
  const bool has_larger_schema = target.schema().size() > current.schema().size() + 1;
  if (has_larger_schema && target.schema().size() > kMaxSchemaBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the column names and defaults of table '%s' take %d bytes, but the limit "
                        "is %d; use shorter defaults",
                        target.name(), target.schema().size(), kMaxSchemaBytes));
  }
  const uint64_t bound_bytes = CountRangeBoundBytes(target);
  const bool has_larger_ranges =
      bound_bytes > CountRangeBoundBytes(current) ||
      TabletLayout(target).tablet_count() > TabletLayout(current).tablet_count();
  if (has_larger_ranges && bound_bytes > kMaxRangeBoundBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the range bounds of table '%s' take %d bytes, but the limit is %d; use "
                        "fewer ranges or shorter bounds",
                        target.name(), bound_bytes, kMaxRangeBoundBytes));
  }
  if (!has_larger_schema && !has_larger_ranges) return absl::OkStatus();
  NYALA_RETURN_IF_ERROR(CheckCatalogSize(catalog, target, target.ByteSizeLong()));
  return CheckMemory(catalog, view, target);
}

absl::Status CheckSplitSize(const Catalog& catalog, const ClusterView& view, const Table& table,
                            uint64_t split_count, uint64_t key_bytes) {
  for (const auto& [parent_id, record] : catalog.reserved_splits()) {
    if (record.table_id.value() != table.info.table_id()) continue;
    ++split_count;
    key_bytes += record.split.split_key().size();
  }
  if (const uint64_t total_bytes = table.children.key_bytes() + key_bytes;
      total_bytes > kMaxSplitKeyBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the split keys of table '%s' would take %d bytes, but the limit is %d; use fewer or "
        "shorter keys",
        table.info.name(), total_bytes, kMaxSplitKeyBytes));
  }
  NYALA_RETURN_IF_ERROR(
      CheckCatalogSize(catalog, table.info, CountLineageBytes(split_count, key_bytes)));
  NYALA_ASSIGN_OR_RETURN(const uint64_t available_bytes, ComputeAvailableMemory(catalog, view, {}));
  const uint64_t needed_bytes = EstimateSplitMemoryBytes(table, split_count, key_bytes);
  if (needed_bytes <= available_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(absl::StrFormat(
      "%d splits of table '%s' need %d MiB of memory on the tablet servers, which have %d MiB left "
      "for replicas; split at fewer keys, add tablet servers, or raise --memory-limit",
      split_count, table.info.name(), needed_bytes / kMiB + 1, available_bytes / kMiB));
}

size_t ComputeTabletWindow(const ClusterView& view, const proto::TableInfo& info,
                           uint64_t added_replica_bytes) {
  const uint64_t replica_bytes =
      1 + added_replica_bytes + CountRangeBoundBytes(info) / std::max(info.ranges_size(), 1);
  const uint64_t replica_count =
      std::min(kWindowReplicasPerServer, kWindowBytesPerServer / replica_bytes);
  const uint64_t max_request_count = kMaxBufferedSchemaBytes / (1 + info.schema().size());
  const uint64_t server_count = view.servers().size();
  const uint64_t total_count =
      server_count <= max_request_count ? replica_count * server_count : max_request_count;
  return std::max<size_t>(2, total_count / std::max(info.replication_factor(), 1U));
}

}  // namespace nyala::master
