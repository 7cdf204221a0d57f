// Random writes and DDL on one table of the source, and the record of their results.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "unit/standby/two_sites.h"

namespace nyala::standby {

// The table has the key (id, label), where `id` determines `label`, and ranges of `id`. `amount`
// is unique to each write.
class SourceWorkload {
 public:
  static constexpr int64_t kKeyCount = 400;
  static constexpr int64_t kRangeSize = 100;

  struct Options {
    std::string table_name;
    bool has_version_column = false;
    bool changes_ranges = false;
  };

  struct KeyState {
    std::optional<int64_t> amount;    // Unset if the key has no row.
    std::optional<int64_t> revision;  // Of the row or its delete, with a version column.

    friend bool operator==(const KeyState&, const KeyState&) = default;
  };

  // Creates the table, and starts to write.
  SourceWorkload(TwoSites& sites, Options options);

  const Options& options() const { return options_; }
  const TableHandle& table() const { return *table_; }
  size_t acknowledged_count() const { return acknowledged_count_; }

  // Waits for the calls in progress.
  void Stop();

  // After Stop(). Leaves out the keys whose state depends on a write with an unknown outcome.
  std::map<int64_t, KeyState> ComputeStates(Timestamp timestamp) const;
  // Whether the range of `id` was dropped after `timestamp`.
  bool IsDroppedAfter(int64_t id, Timestamp timestamp) const;

  RowBatch MakeRow(int64_t id, std::optional<int64_t> amount, int64_t revision) const;

 private:
  struct Version {
    Timestamp timestamp = 0;
    KeyState state;
    bool is_unknown = false;  // It may have any timestamp from `timestamp` to the next drop.
    // The bounds of the number of drops of its range that precede it. The timestamp of a
    // provisional drop does not tell.
    size_t min_drop_count = 0;
    size_t max_drop_count = 0;
  };

  void ScheduleCall(Duration mean_delay, void (SourceWorkload::*start)());
  void StartWrite();
  void StartAlteration();
  TableAlteration ChooseAlteration();
  std::vector<Timestamp> ListDropTimestamps(int64_t id) const;

  TwoSites& sites_;
  simulation::SeededRandom& random_;
  const Options options_;
  TableHandleRef table_;
  bool is_stopped_ = false;
  int call_count_ = 0;
  int64_t next_number_ = 1;
  size_t acknowledged_count_ = 0;
  std::map<int64_t, size_t> requested_drop_counts_;  // By the index of the range.
  std::set<int64_t> busy_ids_;
  std::map<int64_t, std::vector<Version>> versions_;
};

}  // namespace nyala::standby
