#include "tserver/write/row_reader.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/units.h"
#include "schema/row.h"

namespace nyala::tserver {
namespace {

// Amortizes the hand-off to a worker, and still spreads a large request over several.
constexpr size_t kKeysPerTask = 64;
// A flow with more keys in progress gets bulk lookups.
constexpr size_t kMaxUrgentKeyCount = 128;
constexpr uint64_t kMaxSmallValueBytes = 4 * kKiB;

}  // namespace

struct RowReader::Lookup {
  const LookupFlowId flow_id;
  const storage::TabletView view;
  std::vector<std::string> keys;
  const storage::ValueLimits limits;
  Callback on_done;
  const std::optional<MergeBudget> budget;
  const MonotonicTime deadline;
  Values values = Values(keys.size());  // Each slice writes its own.

  // Used on the loop only.
  size_t started_key_count = 0;
  size_t completed_key_count = 0;
  uint64_t value_bytes = 0;  // Of the completed slices, without tombstones, as for `limits`.
  absl::Status status = absl::OkStatus();
  std::vector<MergeBudget::Reservation> reservations = {};
};

struct RowReader::Slice {
  // Blocks.
  absl::Status ReadValues() {
    const std::optional<MergeBudget>& budget = lookup->budget;
    if (first_key == 0 && budget && budget->IsExhausted()) return MergeBudget::MakeExhaustedError();
    NYALA_ASSIGN_OR_RETURN(
        Values values,
        lookup->view.LookUpRows(std::span(lookup->keys).subspan(first_key, key_count), limits));
    for (const std::optional<std::string>& value : values) {
      if (!value) continue;
      value_bytes += value->size();
      if (schema::IsDeletedValue(*lookup->view.schema(), *value)) tombstone_bytes += value->size();
    }
    std::ranges::move(values, lookup->values.data() + first_key);
    if (budget) reservation = budget->ReserveBytes(value_bytes);
    return absl::OkStatus();
  }

