// Routes the rows of one table's writes to their tablets, in order per key.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/routing/cached_table.h"
#include "client/write/tablet_write_queue.h"
#include "client/write/write_throttle.h"

namespace nyala::client {

// A row passes these stages, and at any time the earlier rows of its key are in the same or a later
// stage:
//   1. `unbound_operations_`, while the columns of an earlier operation wait for a newer schema;
//   2. `throttle_`, while a tablet of its operation is congested;
//   3. `unrouted_runs_`, while its tablet is unknown, or the queue of a retired one (a dropped
//   or split tablet) may still hold rows of its key;
//   4. the queue of its tablet, and then that queue's batch.
// The rows of a retired tablet return to the front of stage 3.
class TableWriter : private TabletWriteQueue::Owner, private WriteThrottle::Owner {
 public:
  TableWriter(const WriteServices& services, CachedTable& table)
      : services_(services), table_(table) {}

  // Starts `operation` if it is new, and waits for its result.
  void Write(const WriteOperationRef& operation, Duration timeout, WriteCallback on_done);

 private:
  void OnQueueReady(TabletWriteQueue& queue) override;
  void OnTabletRetired(TabletWriteQueue& queue, RowRuns runs) override;
  void OnBatchApplied(TabletWriteQueue& queue, const AppliedBatch& batch) override;
  const TabletRef* FindTablet(const EncodedRows& rows, uint32_t row_index) override;
  void RouteOperation(const WriteOperationRef& operation) override;

  void BindOperations();
  void CheckSchema();
  void HandleSchemaCheck(uint64_t last_order, const absl::Status& status);
  void RouteRow(const WriteOperationRef& operation, uint32_t row_index);
  void RouteUnroutedRuns();
  // The result is valid until the next call.
  std::string_view ComputePartitionKey(const EncodedRows& rows, uint32_t row_index);
  bool IsBlocked(std::string_view partition_key, std::string_view primary_key) const;
  void StartLookup();
  void HandleLookup(uint64_t last_order, const absl::StatusOr<LookupCoverage>& coverage);
  void AdvanceQueues();
  void ScheduleStallCheck();
  void ReportStalledOperations();
  absl::Status HandleTimeout(const WriteOperationRef& operation);

  const WriteServices& services_;
  CachedTable& table_;
  std::string partition_key_;

  std::deque<WriteOperationRef> unbound_operations_;
  bool is_checking_schema_ = false;

  std::vector<RowRun> unrouted_runs_;
  bool is_looking_up_ = false;
  // All three are valid for `routing_generation_` of the table's cache.
  std::vector<schema::KeyRange> blocked_ranges_;      // Of dropped tablets.
  std::vector<schema::TabletBounds> blocked_bounds_;  // Of split tablets.
  std::optional<uint64_t> routing_generation_;

  WriteThrottle::Queues queues_;  // None stays idle.
  WriteThrottle throttle_{services_, *this, queues_};
  std::vector<TabletId> timestamp_waiter_ids_;  // The first recent timestamp serves all of them.
  std::vector<TabletWriteQueue*> ready_queues_;
  bool is_advance_scheduled_ = false;
  bool is_stall_check_scheduled_ = false;
};

}  // namespace nyala::client
