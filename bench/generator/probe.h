// Writes to chosen tablets of one table, so that no outage goes unseen.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "generator/random.h"
#include "generator/run_context.h"

namespace nyala::bench {

// A victim probe sends rounds of one row for each selected tablet. A round ends with its slowest
// tablet, so the highest latency is the longest outage of any tablet. An unaffected probe sends
// single rows to tablets that have no replica on a victim.
class Probe : public TrafficSource {
 public:
  // Finds one key in each tablet of `table`.
  static absl::StatusOr<std::unique_ptr<Probe>> Connect(RunContext& context, TableState& table,
                                                        ProbeKind kind);

  Probe(RunContext& context, TableState& table, ProbeKind kind,
        std::unique_ptr<TableClient> client);

  // Updates the selection for the tablets' current locations, and returns its size. A victim probe
  // adds the tablets that `victims` lead, or every tablet if `victims` is empty. Of a rolling
  // table, only the writable ranges are selected. Thread-safe.
  absl::StatusOr<size_t> SelectTablets(const std::set<std::string>& victims);
  // Writes to one in `rounds_per_cycle` of the selected tablets, in rotation. Thread-safe, until
  // the clock stops.
  void SendRound(double start_time);

  void Run() override;

 private:
  absl::Status FindKeys();
  absl::StatusOr<std::vector<RowLocation>> LocateKeys(std::span<const uint32_t> indexes);
  absl::StatusOr<size_t> UpdateSelection();
  // Updates the selection after each roll of a rolling table, until the clock stops.
  void FollowRolls();
  bool IsKeyWritable(uint32_t index, double time) const;
  void SendSingleRow(double start_time);

  RunContext& context_;
  TableState& table_;
  ProbeKind kind_;
  uint32_t owner_;
  Random random_;
  std::vector<uint32_t> key_indexes_;  // One for each tablet.
  // Guards `victims_`, and is held during UpdateSelection().
  std::mutex selection_mutex_;
  std::set<std::string> victims_;
  // Also keeps the writes in the order of their versions.
  std::mutex mutex_;
  std::vector<uint32_t> selected_indexes_;
  size_t round_count_ = 0;
  PendingCounter pending_;
  std::unique_ptr<TableClient> client_;
};

}  // namespace nyala::bench
