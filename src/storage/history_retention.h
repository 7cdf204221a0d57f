// Decides which superseded versions of one tablet's rows have expired.
#pragma once

#include <algorithm>

#include "storage/segment/segment.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

// The floor is the lowest timestamp that can be scanned, and never falls. A replica that may lag
// can have missed a longer retention. So its history expires by its last applied timestamp, unless
// its leader has confirmed the retention for a later time.
class HistoryRetention {
 public:
  struct Times {
    Timestamp server_timestamp = 0;
    Timestamp last_timestamp = 0;  // Of the tablet's last version.
  };

  HistoryRetention(const TabletStoreOptions& options, Timestamp floor)
      : duration_(options.history_retention), floor_(floor), may_lag_(options.may_lag) {}

  Duration duration() const { return duration_; }
  void SetDuration(Duration duration) { duration_ = duration; }

  Timestamp floor() const { return floor_; }
  // `oldest_pin` is the lowest timestamp that an open scan needs.
  Timestamp ComputeFloor(Times times, Timestamp oldest_pin) const;
  void RaiseFloor(Times times, Timestamp oldest_pin) { floor_ = ComputeFloor(times, oldest_pin); }
  // For a purge, which ignores the retention and the pins.
  void ForceFloor(Timestamp floor) { floor_ = std::max(floor_, floor); }

  // Whether a confirmation may let history expire. `may_have_superseded_rows` is about the memtable
  // and the live segments.
  bool NeedsConfirmation(Times times, const SegmentSet& segments,
                         bool may_have_superseded_rows) const;
  // The leader may know of a shorter retention.
  void RequestConfirmation() { is_confirmation_requested_ = true; }
  // The table's retention was `duration` at `time`.
  void ConfirmDuration(Duration duration, Timestamp time);

 private:
  // No scan needs the versions that ended at or before it.
  Timestamp ComputeExpiryTimestamp(Times times) const;

  Duration duration_;
  Timestamp floor_;
  Timestamp confirmed_expiry_timestamp_ = 0;
  const bool may_lag_;
  bool is_confirmation_requested_ = false;
};

}  // namespace nyala::storage
