// Tells a tablet that its table is about to get ranges, so that scans can exclude unknown ranges
// while no master answers. See journal/bugs/rolling-scan-needs-masters.md.
#pragma once

#include <cstdint>

#include "base/callback_guard.h"
#include "master/master_context.h"

namespace nyala::master {

// Any one tablet from schema::FindFirstAdditionRecordRange() on logs the record, and a client asks
// all of them.
class AdditionRecorder {
 public:
  // For the operation that `table` has now.
  AdditionRecorder(MasterContext& context, const Table& table);

  // Returns whether the operation may end its stage in this step.
  bool RunStep(const Table& table);

 private:
  void SendRecord(const Table& table, TabletId tablet_id);

  MasterContext& context_;
  const bool is_needed_;
  uint64_t recorded_version_ = 0;  // The table's, when the last confirmed record was sent.
  uint64_t call_count_ = 0;
  Duration next_call_time_{};
  CallbackGuard guard_;
};

}  // namespace nyala::master
