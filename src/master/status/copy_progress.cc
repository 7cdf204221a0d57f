#include "master/status/copy_progress.h"

#include <algorithm>
#include <utility>

#include "master/placement/repair_planner.h"

namespace nyala::master {
namespace {

constexpr size_t kMaxVisitedTabletCount = 4096;
constexpr size_t kMaxSampleCount = 900;
constexpr size_t kRateSampleCount = 15;
constexpr uint64_t kMaxPartialPercent = 95;

uint64_t SubtractOrZero(uint64_t value, uint64_t amount) { return value - std::min(value, amount); }

// Sizes are reported in steps of 64 KiB, and even an empty tablet takes time.
uint64_t GetCopyBytes(const ClusterView& view, TabletId tablet_id) {
  return std::max<uint64_t>(view.GetLeader(tablet_id).data_bytes, 32 * kKiB);
}

uint64_t SampleMeanTabletBytes(const Catalog& catalog, const ClusterView& view) {
  const size_t stride = catalog.tablets().size() / kMaxVisitedTabletCount + 1;
  uint64_t byte_count = 0;
  size_t sample_count = 0;
  size_t index = 0;
  for (const auto& [table_id, table] : catalog.tables()) {
    for (; index < table.tablet_ids.size(); index += stride, ++sample_count) {
      byte_count += GetCopyBytes(view, table.tablet_ids[index]);
    }
    index -= table.tablet_ids.size();
  }
  return byte_count / std::max<size_t>(sample_count, 1);
}

}  // namespace

uint64_t CopyBacklog::GetByteCount() const {
  uint64_t byte_count = 0;
  for (const auto& [tablet_id, size] : sizes) byte_count += size;
  const uint64_t mean_bytes =
      mean_tablet_bytes.value_or(byte_count / std::max<size_t>(sizes.size(), 1));
  return byte_count + mean_bytes * (tablet_count - sizes.size());
}

CopyBacklog MeasureCopyBacklog(const Catalog& catalog, const ClusterView& view,
                               const RepairPlanner& planner, size_t unplanned_move_count) {
  CopyBacklog backlog{.tablet_count = planner.CountChangingTablets() + unplanned_move_count};
  if (backlog.tablet_count == 0) return backlog;
  if (unplanned_move_count != 0) backlog.mean_tablet_bytes = SampleMeanTabletBytes(catalog, view);
  size_t visited_count = 0;
  for (const auto& [tablet_id, problem] : planner.problems()) {
    if (++visited_count > kMaxVisitedTabletCount) break;
    if (problem.condition < TabletCondition::kRepairRequested ||
        problem.condition == TabletCondition::kChangingLeader) {
      continue;
    }
    backlog.sizes[tablet_id] = GetCopyBytes(view, tablet_id);
  }
  for (const auto& [server_id, server] : view.servers()) {
    if (server.IsLive()) backlog.copied_bytes[server_id] = server.info.copied_bytes();
  }
  return backlog;
}

uint64_t CopyProgress::CountFinishedBytes(const CopyBacklog& next) const {
  if (backlog_.sizes.size() < backlog_.tablet_count || next.sizes.size() < next.tablet_count) {
    return backlog_.GetByteCount() / std::max<size_t>(backlog_.tablet_count, 1) *
           SubtractOrZero(backlog_.tablet_count, next.tablet_count);
  }
  uint64_t byte_count = 0;
  for (const auto& [tablet_id, size] : backlog_.sizes) {
    if (!next.sizes.contains(tablet_id)) byte_count += size;
  }
  return byte_count;
}

void CopyProgress::RecordBacklog(Duration time, CopyBacklog backlog) {
  if (backlog_.tablet_count == 0) {
    if (backlog.tablet_count == 0) return;
    *this = {};
  }
  for (const auto& [server_id, byte_count] : backlog.copied_bytes) {
    const auto previous = backlog_.copied_bytes.find(server_id);
    if (previous == backlog_.copied_bytes.end()) continue;
    partial_bytes_ += SubtractOrZero(byte_count, previous->second);
  }
  const uint64_t finished_bytes = CountFinishedBytes(backlog);
  const uint64_t backlog_bytes = backlog.GetByteCount();
  finished_bytes_ += finished_bytes;
  // Copies send more than the reported sizes. That surplus must not count for unplanned moves, or
  // complete a copy that is still running.
  const uint64_t planned_bytes = backlog_bytes - backlog.mean_tablet_bytes.value_or(0) *
                                                     (backlog.tablet_count - backlog.sizes.size());
  partial_bytes_ = std::min(SubtractOrZero(partial_bytes_, finished_bytes),
                            planned_bytes / 100 * kMaxPartialPercent);
  samples_.push_back({time, backlog_bytes - partial_bytes_, finished_bytes_ + partial_bytes_});
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  backlog_ = std::move(backlog);
}

double CopyProgress::GetBytesPerSecond() const {
  if (samples_.size() < 2) return 0;
  const Sample& first = samples_[samples_.size() - std::min(samples_.size(), kRateSampleCount)];
  const Sample& last = samples_.back();
  return static_cast<double>(SubtractOrZero(last.done_bytes, first.done_bytes)) /
         ToSeconds(last.time - first.time);
}

// In the first seconds most copies have not started, and a rate would be far too low.
std::optional<double> CopyProgress::EstimateSecondsLeft() const {
  constexpr int kMinSampleCount = 3;
  const double bytes_per_second = GetBytesPerSecond();
  if (bytes_per_second == 0 ||
      std::ranges::count_if(samples_, &Sample::done_bytes) < kMinSampleCount) {
    return std::nullopt;
  }
  return static_cast<double>(samples_.back().remaining_bytes) / bytes_per_second;
}

}  // namespace nyala::master
