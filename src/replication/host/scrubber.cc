#include "replication/host/scrubber.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "runtime/scheduler.h"

namespace nyala::replication {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr uint64_t kMinExtentCostBytes = 16 * kKiB;

}  // namespace

Scrubber::Scrubber(HostEnvironment& environment, ReplicaSet& replicas)
    : environment_(environment), replicas_(replicas), timer_(environment.runtime.executor) {}

void Scrubber::ScheduleRound() {
  tablet_id_ = {};
  extent_index_ = 0;
  timer_.Start(environment_.GetTime() + kRoundInterval, [this] { RunStep(); });
}

void Scrubber::SelectItems() {
  const ReplicaSet::ReplicaMap& replicas = replicas_.replicas();
  uint64_t byte_count = 0;
  for (auto entry = replicas.lower_bound(tablet_id_); entry != replicas.end(); ++entry) {
    if (std::exchange(tablet_id_, entry->first) != entry->first) extent_index_ = 0;
    if (entry->second->is_corrupt()) continue;
    const std::vector<storage::ExtentRef>& extents = entry->second->recovery().extents;
    while (extent_index_ < extents.size()) {
      items_.push_back({tablet_id_, extents[extent_index_++]});
      byte_count += std::max(items_.back().extent->location().size, kMinExtentCostBytes);
      if (byte_count >= environment_.options.scrub_bytes_per_second) return;
    }
  }
}

void Scrubber::RunStep() {
  if (items_.empty()) SelectItems();
  if (items_.empty()) return ScheduleRound();
  environment_.runtime.scheduler.RunOnWorker(
      SchedulingGroup::kScrub,
      [this, max_bytes = environment_.options.scrub_bytes_per_second] {
        for (Item& item : items_) item.status = item.verifier.ReadNextBytes(max_bytes);
      },
      [this] {
        for (const Item& item : items_) {
          if (!item.status.ok()) ReportFailure(item);
        }
        items_.remove_if([this](const Item& item) {
          return !item.status.ok() || item.verifier.GetRemainingBytes() == 0 ||
                 FindOwner(item) == nullptr;
        });
        RunStep();
      });
}

HostedReplica* Scrubber::FindOwner(const Item& item) const {
  HostedReplica* replica = replicas_.FindReplica(item.tablet_id);
  return replica != nullptr && std::ranges::count(replica->recovery().extents, item.extent) > 0
             ? replica
             : nullptr;
}

void Scrubber::ReportFailure(const Item& item) {
  HostedReplica* replica = FindOwner(item);
  if (replica == nullptr) return;
  if (absl::IsDataLoss(item.status)) {
    replica->ReportCorruption(item.status);
  } else {
    // Such as a lack of file descriptors, which may affect all replicas of a tablet at once.
    environment_.runtime.metrics.CountEvent("scrub_read_failures_total");
  }
}

}  // namespace nyala::replication
