// The cached tablets of one range of a table.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "client/routing/tablet.h"
#include "rpc/location_page.h"
#include "schema/tablet_bounds.h"

namespace nyala::client {

// Gives the servers of a table small numbers. 0 is no server.
class ServerNumbering {
 public:
  uint32_t GetNumber(Server* server);
  Server* GetServer(uint32_t number) const { return servers_[number]; }
  uint32_t server_count() const { return static_cast<uint32_t>(servers_.size() - 1); }

 private:
  std::vector<Server*> servers_ = {nullptr};
  absl::flat_hash_map<Server*, uint32_t> numbers_ = {{nullptr, 0}};
};

// Identifies a listed tablet of one RangeLocations. Its value has no meaning outside that class.
enum class TabletHandle : uint32_t {};

// Maps each partition (a hash bucket of the range) to its tablets. A location is packed into 32
// bytes until a call needs its Tablet, which takes seven times as much.
class RangeLocations {
 public:
  RangeLocations(schema::KeyRange range, uint32_t bucket_count, ServerNumbering& numbering)
      : range_(std::move(range)), numbering_(numbering), locations_(bucket_count) {}

  const schema::KeyRange& range() const { return range_; }
  uint32_t bucket_count() const { return static_cast<uint32_t>(locations_.size()); }

  // Rises when a cached tablet is replaced or removed, which shows that the range was dropped.
  uint64_t generation() const { return generation_; }

  // A master has listed the tablets of `bucket`. They may have been sealed since.
  bool IsPartitionListed(uint32_t bucket) const {
    return bucket < locations_.size() && locations_[bucket].tablet_id;
  }
  // The tablets of `bucket` are listed, and none is dropped.
  bool IsPartitionUsable(uint32_t bucket) const {
    return IsPartitionListed(bucket) && !IsDropped(TabletHandle{bucket});
  }

  // Null if the tablet is not listed, or is dropped. Valid for as long as a result of GetTablet().
  const TabletRef* FindTablet(uint32_t bucket, std::string_view primary_key) {
    if (!IsPartitionUsable(bucket)) return nullptr;
    const TabletRef& tablet = GetTablet(TabletHandle{bucket});
    return tablet->bounds.primary_keys.Contains(primary_key) ? &tablet : nullptr;
  }

  // Appends in primary key order. Returns false, and appends nothing, unless IsPartitionUsable().
  bool AppendPartitionTablets(uint32_t bucket, std::vector<TabletHandle>& output) const {
    if (!IsPartitionUsable(bucket)) return false;
    output.push_back(TabletHandle{bucket});
    return true;
  }

  // The reference is valid until the next call of a non-const method.
  const TabletRef& GetTablet(TabletHandle handle) {
    if (!IsUnpacked(handle)) UnpackTablet(handle);
    return GetUnpacked(handle);
  }

  void PrefetchLocation(TabletHandle handle) const { __builtin_prefetch(&GetLocation(handle)); }
  TabletId GetTabletId(TabletHandle handle) const { return GetLocation(handle).tablet_id; }
  schema::TabletBounds GetBounds(TabletHandle handle) const;
  bool IsDropped(TabletHandle handle) const {
    return IsUnpacked(handle) && GetUnpacked(handle)->is_dropped;
  }
  Server* GetLeader(TabletHandle handle) const {
    return IsUnpacked(handle) ? GetUnpacked(handle)->leader
                              : numbering_.GetServer(GetLocation(handle).leader_number);
  }
  uint32_t GetLeaderNumber(TabletHandle handle) const;

  // `server_numbers` are those of `response.servers()`. Returns whether the tablet is new.
  bool ApplyLocation(const proto::GetLocationsResponse& response,
                     const rpc::IndexedLocation& location, std::span<const uint32_t> server_numbers,
                     const ServerDirectory& servers);

  // Frees the Tablet objects that nothing else refers to.
  void PackIdleTablets();

  void MarkDropped();

  // When one of the tablets last served a write, or the request that precedes one.
  MonotonicTime confirmation_time = MonotonicTime::min();

 private:
  static constexpr uint32_t kNotUnpacked = UINT32_MAX;
  static constexpr size_t kMaxPackedVoterCount = 5;

  struct PackedLocation {
    TabletId tablet_id;
    uint32_t unpacked_index = kNotUnpacked;  // Into `tablets_`. If set, the rest is outdated.
    uint32_t term = 0;
    uint32_t configuration_index = 0;
    uint16_t leader_number = 0;
    std::array<uint16_t, kMaxPackedVoterCount> voter_numbers{};
  };

  const PackedLocation& GetLocation(TabletHandle handle) const {
    return locations_[static_cast<uint32_t>(handle)];
  }
  bool IsUnpacked(TabletHandle handle) const {
    return GetLocation(handle).unpacked_index != kNotUnpacked;
  }
  const TabletRef& GetUnpacked(TabletHandle handle) const {
    return tablets_[GetLocation(handle).unpacked_index];
  }
  void UnpackTablet(TabletHandle handle);
  PackedLocation& GetLocation(const Tablet& tablet);
  void RemoveUnpacked(uint32_t index);
  // Returns false, and changes nothing, if a value does not fit.
  template <typename Voters, typename GetNumber>
  static bool PackLocation(uint64_t term, uint64_t configuration_index, uint32_t leader_number,
                           const Voters& voters, GetNumber get_number, PackedLocation& output);

  const schema::KeyRange range_;
  ServerNumbering& numbering_;
  std::vector<PackedLocation> locations_;  // By bucket.
  std::vector<TabletRef> tablets_;
  uint64_t generation_ = 0;
  bool is_dropped_ = false;
};

using RangeLocationsRef = std::shared_ptr<RangeLocations>;

}  // namespace nyala::client
