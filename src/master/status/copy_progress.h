// Estimates the bytes and the time that the current repairs and moves still need.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "base/ids.h"
#include "base/units.h"

namespace nyala::master {

class Catalog;
class ClusterView;
class RepairPlanner;

struct CopyBacklog {
  uint64_t GetByteCount() const;

  size_t tablet_count = 0;
  absl::flat_hash_map<TabletId, uint64_t> sizes;         // Of a bounded number of those tablets.
  absl::flat_hash_map<ServerId, uint64_t> copied_bytes;  // What each server has received so far.
  std::optional<uint64_t>
      mean_tablet_bytes;  // Of the tablets that `sizes` lacks. Default: its mean.
};

// Takes time in proportion to the number of servers and tables.
CopyBacklog MeasureCopyBacklog(const Catalog& catalog, const ClusterView& view,
                               const RepairPlanner& planner, size_t unplanned_move_count);

// Many copies run at once and end at about the same time, so finished tablets alone would
// understate the progress. The bytes that servers have received for unfinished ones count too.
class CopyProgress {
 public:
  struct Sample {
    Duration time{};
    uint64_t remaining_bytes = 0;
    uint64_t done_bytes = 0;
  };

  // Called about once per second.
  void RecordBacklog(Duration time, CopyBacklog backlog);

  // Of the current or the last period of copies, oldest first.
  const std::deque<Sample>& samples() const { return samples_; }

  bool is_running() const { return backlog_.tablet_count != 0; }
  size_t tablet_count() const { return backlog_.tablet_count; }
  double GetBytesPerSecond() const;
  std::optional<double> EstimateSecondsLeft() const;

 private:
  uint64_t CountFinishedBytes(const CopyBacklog& next) const;

  CopyBacklog backlog_;
  uint64_t finished_bytes_ = 0;
  uint64_t partial_bytes_ = 0;
  std::deque<Sample> samples_;
};

}  // namespace nyala::master
