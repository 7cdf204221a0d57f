#include "tserver/activity/load_meter.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "tserver/tablet.h"
#include "tserver/tablet_directory.h"

namespace nyala::tserver {
namespace {

// About the CPU time of a server. A write costs its leader twice as much as a follower. See
// journal/decisions/automatic-splits.md.
constexpr Duration kWriteEntryCost = 15us;
constexpr Duration kWrittenRowCost = 500ns;
constexpr Duration kWrittenKibibyteCost = 1500ns;
constexpr Duration kGetCost = 20us;
constexpr Duration kGetKeyCost = 2us;
constexpr Duration kScanPageCost = 100us;

constexpr size_t kMaxListedTabletCount = 32;
constexpr uint64_t kMinListedLoad = 100;
constexpr size_t kMaxSampledTabletCount = 8;
constexpr int kMaxInflatedTabletCount = 256;

bool IsInflated(Tablet* tablet) {
  return tablet != nullptr && tablet->origin() != nullptr && !tablet->is_split() &&
         tablet->store().GetStatistics().has_excess_clipped_bytes;
}

// A window counts half, or fully if it is the first with such load.
void AddToAverage(Duration cost, Duration elapsed, uint32_t& load) {
  const double window_load = std::min(1e6 * ToSeconds(cost) / ToSeconds(elapsed), 1e9);
  load = static_cast<uint32_t>(load == 0 ? window_load : (load + window_load) / 2);
}

}  // namespace

void LoadMeter::RecordWrite(Tablet& tablet, uint64_t row_count, uint64_t byte_count) {
  ActivateTablet(tablet);
  tablet.load().write_cost +=
      kWriteEntryCost + row_count * kWrittenRowCost + byte_count * kWrittenKibibyteCost / kKiB;
}

void LoadMeter::RecordGet(Tablet& tablet, uint64_t key_count) {
  ActivateTablet(tablet);
  tablet.load().read_cost += kGetCost + key_count * kGetKeyCost;
}

void LoadMeter::RecordScanPage(Tablet& tablet) {
  ActivateTablet(tablet);
  tablet.load().read_cost += kScanPageCost;
}

void LoadMeter::ActivateTablet(Tablet& tablet) {
  if (!std::exchange(tablet.load().is_active, true)) active_ids_.push_back(tablet.id());
}

void LoadMeter::CheckClippedBytes(Tablet& tablet) {
  if (IsInflated(&tablet)) inflated_ids_.insert(tablet.id());
}

void LoadMeter::ReportInflatedTablets() {
  report_.clear_inflated_tablet_ids();
  for (auto next = inflated_ids_.begin();
       next != inflated_ids_.end() &&
       report_.inflated_tablet_ids_size() < kMaxInflatedTabletCount;) {
    if (IsInflated(tablets_.FindTablet(*next))) {
      report_.add_inflated_tablet_ids(next++->value());
    } else {
      next = inflated_ids_.erase(next);
    }
  }
}

const proto::LoadReport& LoadMeter::UpdateReport() {
  ReportInflatedTablets();
  const MonotonicTime now = clock_.GetMonotonicTime();
  // Heartbeats come up to a tenth early.
  if (now - window_start_time_ < window_duration_ - window_duration_ / 10) return report_;
  report_.clear_server_load();
  report_.clear_tablets();
  report_.clear_unlisted();
  ReportLeaders(AverageLoads(now - std::exchange(window_start_time_, now)));
  return report_;
}

std::vector<Tablet*> LoadMeter::AverageLoads(Duration elapsed) {
  std::ranges::sort(active_ids_);
  active_ids_.erase(std::unique(active_ids_.begin(), active_ids_.end()), active_ids_.end());
  std::vector<Tablet*> leaders;
  std::erase_if(active_ids_, [&](TabletId tablet_id) {
    Tablet* tablet = tablets_.FindTablet(tablet_id);
    if (tablet == nullptr) return true;
    TabletLoad& load = tablet->load();
    AddToAverage(std::exchange(load.write_cost, {}), elapsed, load.write_load);
    AddToAverage(std::exchange(load.read_cost, {}), elapsed, load.read_load);
    if (load.GetTotalLoad(true) == 0 || tablet->lifecycle() != TabletLifecycle::kServing) {
      load = {};
      return true;
    }
    const bool is_leader = tablet->replica().IsReadyLeader();
    report_.set_server_load(report_.server_load() + load.GetTotalLoad(is_leader));
    if (is_leader) {
      leaders.push_back(tablet);
    } else {
      load.sampler.reset();
    }
    return false;
  });
  return leaders;
}

void LoadMeter::ReportLeaders(std::vector<Tablet*> leaders) {
  const auto listed_end =
      leaders.begin() + std::min<ptrdiff_t>(std::ssize(leaders), kMaxListedTabletCount);
  std::ranges::partial_sort(leaders, listed_end, std::greater(), [](Tablet* tablet) {
    return std::pair(tablet->load().GetTotalLoad(true), tablet->id());
  });
  for (size_t rank = 0; rank < leaders.size(); ++rank) {
    TabletLoad& load = leaders[rank]->load();
    const uint64_t tablet_id = leaders[rank]->id().value();
    const bool is_listed =
        rank < kMaxListedTabletCount && load.GetTotalLoad(true) >= kMinListedLoad;
    proto::TabletLoad& output = is_listed ? *report_.add_tablets() : *report_.mutable_unlisted();
    if (is_listed) output.set_tablet_id(tablet_id);
    output.set_replica_load(output.replica_load() + load.write_load);
    output.set_leader_load(output.leader_load() + load.GetLeaderLoad());
    if (!is_listed || rank >= kMaxSampledTabletCount) {
      load.sampler.reset();
    } else if (load.sampler) {
      load.sampler->StartNextWindow();
    } else {
      load.sampler = std::make_unique<KeySampler>(tablet_id);
    }
  }
}

}  // namespace nyala::tserver
