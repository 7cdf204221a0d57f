#include "replication/replicas/read_error_tracker.h"

#include <algorithm>
#include <optional>

#include "absl/functional/function_ref.h"
#include "runtime/read_retry.h"
#include "runtime/scheduler.h"

namespace nyala::replication {
namespace {

constexpr uint64_t kMaxRangeBytes = 1 * kMiB;  // Bounds the duration of one worker task.
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 10min;
// About the pass count of a scan, so that a block is likely either confirmed as damaged or read.
constexpr int kMaxBlockAttemptCount = 32;

enum class BlockErrorAction : uint8_t { kFail, kRetry, kFillWithZeros };

void AddRange(const ExtentRange& range, ExtentRangeMap& ranges) {
  const storage::ExtentLocation& location = range.extent->location();
  ranges[{location.file_id, location.offset + range.offset}] = range;
}

bool ContainsOffset(const ExtentRangeMap& ranges, const storage::Extent& extent, uint64_t offset) {
  const storage::ExtentLocation& location = extent.location();
  const auto next = ranges.upper_bound({location.file_id, location.offset + offset});
  if (next == ranges.begin()) return false;
  const auto& [key, range] = *std::prev(next);
  return key.first == location.file_id && location.offset + offset < key.second + range.size;
}

// After a read error, reads each block separately. `handle_error` gets the offset and the size of
// a block after each failed read.
absl::Status ReadWithBlockFallback(
    const storage::Extent& extent, uint64_t offset, std::span<char> target, CacheMode mode,
    absl::FunctionRef<BlockErrorAction(uint64_t, uint64_t)> handle_error) {
  absl::Status status = extent.Read(offset, target, mode);
  if (!absl::IsDataLoss(status)) return status;
  int attempt_count = 0;
  while (!target.empty()) {
    const uint64_t block_offset = (extent.location().offset + offset) % kDeviceBlockBytes;
    const std::span block =
        target.first(std::min<uint64_t>(target.size(), kDeviceBlockBytes - block_offset));
    // All callers use one mode here, so that a scan finds every block that fails a copy or a join.
    status = extent.Read(offset, block, storage::GetSinglePassCacheMode(extent));
    if (!status.ok()) {
      if (!absl::IsDataLoss(status)) return status;
      const BlockErrorAction action = handle_error(offset, block.size());
      if (action == BlockErrorAction::kRetry && ++attempt_count < kMaxBlockAttemptCount) continue;
      if (action != BlockErrorAction::kFillWithZeros) return status;
      std::ranges::fill(block, 0);
    }
    attempt_count = 0;
    offset += block.size();
    target = target.subspan(block.size());
  }
  return absl::OkStatus();
}

// Blocks. An error other than DataLoss proves no damage, so it only shortens the result.
std::vector<ExtentRange> FindUnreadableRanges(const ExtentRange& range) {
  std::vector<ExtentRange> unreadable_ranges;
  const auto add_block = [&](uint64_t offset, uint64_t size) {
    if (unreadable_ranges.empty() ||
        unreadable_ranges.back().offset + unreadable_ranges.back().size != offset) {
      unreadable_ranges.push_back({range.extent, offset});
    }
    unreadable_ranges.back().size += size;
    return BlockErrorAction::kFillWithZeros;
  };
  std::vector<char> buffer(range.size);
  ReadWithBlockFallback(*range.extent, range.offset, buffer,
                        storage::GetSinglePassCacheMode(*range.extent), add_block)
      .IgnoreError();
  return unreadable_ranges;
}

}  // namespace

absl::Status ReadDamagedExtent(const storage::Extent& extent, uint64_t offset,
                               std::span<char> target, CacheMode mode,
                               const ExtentRangeMap* damaged_ranges, const Clock& clock,
                               Duration retry_timeout) {
  if (damaged_ranges == nullptr) return extent.Read(offset, target, mode);
  const MonotonicTime deadline = clock.GetMonotonicTime() + retry_timeout;
  const auto handle_error = [&](uint64_t block_offset, uint64_t /*size*/) {
    if (ContainsOffset(*damaged_ranges, extent, block_offset)) {
      return BlockErrorAction::kFillWithZeros;
    }
    return clock.GetMonotonicTime() < deadline ? BlockErrorAction::kRetry : BlockErrorAction::kFail;
  };
  return ReadWithBlockFallback(extent, offset, target, mode, handle_error);
}

struct ReadErrorTracker::Scan {
  void BeginPass(ExtentRangeMap pass_ranges) {
    ranges = std::make_shared<const ExtentRangeMap>(std::move(pass_ranges));
    next_range = ranges->begin();
  }

  std::shared_ptr<const ExtentRangeMap> ranges;  // Unreadable in every finished pass.
  ExtentRangeMap::const_iterator next_range;
  ExtentRangeMap failed_ranges;  // Of the current pass.
  std::optional<MonotonicTime> first_pass_end_time;
};

void ReadErrorTracker::ScanExtents(const std::vector<storage::ExtentRef>& extents) {
  if (pending_scan_) return;
  ExtentRangeMap ranges;
  for (const storage::ExtentRef& extent : extents) {
    const uint64_t size = extent->location().size;
    for (uint64_t offset = 0; offset < size; offset += kMaxRangeBytes) {
      AddRange({extent, offset, std::min(kMaxRangeBytes, size - offset)}, ranges);
    }
  }
  const auto scan = pending_scan_ = std::make_shared<Scan>();
  scan->BeginPass(std::move(ranges));
  ReadNextRange(scan);
}

std::shared_ptr<const ExtentRangeMap> ReadErrorTracker::GetDamagedRanges() const {
  return confirmed_scan_ ? confirmed_scan_->ranges : std::make_shared<const ExtentRangeMap>();
}

void ReadErrorTracker::ReadNextRange(const std::shared_ptr<Scan>& scan) {
  if (scan->next_range == scan->ranges->end()) return FinishPass(scan);
  const ExtentRange& range = (scan->next_range++)->second;
  ComputeOnWorker(
      runtime_.scheduler, SchedulingGroup::kRepair, [range] { return FindUnreadableRanges(range); },
      [this, weak_scan = std::weak_ptr(scan)](const std::vector<ExtentRange>& failed_ranges) {
        const std::shared_ptr<Scan> live_scan = weak_scan.lock();
        if (!live_scan) return;
        for (const ExtentRange& failed : failed_ranges) AddRange(failed, live_scan->failed_ranges);
        ReadNextRange(live_scan);
      });
}

void ReadErrorTracker::FinishPass(const std::shared_ptr<Scan>& scan) {
  const MonotonicTime now = runtime_.clock.GetMonotonicTime();
  scan->first_pass_end_time = scan->first_pass_end_time.value_or(now);
  const Duration error_duration = now - *scan->first_pass_end_time;
  scan->BeginPass(std::exchange(scan->failed_ranges, {}));
  if (scan == pending_scan_ && (scan->ranges->empty() || error_duration >= kReadErrorTimeout)) {
    confirmed_scan_ = std::exchange(pending_scan_, nullptr);
  }
  if (scan->ranges->empty()) return;
  // The read of a bad sector can stall its disk for seconds, so the delay grows.
  const Duration delay = std::clamp<Duration>(kMinRetryDelay * (error_duration / kReadErrorTimeout),
                                              kMinRetryDelay, kMaxRetryDelay);
  runtime_.executor.ScheduleTimer(now + delay, [this, weak_scan = std::weak_ptr(scan)] {
    if (const std::shared_ptr<Scan> live_scan = weak_scan.lock()) ReadNextRange(live_scan);
  });
}

}  // namespace nyala::replication
