// Measures the load of a server's tablets, for the masters' splits and placement.
#pragma once

#include <vector>

#include "absl/container/btree_set.h"
#include "base/ids.h"
#include "proto/master.pb.h"
#include "runtime/runtime.h"

namespace nyala::tserver {

class Tablet;
class TabletDirectory;

// Used on the loop only. Its cost follows the tablets with recent requests.
class LoadMeter {
 public:
  LoadMeter(const Clock& clock, const TabletDirectory& tablets, Duration window_duration)
      : clock_(clock),
        tablets_(tablets),
        window_duration_(window_duration),
        window_start_time_(clock.GetMonotonicTime()) {}

  // For each log entry that a replica applies, also on a follower.
  void RecordWrite(Tablet& tablet, uint64_t row_count, uint64_t byte_count);
  void RecordGet(Tablet& tablet, uint64_t key_count);
  void RecordScanPage(Tablet& tablet);

  void SetDataBytes(uint64_t byte_count) { report_.set_data_bytes(byte_count); }

  // The report lists the tablet for as long as it has excess clipped bytes.
  void CheckClippedBytes(Tablet& tablet);

  // Ends the current window if it is complete, and returns the report as of the last such end.
  const proto::LoadReport& UpdateReport();

 private:
  void ActivateTablet(Tablet& tablet);
  void ReportInflatedTablets();
  // Returns the leaders with load.
  std::vector<Tablet*> AverageLoads(Duration elapsed);
  void ReportLeaders(std::vector<Tablet*> leaders);

  const Clock& clock_;
  const TabletDirectory& tablets_;
  const Duration window_duration_;
  MonotonicTime window_start_time_;
  std::vector<TabletId> active_ids_;  // A replica that was replaced may be listed twice.
  absl::btree_set<TabletId> inflated_ids_;
  proto::LoadReport report_;
};

}  // namespace nyala::tserver
