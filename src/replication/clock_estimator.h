// Estimates the cluster's wall time, so that one machine's wrong clock decides nothing.
//
// A master and a tablet server often share a machine, so each median is taken over servers of one
// role, with one vote per machine. All offsets are a wall time minus this server's monotonic time.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/machine_values.h"
#include "runtime/runtime.h"

namespace nyala::replication {

// Returns one offset for each machine of `servers`, of which the silent ones have none. If all
// share a machine, there is no other clock to wait for, and each keeps its vote.
std::vector<Duration> SelectOffsetPerMachine(const ServerValues<std::optional<Duration>>& servers,
                                             bool spans_kernels);

class ClockEstimator {
 public:
  struct Estimate {
    Duration offset{};
    // The highest median that a group of tablet servers can have. At least `offset`.
    Duration max_offset{};
  };

  // What a master knows about the tablet servers that should send it heartbeats.
  struct Population {
    size_t machine_count = 0;
    bool has_heard_running_servers = false;  // A silent one is down, and not only late.
    bool is_sole_master = false;
    bool has_tablets = false;
    Duration max_sample_age{};
  };

  // `get_timestamp_offset` returns the offset of the hybrid clock's latest timestamp.
  ClockEstimator(bool is_master, std::function<Duration()> get_timestamp_offset)
      : is_master_(is_master), get_timestamp_offset_(std::move(get_timestamp_offset)) {}

  // Unset until another server's clock has been compared with this one's.
  const std::optional<Estimate>& estimate() const { return estimate_; }

  // Whether this server has ever met one under another kernel. Until then, host names stand for
  // machines, so that a cluster under one kernel behaves like one on several.
  bool spans_kernels() const { return spans_kernels_; }
  void RecordOtherKernel() { spans_kernels_ = true; }
  void CompareMachineIds(std::string_view local_id, std::string_view remote_id) {
    if (!local_id.empty() && !remote_id.empty() && local_id != remote_id) RecordOtherKernel();
  }

  // `offsets` are those of this server's machine and of its live peers' machines.
  void SetPeerOffsets(std::vector<Duration> offsets);

  // On a tablet server, from a heartbeat's response.
  void SetMasterEstimate(Estimate estimate);

  // Whether this is a tablet server without a live peer and without a master's estimate. Only then
  // do the next two methods have an effect.
  bool NeedsFallback() const {
    return !is_master_ && peer_offsets_.size() < 2 && !master_estimate_;
  }

  // `offsets` are those of this server's machine and of its witnesses' machines.
  void SetWitnessOffsets(std::vector<Duration> offsets);

  // For a master of release 0.3.0.
  void SetUnconfirmedOffset(Duration offset) {
    if (NeedsFallback()) estimate_ = {offset, offset};
  }

  // On a master, from a heartbeat.
  void AddTabletServerSample(const std::string& address, Duration offset, MonotonicTime now,
                             const Population& population, const std::string& machine_id = {});

 private:
  struct Sample {
    Duration offset{};
    MonotonicTime time;
    std::string machine_id;
  };

  // The highest offset that more than half of `offsets` reach. Of two clocks, neither is known to
  // be right, so `tie_breaker` decides, or else the lower one, since a timestamp never falls.
  Duration ComputeMajorityOffset(std::vector<Duration> offsets,
                                 const std::optional<Estimate>& tie_breaker = {}) const;
  void UpdateTabletServerEstimate();
  void UpdateMasterEstimate(const Population& population);

  const bool is_master_;
  const std::function<Duration()> get_timestamp_offset_;
  bool spans_kernels_ = false;
  std::optional<Estimate> estimate_;
  std::vector<Duration> peer_offsets_;
  std::optional<Estimate> master_estimate_;
  // By address, so that a server that rejoins under a new ID counts once.
  absl::btree_map<std::string, Sample> tablet_server_samples_;
  MonotonicTime next_update_time_ = MonotonicTime::min();
};

}  // namespace nyala::replication
