// Keeps tables, and the work of their DDL operations, within what the tablet servers can hold.
#pragma once

#include "absl/status/status.h"
#include "master/view/cluster_view.h"

namespace nyala::master {

inline constexpr uint64_t kMaxSchemaBytes = 4 * kMiB;
inline constexpr uint64_t kMaxRangeBoundBytes = 8 * kMiB;  // Of all ranges of a table together.
inline constexpr uint64_t kMaxSplitKeyBytes = 8 * kMiB;    // Likewise, of its splits.
// Of the descriptions of all tables together. The catalog's snapshot, which also has the tablets
// and the records of requests, must fit in one frame of 256 MiB.
inline constexpr uint64_t kMaxCatalogBytes = 160 * kMiB;

// Refuses a table, or the growth of one, that exceeds the limits above, or whose replicas do not
// fit in the memory of the live servers.
absl::Status CheckTableSize(const Catalog& catalog, const ClusterView& view,
                            const proto::TableInfo& target);

// The same for `split_count` more splits of `table`, whose keys take `key_bytes`.
absl::Status CheckSplitSize(const Catalog& catalog, const ClusterView& view, const Table& table,
                            uint64_t split_count, uint64_t key_bytes);

// The number of tablets of `info` that one operation may have in progress. It bounds the time and
// the bytes that the operation takes from each server's loop and log at once.
size_t ComputeTabletWindow(const ClusterView& view, const proto::TableInfo& info,
                           uint64_t added_replica_bytes = 0);

}  // namespace nyala::master
