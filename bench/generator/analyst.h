// One analyst, which scans the recent rows of an events table.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "generator/run_context.h"

namespace nyala::bench {

// Rotates through three kinds of scan: without a timestamp, at the timestamp of the latest
// acknowledged write, and a repetition of the first kind's last scan.
class Analyst : public TrafficSource {
 public:
  Analyst(RunContext& context, uint32_t analyst_index, std::unique_ptr<TableClient> client);

  void Run() override;

 private:
  struct Snapshot {
    uint64_t timestamp;
    uint32_t first_range;
    RowSetDigest digest;
  };

  void RunScan(uint64_t scan_index, double start_time);

  RunContext& context_;
  const TableState& table_;
  uint32_t analyst_index_;
  std::optional<Snapshot> last_snapshot_;
  std::unique_ptr<TableClient> client_;
};

}  // namespace nyala::bench
