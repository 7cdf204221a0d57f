// The tablets that a scan reads, at 8 bytes each. See journal/decisions/location-cache.md.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "client/routing/range_locations.h"

namespace nyala::client {

class ScanTablets {
 public:
  ScanTablets() = default;
  // A scan of more than `window_size` tablets keeps at most twice as many of them unpacked.
  explicit ScanTablets(size_t window_size) : window_size_(window_size) {}

  void AddTablet(const RangeLocationsRef& range, TabletHandle handle);

  size_t size() const { return slots_.size(); }
  bool empty() const { return slots_.empty(); }

  bool ExceedsWindow() const { return size() > window_size_; }

  // Null unless the tablet is current, and its cached leader is healthy.
  Server* FindHealthyLeader(size_t index) const;

  // The result is dropped if the tablet's range has been replaced since AddTablet().
  TabletRef GetTablet(size_t index);
  // Likewise, but after a split the descendant that has `primary_key`, which is within the bounds.
  TabletRef FindCurrentTablet(size_t index, std::string_view primary_key);
  TabletId GetTabletId(size_t index) const;
  schema::TabletBounds GetBounds(size_t index) const;
  uint64_t ComputeBoundsChecksum(size_t index, TableId table_id) const;

  // Makes GetIndexByLeader() list the tablets of each leader together. Does nothing unless
  // ExceedsWindow().
  void GroupByLeader();
  // Also starts to load the tablets of the next ranks into the processor's cache.
  size_t GetIndexByLeader(size_t rank) const;

  // The number of calls that may start. A full window reopens with a quarter of it free.
  size_t GetWindowRoom(size_t open_call_count) const {
    if (!ExceedsWindow()) return SIZE_MAX;
    return open_call_count <= window_size_ - window_size_ / 4 ? window_size_ - open_call_count : 0;
  }

 private:
  struct Range {
    RangeLocationsRef locations;
    uint64_t generation = 0;
  };

  struct Slot {
    uint32_t range_index = 0;
    TabletHandle handle{};
  };

  TabletRef UnpackTablet(Slot slot);

  size_t window_size_ = 0;
  size_t unpacked_count_ = 0;  // Since idle tablets were last packed.
  std::vector<Range> ranges_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> indexes_by_leader_;
};

}  // namespace nyala::client
