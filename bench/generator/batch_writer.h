// One of the workload's writers.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "generator/key_distribution.h"
#include "generator/random.h"
#include "generator/row_writes.h"
#include "generator/run_context.h"

namespace nyala::bench {

class BatchWriter : public TrafficSource {
 public:
  // Adds the ledger of `owner` to `table`.
  BatchWriter(RunContext& context, TableState& table, uint32_t owner,
              std::unique_ptr<TableClient> client);

  // Writes this writer's share of the table's preload_row_count, untimed.
  absl::Status Preload();
  void Run() override;

 private:
  void RunOpenLoop();
  void RunClosedLoop();
  uint32_t DrawRowCount();
  PreparedWrite PrepareBatch(uint32_t row_count, double start_time);
  PreparedWrite PrepareShipments(uint32_t row_count, double start_time);

  RunContext& context_;
  TableState& table_;
  uint32_t owner_;
  Random random_;
  std::optional<KeyDistribution> keys_;
  double rows_per_second_;
  PendingCounter pending_;
  std::unique_ptr<TableClient> client_;
};

}  // namespace nyala::bench
