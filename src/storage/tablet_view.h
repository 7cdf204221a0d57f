// Reads of one tablet on worker threads.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/ids.h"
#include "schema/column_batch.h"
#include "schema/scan_spec.h"
#include "schema/schema.h"

namespace nyala::storage {

struct CompiledScan;
class ReplaceableContents;
class RowSink;
struct TabletContents;

// An empty end key is unbounded.
inline std::string_view GetLowerEndKey(std::string_view left, std::string_view right) {
  return left.empty() || (!right.empty() && right < left) ? right : left;
}

struct ScanPageRequest {
  const CompiledScan& scan;
  std::string_view start_key;  // Inclusive. Empty is unbounded.
  uint64_t max_bytes = 0;      // Soft. A page always makes progress.
  bool is_ordered = false;   // Returns rows in key order, and at most twice `max_bytes` or one row.
  std::string_view end_key;  // Exclusive. Empty is unbounded.
  // Unless it is null, it is polled between blocks, and the page ends once it returns true.
  std::function<bool()> should_end_page = nullptr;
};

// Which values a lookup reads. For any other row that exists, it returns an empty string.
struct ValueLimits {
  size_t key_count = std::numeric_limits<size_t>::max();       // Only those of the first keys.
  uint64_t byte_count = std::numeric_limits<uint64_t>::max();  // Until they exceed this together.
  // In a table with a version column, the other cells of a value are then its defaults.
  bool reads_only_version = false;
};

struct RowChecksum {
  uint64_t row_count = 0;
  uint64_t checksum = 0;

  friend bool operator==(const RowChecksum&, const RowChecksum&) = default;
};

// The rows of a tablet at one timestamp. Immutable, thread-safe and cheap to copy. It stays valid
// while the tablet is written, flushed, compacted or destroyed, but not after the StorageEngine is.
//
// The reading methods block. Damaged data gives DataLoss, and the engine then also calls
// TabletStoreListener::ReportCorruption().
class TabletView {
 public:
  TabletView(std::shared_ptr<const TabletContents> contents, Timestamp timestamp)
      : contents_(std::move(contents)), timestamp_(timestamp) {}
  TabletView(std::shared_ptr<const ReplaceableContents> contents, Timestamp timestamp)
      : replaceable_contents_(std::move(contents)), timestamp_(timestamp) {}

  // The tablet's schema when the view was created.
  const schema::SchemaRef& schema() const;

  // Only for a view from TabletStore::CreateLookupView(). Returns the row value of each key in
  // schema(), or nullopt if the row does not exist.
  absl::StatusOr<std::vector<std::optional<std::string>>> LookUpRows(
      std::span<const std::string> keys, ValueLimits limits = {}) const;

  // Appends all matching rows of [request.start_key, resume key) to `output`, which is empty and
  // has the projected types. Returns the resume key, or nullopt if the scan is complete.
  absl::StatusOr<std::optional<std::string>> ScanPage(const ScanPageRequest& request,
                                                      schema::ColumnBatchBuilder& output) const;

  // Like ScanPage(), but the rows are in no order.
  absl::StatusOr<std::optional<std::string>> ScanIntoSink(const ScanPageRequest& request,
                                                          RowSink& sink) const;

  // Prepares for a scan, with each `depth` below kPrefetchDepthCount in order. A call dereferences
  // only what the previous one loaded, so the cache misses of several tablets overlap.
  static constexpr int kPrefetchDepthCount = 5;
  void PrefetchForScan(int depth) const;

  // Digests all rows as read through `schema`. The result depends only on their cells. Gives
  // Aborted once `should_stop`, which may be null, returns true.
  absl::StatusOr<RowChecksum> ComputeRowChecksum(
      const schema::Schema& schema, const std::function<bool()>& should_stop = nullptr) const;

 private:
  std::shared_ptr<const TabletContents> GetContents() const;

  // One of the two is null.
  std::shared_ptr<const TabletContents> contents_;
  std::shared_ptr<const ReplaceableContents> replaceable_contents_;
  Timestamp timestamp_;
};

}  // namespace nyala::storage
