#include "client/read/scan_tablets.h"

#include <numeric>

namespace nyala::client {

void ScanTablets::AddTablet(const RangeLocationsRef& range, TabletHandle handle) {
  if (ranges_.empty() || ranges_.back().locations != range) {
    ranges_.push_back({range, range->generation()});
  }
  slots_.push_back({static_cast<uint32_t>(ranges_.size() - 1), handle});
}

TabletRef ScanTablets::GetTablet(size_t index) { return UnpackTablet(slots_[index]); }

TabletRef ScanTablets::FindCurrentTablet(size_t index, std::string_view primary_key) {
  const Slot slot = slots_[index];
  const RangeLocations& range = *ranges_[slot.range_index].locations;
  return UnpackTablet(
      {slot.range_index, range.FindHandle(range.GetBucket(slot.handle), primary_key)});
}

TabletRef ScanTablets::UnpackTablet(Slot slot) {
  if (ExceedsWindow() && ++unpacked_count_ >= window_size_) {
    unpacked_count_ = 0;
    for (const Range& range : ranges_) range.locations->PackIdleTablets();
  }
  const Range& range = ranges_[slot.range_index];
  TabletRef tablet = range.locations->GetTablet(slot.handle);
  if (range.generation != range.locations->generation()) {
    tablet = std::make_shared<Tablet>(*tablet);
    tablet->is_dropped = true;
  }
  return tablet;
}

Server* ScanTablets::FindHealthyLeader(size_t index) const {
  const auto& [locations, generation] = ranges_[slots_[index].range_index];
  const TabletHandle handle = slots_[index].handle;
  if (generation != locations->generation() || locations->IsDropped(handle)) return nullptr;
  Server* leader = locations->GetLeader(handle);
  return IsHealthy(leader) ? leader : nullptr;
}

TabletId ScanTablets::GetTabletId(size_t index) const {
  return ranges_[slots_[index].range_index].locations->GetTabletId(slots_[index].handle);
}

schema::TabletBounds ScanTablets::GetBounds(size_t index) const {
  return ranges_[slots_[index].range_index].locations->GetBounds(slots_[index].handle);
}

uint64_t ScanTablets::ComputeBoundsChecksum(size_t index, TableId table_id) const {
  const schema::TabletBounds bounds = GetBounds(index);
  return schema::ComputeBoundsChecksum(table_id.value(), bounds.partition, bounds.primary_keys);
}

size_t ScanTablets::GetIndexByLeader(size_t rank) const {
  constexpr size_t kPrefetchDistance = 16;
  if (indexes_by_leader_.empty()) return rank;
  if (rank + 2 * kPrefetchDistance < size()) {
    __builtin_prefetch(&slots_[indexes_by_leader_[rank + 2 * kPrefetchDistance]]);
    const Slot slot = slots_[indexes_by_leader_[rank + kPrefetchDistance]];
    ranges_[slot.range_index].locations->PrefetchLocation(slot.handle);
  }
  return indexes_by_leader_[rank];
}

// A counting sort.
void ScanTablets::GroupByLeader() {
  if (!ExceedsWindow()) return;
  const auto get_leader_number = [&](Slot slot) {
    return ranges_[slot.range_index].locations->GetLeaderNumber(slot.handle);
  };
  std::vector<uint32_t> offsets;
  for (const Slot slot : slots_) {
    const uint32_t number = get_leader_number(slot);
    if (number >= offsets.size()) offsets.resize(number + 1);
    ++offsets[number];
  }
  std::inclusive_scan(offsets.begin(), offsets.end(), offsets.begin());
  indexes_by_leader_.resize(size());
  for (auto index = static_cast<uint32_t>(size()); index-- > 0;) {
    indexes_by_leader_[--offsets[get_leader_number(slots_[index])]] = index;
  }
}

}  // namespace nyala::client
