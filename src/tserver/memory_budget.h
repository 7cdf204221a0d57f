// Divides TabletServerOptions::memory_limit_bytes.
#pragma once

#include <algorithm>
#include <cstdint>

#include "schema/schema.h"
#include "tserver/tablet_server_options.h"

namespace nyala::tserver {

// The rest is for what no budget covers: the program, replicas, connections, the buffers of running
// compactions and scans, and the allocator's free memory. See journal/decisions/memory-limit.md.
inline uint64_t GetDivisibleBytes(const TabletServerOptions& options) {
  const uint64_t limit = options.memory_limit_bytes;
  return limit - std::min(limit / 2, 64 * kMiB);
}

// For the writes in flight, whose rows are held twice (in the request and in the log entry), and
// again for those that wait for admission.
inline uint64_t GetWriteBudgetBytes(const TabletServerOptions& options) {
  return GetDivisibleBytes(options) / 20;
}

inline int64_t GetRetryRecordBudgetBytes(const TabletServerOptions& options) {
  return static_cast<int64_t>(GetDivisibleBytes(options) / 20);
}

// Lowers each limit in `options` to its share of the memory.
inline void FitToMemoryLimit(TabletServerOptions& options) {
  constexpr uint64_t kBytesPerRetainedEntry = 64;
  const uint64_t memory = GetDivisibleBytes(options);
  const auto lower_to = [](uint64_t& limit, uint64_t share) { limit = std::min(limit, share); };

  storage::StorageOptions& storage = options.storage;
  lower_to(storage.memtable_budget_bytes, memory / 100 * 30);
  lower_to(storage.max_memtable_bytes, storage.memtable_budget_bytes / 2);
  lower_to(storage.cache_bytes, memory / 5);
  // A merge holds a decoded block of each of at most 32 inputs: a sixth of `memory`.
  lower_to(storage.segment.block_bytes, std::max(memory / 192, 16 * kKiB));
  // It also holds a stripe of each: an eighth. A cold scan needs two disk reads for each stripe.
  lower_to(storage.segment.stripe_bytes, memory / 256);
  lower_to(storage.max_scan_page_excess_bytes, memory / 16);
  storage.max_concurrent_compactions =
      std::min<uint64_t>(storage.max_concurrent_compactions, 1 + memory / (512 * kMiB));
  lower_to(options.max_merged_bytes, GetWriteBudgetBytes(options) / 4);
  // The request, the entry, the log's buffer, the memtable and the flush each hold a row.
  if (memory / 6 < schema::kMaxRowValueBytes)
    lower_to(options.max_row_bytes, std::max(memory / 6, 5 * kMiB));
  lower_to(options.max_get_response_bytes, memory / 32);
  lower_to(options.max_scan_response_bytes, memory / 32);

  // One budget of writes in flight, and one that is ready for admission.
  lower_to(options.rpc_server.large_request_budget_bytes, 2 * GetWriteBudgetBytes(options));
  // Reaching this closes connections. One request or response of any valid size must still pass.
  lower_to(options.rpc_server.max_buffered_bytes, std::max(memory / 2, 16 * kMiB));
  options.rpc_server.max_excess_buffered_bytes = rpc::kMaxFrameBytes;

  replication::HostOptions& host = options.host;
  lower_to(host.max_retained_entry_count, memory / 10 / kBytesPerRetainedEntry);
  // A start has no cache and no requests, but fills the memtables while it frees the entries.
  lower_to(host.max_replay_bytes, memory / 2);
  lower_to(host.peer_window_bytes, memory / 64);
  lower_to(host.copy_chunk_bytes, std::max(memory / 512, 1 * kKiB));
  // The log is on disk, but a server with little memory shares its disk with many others. With
  // smaller files, a release would free more of them than the log keeps as spares.
  lower_to(host.log_file_bytes, std::max(memory / 8, 64 * kKiB));
  // A short log would turn a brief lag of a follower into copies.
  lower_to(host.max_log_bytes, 2 * std::max(memory, kGiB));
}

}  // namespace nyala::tserver
