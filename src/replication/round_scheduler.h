// Gathers small writes into rounds, which start at the same time on all servers. The writes of a
// round share one frame to each peer, one sync on each server, and a few wake-ups. Only latency and
// cost depend on the clocks. See journal/decisions/write-rounds.md and round-alignment.md.
//
// Work is deferrable if it may wait a few milliseconds for a shared sync. On a server with rounds
// all work is, except from an urgent write, frame or failover until the host's next flush.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/units.h"
#include "replication/host_options.h"
#include "runtime/runtime.h"

namespace nyala::replication {

class RoundScheduler {
 public:
  struct WriteLoad {
    uint64_t tablet_count = 0;
    uint64_t byte_count = 0;
    bool is_deferrable = false;  // See proto::WriteRequest.
  };

  RoundScheduler(const Runtime& runtime, const RoundOptions& options)
      : runtime_(runtime), options_(options) {}

  // Records a write request. Returns whether the caller should pass it to RunInNextRound().
  bool RecordWrite(const WriteLoad& write);

  // Tasks run in order.
  void RunInNextRound(Task task);

  // Turns rounds on or off, by the writes that were recorded. Called several times a second.
  // `response_time` is that of a typical peer.
  void UpdateMode(size_t peer_count, Duration response_time);

  // `offset` is a master's estimate of the cluster's time, minus the monotonic time of its arrival.
  void RecordMasterClock(Duration offset);

  // Zero while rounds are off.
  Duration interval() const { return interval_; }

  // Rounds start when the monotonic time plus this offset is a multiple of the interval.
  Duration clock_offset() const { return clock_offset_; }

  // The first start of a round after `time`, or `time` while rounds are off.
  MonotonicTime GetNextStartTime(MonotonicTime time) const;

  bool IsWorkDeferrable() const {
    return is_running_deferrable_work_ || (interval_ > 0s && !has_urgent_work_);
  }

  // For a deferrable frame, which a server without rounds can receive too.
  void RunDeferrableWork(absl::FunctionRef<void()> work);

  // The host's next flush clears it.
  void set_urgent_work(bool has_urgent_work) { has_urgent_work_ = has_urgent_work; }

  // The time for which the first deferrable record of a sync waits for others.
  Duration GetSyncDelay() const;

  // How long the writes of the current round may still take without a fault. Zero afterwards.
  Duration GetRemainingRoundTime() const;

 private:
  void ScheduleRound();
  void StartRound();
  Duration EstimateClockOffset(MonotonicTime now) const;

  const Runtime& runtime_;
  const RoundOptions& options_;
  Timer timer_{runtime_.executor};
  std::vector<Task> tasks_;
  uint64_t deferred_byte_count_ = 0;  // Of `tasks_`.
  Duration interval_{};
  Duration clock_offset_{};
  std::vector<Duration> master_offsets_;  // The latest ones, oldest first.
  Duration response_time_{};
  MonotonicTime round_end_time_;
  bool has_urgent_work_ = false;
  bool is_running_deferrable_work_ = false;

  // The writes since `period_start_time_`.
  MonotonicTime period_start_time_;
  uint64_t deferrable_write_count_ = 0;
  uint64_t other_write_count_ = 0;
};

}  // namespace nyala::replication
