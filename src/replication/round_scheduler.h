// Gathers small writes into rounds, which start at the same wall time on all servers. The writes of
// a round share one frame to each peer, one sync on each server, and a few wake-ups. Only latency
// and cost depend on the clocks. See journal/decisions/write-rounds.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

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
  void UpdateMode(size_t peer_count);

  // Zero while rounds are off.
  Duration interval() const { return interval_; }

  // Rounds start when the monotonic time plus this offset is a multiple of the interval.
  Duration clock_offset() const { return clock_offset_; }

  // An earlier sync would miss the entries that the peers send in the current round.
  MonotonicTime earliest_sync_time() const { return earliest_sync_time_; }

  // How long the writes of the current round may still take without a fault. Zero afterwards.
  Duration GetRemainingRoundTime() const;

 private:
  void StartRound();

  const Runtime& runtime_;
  const RoundOptions& options_;
  Timer timer_{runtime_.executor};
  std::vector<Task> tasks_;
  uint64_t deferred_byte_count_ = 0;  // Of `tasks_`.
  Duration interval_{};
  Duration clock_offset_{};
  MonotonicTime earliest_sync_time_ = MonotonicTime::min();
  MonotonicTime round_end_time_;

  // The writes since `period_start_time_`.
  MonotonicTime period_start_time_;
  uint64_t deferrable_write_count_ = 0;
  uint64_t other_write_count_ = 0;
};

}  // namespace nyala::replication
