// Finds the peers whose delay is far above that of the other peers. Has no I/O.
#pragma once

#include <optional>

#include "absl/container/btree_map.h"
#include "base/ids.h"
#include "base/units.h"
#include "replication/liveness/common_peak.h"

namespace nyala::replication {

// A sample is slow if it exceeds `min_slow_delay` and several times the median of all peers' recent
// peaks. So a delay that most peers share, such as an overload or this server's own, marks nobody.
// Each peer has a leaky bucket of slow time, which one long stall fills as well as many short ones.
// Where several peers have had bursts of slowness that ended by themselves, it takes twice such a
// burst to fill a bucket. See journal/decisions/server-health.md and
// journal/decisions/stability-at-scale.md.
class OutlierDetector {
 public:
  struct Options {
    Duration min_slow_delay{};
    Duration max_slow_time{};  // A peer with this much in its bucket is an outlier.
    int leak_divisor = 1;      // The bucket loses one part in this many of the other time.
    // A sample is the age of a running operation, whose beginning looks normal however slow it is.
    bool samples_running_operation = false;
  };

  explicit OutlierDetector(Options options) : options_(options) {}

  // With `is_excused`, both count as slow only if the peer is already an outlier.
  void RecordDelay(ServerId server_id, Duration delay, bool is_excused = false);
  // Counts as slow for `duration`, whatever the other peers do.
  void RecordOutage(ServerId server_id, Duration duration, bool is_excused);
  void RemovePeer(ServerId server_id) { peers_.erase(server_id); }

  // Judges the samples since the last call together. None below `normal_delay` is slow.
  void Evaluate(MonotonicTime now, Duration normal_delay = {});

  // The share of an outage, a long gap between two samples, or a single slow one that fills a
  // bucket.
  void set_stall_weight(double weight) { stall_weight_ = weight; }

  bool IsOutlier(ServerId server_id) const;
  Duration GetPeakDelay(ServerId server_id) const;

 private:
  struct Peer {
    std::optional<Duration> pending_delay;  // The highest sample since `evaluation_time`.
    std::optional<MonotonicTime> evaluation_time;
    Duration peak_delay{};  // Decays exponentially.
    Duration slow_time{};
    Duration burst_slow_time{};  // Since the last gap between slow samples.
    Duration counted_outage{};   // Of that burst. A slow sample will cover it again.
    MonotonicTime last_slow_time;
    MonotonicTime last_normal_time;  // When it last was no outlier.
    bool is_outlier = false;
    bool was_slow = false;         // Its last evaluated sample.
    bool had_full_weight = false;  // Its last sample.
    bool is_excused = false;       // Applies to `pending_delay`.
    bool is_in_outage = false;     // Its peak is then stale.
  };

  void AddSlowTime(ServerId server_id, Peer& peer, Duration duration, bool is_stall);
  void ChangeBucketLevel(Peer& peer, Duration change) const;

  const Options options_;
  absl::btree_map<ServerId, Peer> peers_;
  CommonPeak burst_peak_;
  double stall_weight_ = 1;
  MonotonicTime evaluation_time_;
};

}  // namespace nyala::replication
