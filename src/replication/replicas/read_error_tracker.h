// Distinguishes the persistent read errors of a replica's extents from transient ones.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "runtime/runtime.h"
#include "storage/extent_store.h"

namespace nyala::replication {

struct ExtentRange {
  storage::ExtentRef extent;
  uint64_t offset = 0;  // Within `extent`.
  uint64_t size = 0;
};

// Disjoint ranges, by their file ID and their offset within that file.
using ExtentRangeMap = std::map<std::pair<uint64_t, uint64_t>, ExtentRange>;

// The read of a bad sector can stall its disk for seconds, so time bounds the retries too.
inline constexpr Duration kBlockRetryTimeout = 1s;

// Extent::Read(), except that zeros replace the unreadable blocks in `damaged_ranges`, which may be
// null. Unless it is, other failing blocks are retried until `retry_timeout` after the call began.
absl::Status ReadDamagedExtent(const storage::Extent& extent, uint64_t offset,
                               std::span<char> target, CacheMode mode,
                               const ExtentRangeMap* damaged_ranges, const Clock& clock,
                               Duration retry_timeout = kBlockRetryTimeout);

// One scan finds all unreadable blocks, so that any number of them share one timeout. They are then
// read repeatedly, and a block is forgotten at its first successful read.
class ReadErrorTracker {
 public:
  explicit ReadErrorTracker(const Runtime& runtime) : runtime_(runtime) {}

  // Does nothing until the timeout of the previous scan has ended.
  void ScanExtents(const std::vector<storage::ExtentRef>& extents);

  // The blocks of which every read has failed for at least kReadErrorTimeout. Never null.
  std::shared_ptr<const ExtentRangeMap> GetDamagedRanges() const;

 private:
  struct Scan;

  void ReadNextRange(const std::shared_ptr<Scan>& scan);
  void FinishPass(const std::shared_ptr<Scan>& scan);

  const Runtime& runtime_;
  // The only owners, so that releasing a scan cancels its callbacks.
  std::shared_ptr<Scan> pending_scan_;
  std::shared_ptr<Scan> confirmed_scan_;
};

}  // namespace nyala::replication
