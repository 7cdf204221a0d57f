#include "client/routing/range_locations.h"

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

schema::TabletBounds RangeLocations::GetBounds(TabletHandle handle) const {
  return {.partition = schema::MakePartition(static_cast<uint32_t>(handle), range_)};
}

uint32_t RangeLocations::GetLeaderNumber(TabletHandle handle) const {
  return IsUnpacked(handle) ? numbering_.GetNumber(GetUnpacked(handle)->leader)
                            : GetLocation(handle).leader_number;
}

bool RangeLocations::ApplyLocation(const proto::GetLocationsResponse& response,
                                   const rpc::IndexedLocation& location,
                                   std::span<const uint32_t> server_numbers,
                                   const ServerDirectory& servers) {
  const TabletHandle handle{location.bucket};
  PackedLocation& packed = locations_[location.bucket];
  const bool is_new = packed.tablet_id != TabletId(location.tablet_id);
  if (is_new) {
    if (packed.tablet_id) ++generation_;
    if (IsUnpacked(handle)) GetUnpacked(handle)->is_dropped = true;
    const uint32_t old_index = std::exchange(packed, {TabletId(location.tablet_id)}).unpacked_index;
    if (old_index != kNotUnpacked) RemoveUnpacked(old_index);
  }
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
  return is_new;
}

void RangeLocations::UnpackTablet(TabletHandle handle) {
  PackedLocation& packed = locations_[static_cast<uint32_t>(handle)];
  packed.unpacked_index = static_cast<uint32_t>(tablets_.size());
  Tablet& tablet = *tablets_.emplace_back(std::make_shared<Tablet>());
  tablet.id = packed.tablet_id;
  tablet.bounds = GetBounds(handle);
  tablet.term = packed.term;
  tablet.configuration_index = packed.configuration_index;
  tablet.leader = numbering_.GetServer(packed.leader_number);
  for (const uint16_t number : packed.voter_numbers) {
    if (number != 0) tablet.voters.push_back(numbering_.GetServer(number));
  }
  tablet.is_dropped = is_dropped_;
}

RangeLocations::PackedLocation& RangeLocations::GetLocation(const Tablet& tablet) {
  return locations_[schema::PartitionSchema::GetBucket(tablet.bounds.partition.lower)];
}

void RangeLocations::RemoveUnpacked(uint32_t index) {
  if (index + 1 < tablets_.size()) {
    tablets_[index] = std::move(tablets_.back());
    GetLocation(*tablets_[index]).unpacked_index = index;
  }
  tablets_.pop_back();
}

void RangeLocations::PackIdleTablets() {
  const auto get_number = [&](Server* server) { return numbering_.GetNumber(server); };
  for (auto index = static_cast<uint32_t>(tablets_.size()); index-- > 0;) {
    const Tablet& tablet = *tablets_[index];
    if (tablets_[index].use_count() == 1 && !tablet.is_dropped &&
        PackLocation(tablet.term, tablet.configuration_index, get_number(tablet.leader),
                     tablet.voters, get_number, GetLocation(tablet))) {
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
