#include "replication/clock_estimator.h"

#include <algorithm>
#include <utility>

namespace nyala::replication {
namespace {

// The fewest clocks among which one can be outvoted.
constexpr size_t kMinVotingClockCount = 3;
// Keeps a master's cost per heartbeat constant.
constexpr Duration kMinUpdateInterval = 100ms;

// The highest offset that more than half of `offsets` reach. Of two clocks, neither is known to be
// right, so `tie_breaker` decides. Without it the lower one does, since a timestamp never falls.
Duration ComputeMajorityOffset(std::vector<Duration> offsets,
                               const std::optional<ClockEstimator::Estimate>& tie_breaker = {}) {
  if (offsets.size() == 2 && tie_breaker) offsets.push_back(tie_breaker->offset);
  const auto median = offsets.begin() + (std::ssize(offsets) - 1) / 2;
  std::ranges::nth_element(offsets, median);
  return *median;
}

}  // namespace

void ClockEstimator::SetPeerOffsets(std::vector<Duration> offsets) {
  peer_offsets_ = std::move(offsets);
  if (!is_master_) UpdateTabletServerEstimate();
}

void ClockEstimator::SetMasterEstimate(Estimate estimate) {
  master_estimate_ = estimate;
  UpdateTabletServerEstimate();
}

void ClockEstimator::UpdateTabletServerEstimate() {
  if (peer_offsets_.size() < 2) {
    if (master_estimate_) estimate_ = master_estimate_;
    return;
  }
  const Duration offset =
      ComputeMajorityOffset(peer_offsets_, master_estimate_ ? master_estimate_ : estimate_);
  estimate_ = {offset, master_estimate_ ? std::max(offset, master_estimate_->max_offset) : offset};
}

void ClockEstimator::AddTabletServerSample(const std::string& address, Duration offset,
                                           MonotonicTime now, const Population& population) {
  tablet_server_samples_[address] = {offset, now};
  if (now < next_update_time_ && tablet_server_samples_.size() > kMinVotingClockCount) return;
  next_update_time_ = now + kMinUpdateInterval;
  absl::erase_if(tablet_server_samples_, [&](const auto& entry) {
    return now - entry.second.time > population.max_sample_age;
  });
  UpdateMasterEstimate(population);
}

void ClockEstimator::UpdateMasterEstimate(const Population& population) {
  std::vector<Duration> offsets;
  for (const auto& [address, sample] : tablet_server_samples_) offsets.push_back(sample.offset);
  // The minority may be the one tablet server on this master's machine.
  if (offsets.size() < kMinVotingClockCount && offsets.size() <= population.server_count / 2 &&
      (estimate_ || !population.has_heard_running_servers)) {
    return;
  }
  // So may the only one that a new or lagging master knows of.
  if (offsets.size() == 1 && peer_offsets_.size() < 2 && !population.is_sole_master) return;
  Duration offset = ComputeMajorityOffset(offsets, estimate_);
  if (offsets.size() == 1 && !peer_offsets_.empty()) {
    offset = std::min(offset, ComputeMajorityOffset(peer_offsets_));
  }
  std::ranges::sort(offsets, std::greater());
  estimate_ = {offset, offsets.size() < kMinVotingClockCount ? offset : offsets[1]};
}

}  // namespace nyala::replication
