#include "replication/host/scrubber.h"

#include <algorithm>
#include <vector>

#include "replication/host/extent_verification.h"
#include "runtime/scheduler.h"

namespace nyala::replication {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr uint64_t kMinExtentCostBytes = 16 * kKiB;

struct ScrubItem {
  TabletId tablet_id;
  storage::ExtentRef extent;
  absl::Status status;
};

}  // namespace

Scrubber::Scrubber(HostEnvironment& environment, ReplicaSet& replicas)
    : environment_(environment), replicas_(replicas), timer_(environment.runtime.executor) {}

void Scrubber::ScheduleRound(uint64_t verified_bytes) {
  const auto interval_count =
      std::max<uint64_t>(verified_bytes / environment_.options.scrub_bytes_per_second, 1);
  timer_.Start(environment_.GetTime() + kRoundInterval * interval_count, [this] { RunRound(); });
}

void Scrubber::RunRound() {
  const ReplicaSet::ReplicaMap& replicas = replicas_.replicas();
  std::vector<ScrubItem> items;
  uint64_t bytes = 0;
  auto position = replicas.lower_bound(tablet_id_);
  while (position != replicas.end() && bytes < environment_.options.scrub_bytes_per_second) {
    const std::vector<storage::ExtentRef>& extents = position->second->recovery().extents;
    if (extent_index_ < extents.size() && !position->second->is_corrupt()) {
      items.push_back({position->first, extents[extent_index_++]});
      bytes += std::max(items.back().extent->location().size, kMinExtentCostBytes);
    } else {
      ++position;
      extent_index_ = 0;
    }
  }
  tablet_id_ = position == replicas.end() ? TabletId() : position->first;
  if (items.empty()) {
    ScheduleRound();
    return;
  }

  ComputeOnWorker(
      environment_.runtime.scheduler, SchedulingGroup::kVerification,
      [items = std::move(items)]() mutable {
        for (ScrubItem& item : items) item.status = VerifyExtent(*item.extent);
        return std::move(items);
      },
      [this, bytes](const std::vector<ScrubItem>& items) {
        for (const ScrubItem& item : items) {
          HostedReplica* replica = replicas_.FindReplica(item.tablet_id);
          if (item.status.ok() || replica == nullptr ||
              std::ranges::count(replica->recovery().extents, item.extent) == 0) {
            continue;
          }
          if (absl::IsDataLoss(item.status)) {
            replica->ReportCorruption(item.status);
          } else {
            // Such as a lack of file descriptors, which may affect all replicas of a tablet at
            // once.
            environment_.runtime.metrics.CountEvent("scrub_read_failures_total");
          }
        }
        ScheduleRound(bytes);
      });
}

}  // namespace nyala::replication
