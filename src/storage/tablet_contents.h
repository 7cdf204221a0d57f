// What a TabletView reads.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "schema/schema.h"
#include "storage/memtable/memtable.h"
#include "storage/segment/segment.h"
#include "storage/segment/segment_reader.h"
#include "storage/storage_options.h"

namespace nyala::storage {

// The part of the engine that worker threads use. Views and jobs share ownership, because the
// executor may destroy them after the engine.
struct SharedResources {
  explicit SharedResources(const StorageOptions& storage_options)
      : options(storage_options), caches(storage_options.cache_bytes) {}

  const StorageOptions options;
  SegmentCaches caches;
  std::atomic<uint64_t> frozen_memtable_bytes = 0;
  std::function<void()> on_memory_released = [] {};
  std::function<void(uint64_t store_id, const absl::Status& cause)> report_corruption;
};

// The first `version_count` versions of a memtable.
struct MemtablePrefix {
  Memtable::LockedScanIndex LockScanIndex() const { return memtable->LockScanIndex(version_count); }

  std::shared_ptr<const Memtable> memtable;
  uint32_t version_count = 0;
  uint64_t memory_bytes = 0;
  Timestamp last_timestamp = 0;
};

struct TabletContents {
  std::shared_ptr<SharedResources> resources;
  uint64_t store_id = 0;
  schema::SchemaRef schema;
  std::shared_ptr<const SegmentSet> segments;
  std::vector<MemtablePrefix> memtables;  // Oldest first, and newer than all segments.
  Timestamp last_timestamp = 0;           // Every later version has a higher timestamp.
};

// The contents of a view that a ViewRefresher may replace. Thread-safe.
class ReplaceableContents {
 public:
  explicit ReplaceableContents(std::shared_ptr<const TabletContents> contents)
      : schema_(contents->schema), contents_(std::move(contents)) {}

  const schema::SchemaRef& schema() const { return schema_; }

  std::shared_ptr<const TabletContents> GetContents() const {
    const std::lock_guard lock(mutex_);
    return contents_;
  }

  // `contents` has the same schema.
  void ReplaceContents(std::shared_ptr<const TabletContents> contents) {
    const std::lock_guard lock(mutex_);
    contents_.swap(contents);
  }

 private:
  const schema::SchemaRef schema_;
  mutable std::mutex mutex_;
  std::shared_ptr<const TabletContents> contents_;
};

}  // namespace nyala::storage