  std::shared_ptr<Lookup> lookup;
  size_t first_key;
  size_t key_count;
  storage::ValueLimits limits;
  absl::Status status;  // A slice of a lookup that has failed is not read.
  uint64_t value_bytes = 0;
  uint64_t tombstone_bytes = 0;  // Part of `value_bytes`.
  MergeBudget::Reservation reservation = {};
};

RowReader::RowReader(const Runtime& runtime, uint32_t max_bulk_task_count)
    : clock_(runtime.clock),
      executor_(runtime.executor),
      max_bulk_task_count_(max_bulk_task_count),
      key_counter_(runtime.metrics.GetMetric("segment_lookup_keys_total")) {}

void RowReader::LookUpRows(LookupFlowId flow_id, storage::TabletView view,
                           std::vector<std::string> keys, storage::ValueLimits limits,
                           Callback on_done, std::optional<MergeBudget> budget,
                           MonotonicTime deadline) {
  const size_t key_count = keys.size();
  NYALA_CHECK(key_count > 0, "a lookup has no keys");
  auto lookup = std::make_shared<Lookup>(Lookup{flow_id, std::move(view), std::move(keys), limits,
                                                std::move(on_done), std::move(budget), deadline});
  Flow& flow = flows_[flow_id];
  flow.key_count += key_count;
  if (flow.key_count <= kMaxUrgentKeyCount) {
    urgent_slices_.push_back(TakeSlice(lookup, key_count));
    urgent_key_count_ += key_count;
    if (urgent_key_count_ >= kKeysPerTask) StartUrgentTask();
  } else {
    if (flow.queue.empty()) queued_flows_.push_back(&flow);
    flow.queue.push_back(std::move(lookup));
    queued_key_count_ += key_count;
    StartBulkTasks(kKeysPerTask);
  }
  if (std::exchange(is_start_scheduled_, true)) return;
  executor_.RunAfterIo([this] {
    is_start_scheduled_ = false;
    if (!urgent_slices_.empty()) StartUrgentTask();
    StartBulkTasks(1);
  });
}

std::shared_ptr<RowReader::Slice> RowReader::TakeSlice(const std::shared_ptr<Lookup>& lookup,
                                                       size_t max_key_count) {
  const size_t first_key = lookup->started_key_count;
  size_t key_count = lookup->keys.size() - first_key;
  if (lookup->status.ok()) key_count = std::min(key_count, max_key_count);
  lookup->started_key_count += key_count;
  // The completed slices precede this one, so every value up to the limit is read.
  storage::ValueLimits limits = lookup->limits;
  limits.key_count -= std::min(limits.key_count, first_key);
  if (lookup->value_bytes > limits.byte_count) limits.key_count = 0;
  limits.byte_count -= std::min(limits.byte_count, lookup->value_bytes);
  return std::make_shared<Slice>(Slice{lookup, first_key, key_count, limits, lookup->status});
}

void RowReader::StartUrgentTask() {
  urgent_key_count_ = 0;
  StartTask(std::exchange(urgent_slices_, {}), /*is_bulk=*/false);
}

// Each task may read up to the limit of its lookup. So a flow whose values may be large gets only a
// quarter of the tasks.
bool RowReader::CanStartBulkTask() const {
  return bulk_task_count_ < max_bulk_task_count_ &&
         (queued_flows_.front()->has_small_values ||
          bulk_task_count_ < std::max(max_bulk_task_count_ / 4, 2U));
}

void RowReader::StartBulkTasks(size_t min_key_count) {
  while (queued_key_count_ >= min_key_count && CanStartBulkTask()) {
    Flow& flow = *queued_flows_.front();
    queued_flows_.pop_front();
    const MonotonicTime now = clock_.GetMonotonicTime();
    Slices slices;
    for (size_t key_count = 0; key_count < kKeysPerTask && !flow.queue.empty();) {
      if (Lookup& lookup = *flow.queue.front(); now > lookup.deadline) {
        lookup.status.Update(absl::DeadlineExceededError("the request's timeout has expired"));
      }
      const Slice& slice =
          *slices.emplace_back(TakeSlice(flow.queue.front(), kKeysPerTask - key_count));
      key_count += slice.key_count;
      queued_key_count_ -= slice.key_count;
      if (slice.lookup->started_key_count == slice.lookup->keys.size()) flow.queue.pop_front();
    }
    if (!flow.queue.empty()) queued_flows_.push_back(&flow);
    ++bulk_task_count_;
    StartTask(std::move(slices), /*is_bulk=*/true);
  }
}

void RowReader::StartTask(Slices slices, bool is_bulk) {
  for (const std::shared_ptr<Slice>& slice : slices) {
    if (slice->status.ok()) key_counter_.Add(static_cast<int64_t>(slice->key_count));
  }
  Task work = [slices] {
    for (const std::shared_ptr<Slice>& slice : slices) {
      if (slice->status.ok()) slice->status = slice->ReadValues();
    }
  };
  executor_.RunOnWorker(is_bulk ? WorkQueue::kBulkRead : WorkQueue::kRead, std::move(work),
                        [this, slices = std::move(slices), is_bulk] {
                          for (const std::shared_ptr<Slice>& slice : slices) CompleteSlice(*slice);
                          if (!is_bulk) return;
                          --bulk_task_count_;
                          StartBulkTasks(1);
                        });
}

void RowReader::CompleteSlice(Slice& slice) {
  Lookup& lookup = *slice.lookup;
  lookup.status.Update(slice.status);
  lookup.value_bytes += slice.value_bytes - slice.tombstone_bytes;
  lookup.completed_key_count += slice.key_count;
  const auto flow = flows_.find(lookup.flow_id);
  // A slice past the byte limit reads no value, so it says nothing about their size.
  if (slice.value_bytes != 0 || lookup.limits.key_count == 0) {
    flow->second.has_small_values = slice.value_bytes <= slice.key_count * kMaxSmallValueBytes;
  }
  if (lookup.completed_key_count < lookup.keys.size()) {
    return lookup.reservations.push_back(std::move(slice.reservation));
  }
  slice.reservation.reset();
  lookup.reservations.clear();
  flow->second.key_count -= lookup.keys.size();
  if (flow->second.key_count == 0) flows_.erase(flow);
  if (!lookup.status.ok()) return lookup.on_done(std::move(lookup.keys), lookup.status);
  lookup.on_done(std::move(lookup.keys), std::move(lookup.values));
}

}  // namespace nyala::tserver
