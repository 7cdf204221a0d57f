#include "client/routing/range_locations.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "schema/partition_schema.h"

namespace nyala::client {

uint32_t ServerNumbering::GetNumber(Server* server) {
  const auto [entry, is_new] = numbers_.try_emplace(server, servers_.size());
  if (is_new) servers_.push_back(server);
  return entry->second;
}

template <typename Voters, typename GetNumber>
bool RangeLocations::PackLocation(uint64_t term, uint64_t configuration_index,
                                  uint32_t leader_number, const Voters& voters,
                                  GetNumber get_number, PackedLocation& output) {
  if (term > UINT32_MAX || configuration_index > UINT32_MAX || leader_number > UINT16_MAX ||
      voters.size() > kMaxPackedVoterCount) {
    return false;
  }
  PackedLocation packed{.tablet_id = output.tablet_id,
                        .term = static_cast<uint32_t>(term),
                        .configuration_index = static_cast<uint32_t>(configuration_index),
                        .leader_number = static_cast<uint16_t>(leader_number)};
  for (size_t index = 0; index < voters.size(); ++index) {
    const uint32_t number = get_number(voters[index]);
    if (number > UINT16_MAX) return false;
    packed.voter_numbers[index] = static_cast<uint16_t>(number);
  }
  output = packed;
  return true;
}

uint32_t RangeLocations::GetBucket(TabletHandle handle) const {
  const auto index = static_cast<uint32_t>(handle);
  return index < bucket_count_ ? index : descendants_[index - bucket_count_].bucket;
}

const schema::KeyRange& RangeLocations::GetPrimaryKeys(TabletHandle handle) const {
  static const auto* const kAllKeys = new schema::KeyRange();
  const auto index = static_cast<uint32_t>(handle);
  return index < bucket_count_ ? *kAllKeys : descendants_[index - bucket_count_].primary_keys;
}

schema::TabletBounds RangeLocations::GetBounds(TabletHandle handle) const {
  return {schema::MakePartition(GetBucket(handle), range_), GetPrimaryKeys(handle)};
}

TabletHandle RangeLocations::FindDescendant(uint32_t bucket, std::string_view primary_key) const {
  const auto partition = split_partitions_.find(bucket);
  if (partition == split_partitions_.end()) return TabletHandle{bucket};
  const absl::string_view key(primary_key.data(), primary_key.size());
  return std::prev(partition->second.upper_bound(key))->second;
}

bool RangeLocations::IsPartitionUsable(uint32_t bucket) const {
  std::vector<TabletHandle> handles;
  return AppendPartitionTablets(bucket, {}, handles);
}

bool RangeLocations::AppendPartitionTablets(uint32_t bucket, const schema::KeyRange& primary_keys,
                                            std::vector<TabletHandle>& output) const {
  if (!IsPartitionListed(bucket)) return false;
  std::string_view key = primary_keys.lower;
  do {
    const TabletHandle handle = FindHandle(bucket, key);
    if (IsDropped(handle)) return false;
    output.push_back(handle);
    key = GetPrimaryKeys(handle).upper;
  } while (!key.empty() && primary_keys.Contains(key));
  return true;
}

uint32_t RangeLocations::GetLeaderNumber(TabletHandle handle) const {
  return IsUnpacked(handle) ? numbering_.GetNumber(GetUnpacked(handle)->leader)
                            : GetLocation(handle).leader_number;
}

TabletHandle RangeLocations::AddDescendant(TabletId tablet_id, uint32_t bucket,
                                           schema::KeyRange primary_keys) {
  const TabletHandle handle{static_cast<uint32_t>(locations_.size())};
  split_partitions_[bucket][primary_keys.lower] = handle;
  locations_.push_back({tablet_id});
  descendants_.push_back({bucket, std::move(primary_keys)});
  return handle;
}

void RangeLocations::ApplySplit(Tablet& parent, const proto::TabletError& error,
                                ServerDirectory& servers) {
  parent.is_split = true;
  const auto add_child = [&](uint64_t tablet_id, schema::KeyRange primary_keys,
                             const proto::LocationHint& hint) {
    Tablet& child = *GetTablet(
        AddDescendant(TabletId(tablet_id), GetBucket(parent.handle), std::move(primary_keys)));
    child.ApplyHint(hint, servers);
    child.unlisted_depth = static_cast<uint8_t>(std::min(parent.unlisted_depth + 1, UINT8_MAX));
    child.confirmation_time = parent.confirmation_time;
  };
  const proto::TabletSplit& split = error.split();
  const schema::KeyRange& keys = parent.bounds.primary_keys;
  add_child(split.left_tablet_id(), {keys.lower, split.split_key()}, error.left_hint());
  add_child(split.right_tablet_id(), {split.split_key(), keys.upper}, error.right_hint());
}

// Whether a location with the cached root is a cached tablet, an ancestor or a descendant. Only a
// recovery or a restore that has lost a split can make it none of those, or list an ancestor of a
// tablet from before it.
bool RangeLocations::IsOfCachedTree(const rpc::IndexedLocation& location,
                                    uint64_t first_certain_id) const {
  const TabletHandle handle =
      FindHandle(location.bucket,
                 location.lineage != nullptr ? location.lineage->key_start() : std::string_view());
  const uint64_t cached_id = GetTabletId(handle).value();
  if (cached_id > location.tablet_id && cached_id < first_certain_id) return false;
  if (location.lineage == nullptr) return true;
  const std::string& start = location.lineage->key_start();
  const std::string& end = location.lineage->key_end();
  const schema::KeyRange& cached = GetPrimaryKeys(handle);
  if (cached_id == location.tablet_id) return cached.lower == start && cached.upper == end;
  if (cached_id < location.tablet_id) {
    return end == cached.upper ? start != cached.lower : !end.empty() && cached.Contains(end);
  }
  return cached.lower == start && cached.upper != end &&
         GetPrimaryKeys(FindHandle(location.bucket, end)).lower == end;
}

void RangeLocations::ResetPartition(uint32_t bucket, TabletId root_id) {
  const TabletHandle root{bucket};
  if (IsPartitionListed(bucket)) ++generation_;
  if (IsUnpacked(root)) GetUnpacked(root)->is_dropped = true;
  if (split_partitions_.erase(bucket) != 0) {
    for (const TabletRef& tablet : tablets_) {
      tablet->is_dropped |= GetBucket(tablet->handle) == bucket;
    }
  }
  const uint32_t old_index = std::exchange(GetLocation(root), {root_id}).unpacked_index;
  if (old_index != kNotUnpacked) RemoveUnpacked(old_index);
}

size_t RangeLocations::ApplyPartition(const proto::GetLocationsResponse& response,
                                      std::span<const rpc::IndexedLocation> locations,
                                      uint64_t first_certain_id,
                                      std::span<const uint32_t> server_numbers,
                                      const ServerDirectory& servers) {
  const rpc::IndexedLocation& first = locations.front();
  const uint32_t bucket = first.bucket;
  if (!is_bucket_stale_.empty()) is_bucket_stale_[bucket] = false;
  const TabletId root_id(first.lineage != nullptr ? first.lineage->root_tablet_id()
                                                  : first.tablet_id);
  const bool is_new = locations_[bucket].tablet_id != root_id ||
                      !std::ranges::all_of(locations, [&](const rpc::IndexedLocation& location) {
                        return IsOfCachedTree(location, first_certain_id);
                      });
  if (is_new) ResetPartition(bucket, root_id);
  if (first.lineage == nullptr) {
    UpdateLocation(TabletHandle{bucket}, response, first, server_numbers, servers);
    return is_new ? 1 : 0;
  }

  // FindHandle() needs a complete cover, so it precedes every replacement.
  std::vector<TabletHandle> cached_handles(locations.size());
  std::ranges::transform(locations, cached_handles.begin(), [&](const auto& location) {
    return FindHandle(bucket, location.lineage->key_start());
  });
  const size_t old_count = descendants_.size();
  for (size_t index = 0; index < locations.size(); ++index) {
    const rpc::IndexedLocation& location = locations[index];
    const TabletId tablet_id(location.tablet_id);
    TabletHandle handle = cached_handles[index];
    if (GetTabletId(handle) > tablet_id) continue;
    if (GetTabletId(handle) < tablet_id) {
      // No master lists the ancestor any more, and its last voters were its children's first.
      Tablet& ancestor = *GetTablet(handle);
      if (!std::exchange(ancestor.is_split, true)) {
        ancestor.AddVoters(rpc::ExpandLocation(response, location), servers);
      }
      handle = AddDescendant(tablet_id, bucket,
                             {location.lineage->key_start(), location.lineage->key_end()});
    }
    UpdateLocation(handle, response, location, server_numbers, servers);
  }
  return descendants_.size() - old_count;
}

void RangeLocations::UpdateLocation(TabletHandle handle,
                                    const proto::GetLocationsResponse& response,
                                    const rpc::IndexedLocation& location,
                                    std::span<const uint32_t> server_numbers,
                                    const ServerDirectory& servers) {
  PackedLocation& packed = GetLocation(handle);
  const auto get_number = [&](uint32_t index) { return server_numbers[index]; };
  // Only a Tablet merges a location with what is newer.
  const bool supersedes_cache =
      !IsUnpacked(handle) && location.configuration_index >= packed.configuration_index &&
      location.term >= packed.term && (location.leader_index || packed.leader_number == 0);
  if (!supersedes_cache ||
      !PackLocation(location.term, location.configuration_index,
                    location.leader_index ? get_number(*location.leader_index) : 0,
                    location.voter_indexes, get_number, packed)) {
    GetTablet(handle)->ApplyLocation(rpc::ExpandLocation(response, location), servers);
  }
}

void RangeLocations::UnpackTablet(TabletHandle handle) {
  PackedLocation& packed = GetLocation(handle);
  packed.unpacked_index = static_cast<uint32_t>(tablets_.size());
  Tablet& tablet = *tablets_.emplace_back(std::make_shared<Tablet>());
  tablet.id = packed.tablet_id;
  tablet.handle = handle;
  tablet.bounds = GetBounds(handle);
  tablet.confirmation_time = creation_time_;
  tablet.term = packed.term;
  tablet.configuration_index = packed.configuration_index;
  tablet.leader = numbering_.GetServer(packed.leader_number);
  for (const uint16_t number : packed.voter_numbers) {
    if (number != 0) tablet.voters.push_back(numbering_.GetServer(number));
  }
  tablet.is_dropped = is_dropped_;
}

void RangeLocations::RemoveUnpacked(uint32_t index) {
  if (index + 1 < tablets_.size()) {
    tablets_[index] = std::move(tablets_.back());
    GetLocation(tablets_[index]->handle).unpacked_index = index;
  }
  tablets_.pop_back();
}

void RangeLocations::MarkPartitionsStale() {
  is_bucket_stale_.resize(bucket_count_);
  for (uint32_t bucket = 0; bucket < bucket_count_; ++bucket) {
    is_bucket_stale_[bucket] = IsPartitionListed(bucket);
  }
}

std::optional<uint32_t> RangeLocations::TakeStaleBucket() {
  for (uint32_t bucket = 0; bucket < is_bucket_stale_.size(); ++bucket) {
    if (!is_bucket_stale_[bucket]) continue;
    is_bucket_stale_[bucket] = false;
    return bucket;
  }
  is_bucket_stale_.clear();
  return std::nullopt;
}

void RangeLocations::PackIdleTablets() {
  const auto get_number = [&](Server* server) { return numbering_.GetNumber(server); };
  for (auto index = static_cast<uint32_t>(tablets_.size()); index-- > 0;) {
    const Tablet& tablet = *tablets_[index];
    if (tablets_[index].use_count() == 1 && !tablet.IsRetired() &&
        PackLocation(tablet.term, tablet.configuration_index, get_number(tablet.leader),
                     tablet.voters, get_number, GetLocation(tablet.handle))) {
      RemoveUnpacked(index);
    }
  }
}

void RangeLocations::MarkDropped() {
  is_dropped_ = true;
  ++generation_;
  for (const TabletRef& tablet : tablets_) tablet->is_dropped = true;
}

}  // namespace nyala::client
