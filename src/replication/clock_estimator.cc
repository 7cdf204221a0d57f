#include "replication/clock_estimator.h"

#include <algorithm>
#include <utility>

#include "base/host_name.h"
#include "base/machine_values.h"

namespace nyala::replication {
namespace {

// The fewest clocks among which one can be outvoted.
constexpr size_t kMinVotingClockCount = 3;
// Keeps a master's cost per heartbeat constant.
constexpr Duration kMinUpdateInterval = 100ms;
// A client's lead of 10 s, two servers' deviations from the estimate, and a restart's lead of 1 s.
constexpr Duration kMaxTimestampLead = 12s;

}  // namespace

std::vector<Duration> SelectOffsetPerMachine(const ServerValues<std::optional<Duration>>& servers,
                                             bool spans_kernels) {
  const auto machine_offsets =
      SelectValuePerMachine(servers, spans_kernels, [](const auto& left, const auto& right) {
        return left.value_or(Duration::max()) < right.value_or(Duration::max());
      });
  std::vector<Duration> offsets;
  const auto add_offset = [&](const std::optional<Duration>& offset) {
    if (offset) offsets.push_back(*offset);
  };
  if (machine_offsets.size() > 1) {
    std::ranges::for_each(machine_offsets, add_offset);
  } else {
    for (const auto& server : servers) add_offset(server.value);
  }
  return offsets;
}

Duration ClockEstimator::ComputeMajorityOffset(std::vector<Duration> offsets,
                                               const std::optional<Estimate>& tie_breaker) const {
  std::ranges::sort(offsets);
  if (offsets.size() != 2) return offsets[(offsets.size() - 1) / 2];
  const Duration offset =
      tie_breaker ? std::clamp(tie_breaker->offset, offsets[0], offsets[1]) : offsets[0];
  // The latest timestamp shows that an offset is too low, also after a restart.
  const Duration timestamp_offset = get_timestamp_offset_();
  const Duration lag = timestamp_offset - offset;
  return lag > kMaxTimestampLead && offsets[1] - timestamp_offset < lag ? offsets[1] : offset;
}

void ClockEstimator::SetPeerOffsets(std::vector<Duration> offsets) {
  peer_offsets_ = std::move(offsets);
  if (!is_master_) UpdateTabletServerEstimate();
}

void ClockEstimator::SetMasterEstimate(Estimate estimate) {
  if (NeedsFallback()) estimate_.reset();
  master_estimate_ = estimate;
  UpdateTabletServerEstimate();
}

void ClockEstimator::SetWitnessOffsets(std::vector<Duration> offsets) {
  if (!NeedsFallback() || offsets.size() < 2) return;
  const Duration offset = ComputeMajorityOffset(std::move(offsets), estimate_);
  estimate_ = {offset, offset};
}

// One wrong clock can make an estimate too low, but not too high. A lower estimate from a master,
// which may have restarted, therefore does not replace one that a clock here still supports.
void ClockEstimator::UpdateTabletServerEstimate() {
  Duration offset;
  if (peer_offsets_.size() >= 2) {
    const bool is_master_higher =
        master_estimate_ && (!estimate_ || master_estimate_->offset > estimate_->offset);
    offset = ComputeMajorityOffset(peer_offsets_, is_master_higher ? master_estimate_ : estimate_);
  } else if (master_estimate_) {
    offset = master_estimate_->offset;
    if (estimate_ && !peer_offsets_.empty()) {
      offset = std::max(offset, std::min(estimate_->offset, peer_offsets_.front()));
    }
  } else {
    return;
  }
  estimate_ = {offset, master_estimate_ ? std::max(offset, master_estimate_->max_offset) : offset};
}

void ClockEstimator::AddTabletServerSample(const std::string& address, Duration offset,
                                           MonotonicTime now, const Population& population,
                                           const std::string& machine_id) {
  tablet_server_samples_[address] = {offset, now, machine_id};
  if (now < next_update_time_ && tablet_server_samples_.size() > kMinVotingClockCount) return;
  next_update_time_ = now + kMinUpdateInterval;
  absl::erase_if(tablet_server_samples_, [&](const auto& entry) {
    return now - entry.second.time > population.max_sample_age;
  });
  UpdateMasterEstimate(population);
}

void ClockEstimator::UpdateMasterEstimate(const Population& population) {
  ServerValues<Duration> server_offsets;
  for (const auto& [address, sample] : tablet_server_samples_) {
    server_offsets.push_back({GetHostName(address), sample.machine_id, sample.offset});
  }
  std::vector<Duration> offsets = SelectValuePerMachine(server_offsets, spans_kernels_);
  // The minority may be the one tablet server on this master's machine.
  if (offsets.size() < kMinVotingClockCount && offsets.size() <= population.machine_count / 2 &&
      (estimate_ || !population.has_heard_running_servers)) {
    return;
  }
  // So may a single one, which counts alone only in a cluster that has no other. Until its first
  // tablet, a cluster needs no estimate, and the servers of other machines may still start.
  if (offsets.size() == 1 && peer_offsets_.size() < 2 &&
      !(population.is_sole_master && population.has_tablets && population.machine_count <= 1)) {
    return;
  }
  Duration offset = ComputeMajorityOffset(offsets, estimate_);
  if (offsets.size() == 1 && !peer_offsets_.empty()) {
    offset = ComputeMajorityOffset({offset, ComputeMajorityOffset(peer_offsets_)}, estimate_);
  }
  std::ranges::sort(offsets, std::greater());
  estimate_ = {offset, offsets.size() < kMinVotingClockCount ? offset : offsets[1]};
}

}  // namespace nyala::replication
