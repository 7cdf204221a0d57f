// Delays whole writes to one table while their tablets are congested, and rejects the excess of an
// overload before any of its rows is sent. See journal/decisions/write-throttle.md.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/write/congestion_window.h"
#include "client/write/overload_detector.h"
#include "client/write/tablet_write_queue.h"

namespace nyala::client {

// A write succeeds only if all of its tablets answer in time, so queues in front of the tablets
// must stay short, and the excess must wait as whole writes:
//   - A tablet is *congested* once a row has waited in its queue for an eighth of its timeout. It
//     then has a limit on its unsent bytes: its CongestionWindow.
//   - A write to a congested tablet is *delayed*, in one FIFO queue, until each of its tablets is
//     below its limit. Other writes overtake that queue unless they share a key with it.
//   - Once a delayed write has too little of its timeout left, the table is *overloaded*. The
//     delayed writes with no longer a timeout are then rejected whenever OverloadDetector says so.
class WriteThrottle {
 public:
  using Queues = absl::flat_hash_map<TabletId, std::unique_ptr<TabletWriteQueue>>;

  class Owner {
   public:
    virtual ~Owner() = default;

    // Null if the tablet of the valid row is not cached.
    virtual const TabletRef* FindTablet(const EncodedRows& rows, uint32_t row_index) = 0;
    virtual void RouteOperation(const WriteOperationRef& operation) = 0;
  };

  WriteThrottle(const WriteServices& services, Owner& owner, const Queues& queues)
      : services_(services), owner_(owner), queues_(queues) {}

  // Routes `operation`, whose rows are bound, now or later, unless it is rejected.
  void SubmitOperation(const WriteOperationRef& operation);

  void RecordAppliedBatch(TabletId tablet_id, const AppliedBatch& batch);
  // Called after `queue` may have started a batch.
  void UpdateUnsentBytes(const TabletWriteQueue& queue);
  // Routes or rejects the delayed writes that are due.
  void ProcessDelayedWrites();

  // Why a write that it has not routed is waiting.
  const std::string& delay_cause() const { return delay_cause_; }

 private:
  struct CongestedTablet {
    CongestionWindow window;
    MonotonicTime last_full_time;
    uint64_t unsent_bytes = 0;
    uint64_t batch_bytes = 0;
    Duration last_batch_latency{};
  };

  struct DelayedWrite {
    WriteOperationRef operation;
    MonotonicTime arrival_time;
    std::vector<std::pair<TabletId, uint64_t>> bytes_by_tablet;
  };

  void CheckQueues(MonotonicTime now);
  DelayedWrite MeasureWrite(const WriteOperationRef& operation, MonotonicTime now);
  bool SharesKeyWithDelayedWrite(const WriteOperation& operation);
  bool HasCapacity(const DelayedWrite& write, MonotonicTime now);
  bool IsLate(const DelayedWrite& write, MonotonicTime now) const;
  void RejectDelayedWrites(MonotonicTime max_arrival_time, MonotonicTime now);
  void StartOperation(const WriteOperationRef& operation, MonotonicTime now);
  void ScheduleCheck(MonotonicTime now);

  const WriteServices& services_;
  Owner& owner_;
  const Queues& queues_;

  absl::flat_hash_map<TabletId, CongestedTablet> congested_tablets_;
  Duration min_batch_latency_ = Duration::max();
  Duration max_batch_latency_{};  // Of the last batches of the congested tablets.
  bool has_contended_tablet_ = false;
  MonotonicTime next_check_time_ = MonotonicTime::min();
  bool is_check_scheduled_ = false;

  std::deque<DelayedWrite> delayed_writes_;
  TabletId blocking_tablet_id_;
  std::string delay_cause_;
  // By the hash of each key, the order of its last delayed write, for the writes up to
  // `indexed_order_`. Filled only when a write may overtake. Includes some that have left.
  absl::flat_hash_map<uint64_t, uint64_t> last_order_by_key_hash_;
  uint64_t indexed_order_ = 0;
  size_t max_key_count_ = 0;  // Above it, the keys of the writes that have left are erased.

  OverloadDetector overload_;
  // Random, so that clients do not write in step, and equal for the tablets of one write.
  double pause_factor_ = 1;
};

}  // namespace nyala::client
