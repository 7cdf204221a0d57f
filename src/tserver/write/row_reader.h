// Looks up rows in segments on worker threads.
#pragma once

#include <compare>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "runtime/runtime.h"
#include "storage/tablet_view.h"
#include "tserver/write/merge_budget.h"

namespace nyala::tserver {

// The unit of fairness: the gets of one table, or its writes.
struct LookupFlowId {
  TableId table_id;
  bool is_for_writes = false;

  friend auto operator<=>(const LookupFlowId&, const LookupFlowId&) = default;
};

// The lookups of a flow with few keys in progress start in the same loop iteration, and share
// worker tasks. All others are *bulk* lookups. They are cut into slices for a bounded number of
// parallel tasks, which serve the flows round-robin. See journal/decisions/cold-lookups.md.
class RowReader {
 public:
  using Values = std::vector<std::optional<std::string>>;
  // Gets the keys again, and one value for each.
  using Callback = absl::AnyInvocable<void(std::vector<std::string>, absl::StatusOr<Values>)>;

  RowReader(const Runtime& runtime, uint32_t max_bulk_task_count);

  // `on_done` runs on the loop, never inside this call. The values count against `budget` until
  // then, and the lookup gives ResourceExhausted if `budget` is exhausted when it would start. Each
  // parallel task may read up to `limits.byte_count`. A bulk lookup that still has queued keys at
  // `deadline` gives DeadlineExceeded.
  void LookUpRows(LookupFlowId flow_id, storage::TabletView view, std::vector<std::string> keys,
                  storage::ValueLimits limits, Callback on_done,
                  std::optional<MergeBudget> budget = std::nullopt,
                  MonotonicTime deadline = MonotonicTime::max());

 private:
  struct Lookup;
  struct Slice;
  using Slices = std::vector<std::shared_ptr<Slice>>;

  struct Flow {
    size_t key_count = 0;                       // Of its lookups in progress.
    std::deque<std::shared_ptr<Lookup>> queue;  // Bulk lookups with keys that no slice has.
    bool has_small_values = false;              // By its last completed slice.
  };

  // Takes at most `max_key_count` of the keys that no slice has.
  static std::shared_ptr<Slice> TakeSlice(const std::shared_ptr<Lookup>& lookup,
                                          size_t max_key_count);
  void StartUrgentTask();
  // Requires a queued flow.
  bool CanStartBulkTask() const;
  void StartBulkTasks(size_t min_key_count);
  void StartTask(Slices slices, bool is_bulk);
  void CompleteSlice(Slice& slice);

  const Clock& clock_;
  Executor& executor_;
  const uint32_t max_bulk_task_count_;
  Metric& key_counter_;
  std::map<LookupFlowId, Flow> flows_;
  std::deque<Flow*> queued_flows_;  // Those whose queue is not empty, in the order of service.
  size_t queued_key_count_ = 0;
  uint32_t bulk_task_count_ = 0;
  Slices urgent_slices_;
  size_t urgent_key_count_ = 0;
  bool is_start_scheduled_ = false;
};

}  // namespace nyala::tserver
