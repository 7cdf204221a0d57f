// Drops the old time ranges of a table with rows_per_range or range_duration.
#pragma once

#include <memory>
#include <utility>

#include "generator/run_context.h"

namespace nyala::bench {

// With range_duration, it follows the schedule of TableModel. With rows_per_range, it keeps the
// slowest writer's current range and retained_range_count ranges before it, which are all that late
// rows reach; every writer of the table must then be in this process.
class RangeDropper : public TrafficSource {
 public:
  RangeDropper(RunContext& context, TableState& table, std::unique_ptr<TableClient> client)
      : context_(context), table_(table), client_(std::move(client)) {}

  void Run() override;

 private:
  bool IsOldestRangeExpired() const;

  RunContext& context_;
  TableState& table_;
  std::unique_ptr<TableClient> client_;
};

}  // namespace nyala::bench
