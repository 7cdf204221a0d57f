#include "tserver/write/row_reader.h"

#include <memory>
#include <utility>

namespace nyala::tserver {
namespace {

// Amortizes the hand-off to a worker, and still spreads a large request over several.
constexpr size_t kKeysPerTask = 64;

}  // namespace

RowReader::RowReader(const Runtime& runtime)
    : executor_(runtime.executor),
      key_counter_(runtime.metrics.GetMetric("segment_lookup_keys_total")) {}

void RowReader::LookUpRows(storage::TabletView view, std::vector<std::string> keys,
                           storage::ValueLimits limits, Callback on_done,
                           std::optional<MergeBudget> budget) {
  key_count_ += keys.size();
  lookups_.push_back(
      {std::move(view), std::move(keys), limits, std::move(on_done), std::move(budget)});
  if (key_count_ >= kKeysPerTask) {
    StartTask();
  } else if (!std::exchange(is_task_scheduled_, true)) {
    executor_.RunAfterIo([this] {
      is_task_scheduled_ = false;
      if (!lookups_.empty()) StartTask();
    });
  }
}

void RowReader::Lookup::ReadValues() {
  if (budget && budget->IsExhausted()) {
    values = MergeBudget::MakeExhaustedError();
    return;
  }
  values = view.LookUpRows(keys, limits);
  if (!budget || !values.ok()) return;
  uint64_t byte_count = 0;
  for (const std::optional<std::string>& value : *values) byte_count += value ? value->size() : 0;
  reservation = budget->ReserveBytes(byte_count);
}

void RowReader::StartTask() {
  key_counter_.Add(static_cast<int64_t>(std::exchange(key_count_, 0)));
  auto lookups = std::make_shared<std::vector<Lookup>>(std::exchange(lookups_, {}));
  executor_.RunOnWorker(
      WorkQueue::kRead,
      [lookups] {
        for (Lookup& lookup : *lookups) lookup.ReadValues();
      },
      [lookups] {
        for (Lookup& lookup : *lookups) {
          lookup.reservation.reset();
          lookup.on_done(std::move(lookup.keys), std::move(lookup.values));
        }
      });
}

}  // namespace nyala::tserver
