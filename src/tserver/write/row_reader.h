// Looks up rows in segments on worker threads.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/functional/any_invocable.h"
#include "absl/status/statusor.h"
#include "runtime/runtime.h"
#include "storage/tablet_view.h"
#include "tserver/write/merge_budget.h"

namespace nyala::tserver {

// The lookups of one loop iteration share worker tasks, whichever tablets they are for.
class RowReader {
 public:
  using Values = std::vector<std::optional<std::string>>;
  // Gets the keys again, and one value for each.
  using Callback = absl::AnyInvocable<void(std::vector<std::string>, absl::StatusOr<Values>)>;

  explicit RowReader(const Runtime& runtime);

  // `on_done` runs on the loop, never inside this call. The values count against `budget` until
  // then, and the lookup gives ResourceExhausted if `budget` is exhausted when it would start.
  void LookUpRows(storage::TabletView view, std::vector<std::string> keys,
                  storage::ValueLimits limits, Callback on_done,
                  std::optional<MergeBudget> budget = std::nullopt);

 private:
  struct Lookup {
    void ReadValues();  // Blocks.

    storage::TabletView view;
    std::vector<std::string> keys;
    storage::ValueLimits limits;
    Callback on_done;
    std::optional<MergeBudget> budget;
    absl::StatusOr<Values> values = Values();
    MergeBudget::Reservation reservation = {};
  };

  void StartTask();

  Executor& executor_;
  Metric& key_counter_;
  std::vector<Lookup> lookups_;
  size_t key_count_ = 0;
  bool is_task_scheduled_ = false;
};

}  // namespace nyala::tserver
