#include "generator/range_dropper.h"

#include <algorithm>

namespace nyala::bench {
namespace {

constexpr double kPollSeconds = 0.1;

}  // namespace

bool RangeDropper::IsOldestRangeExpired() const {
  const TableModel& model = table_.model;
  if (model.is_rolling()) {
    return table_.ledger.issued_drop_count < model.GetRollCount(context_.clock.GetTime());
  }
  uint32_t min_row_count = UINT32_MAX;
  for (uint32_t owner = 0; owner < model.spec().writer_count; ++owner) {
    min_row_count =
        std::min(min_row_count, table_.ledger.appends[owner]->GetResolvedPrefix().row_count);
  }
  return table_.ledger.issued_drop_count + model.spec().retained_range_count <
         model.GetCurrentRange(min_row_count);
}

void RangeDropper::Run() {
  RunClock& clock = context_.clock;
  while (clock.WaitUntil(clock.GetTime() + kPollSeconds)) {
    if (!IsOldestRangeExpired()) continue;
    const double start_time = clock.GetTime();
    const absl::Status status = client_->DropRange(table_.ledger.issued_drop_count++);
    context_.latencies.RecordRequest(RequestKind::kDropRange, start_time, clock.GetTime(), 0,
                                     status);
    if (!status.ok()) return;
    ++table_.ledger.confirmed_drop_count;
  }
}

}  // namespace nyala::bench
