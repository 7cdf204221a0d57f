// The cached tablets of one range of a table.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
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

// Maps each partition (a hash bucket of the range) to its tablets: its root, or descendants of the
// root that cover all primary keys. A location is packed into 32 bytes until a call needs its
// Tablet, which takes seven times as much. The handle of a tablet stays valid after its split.
class RangeLocations {
 public:
  RangeLocations(schema::KeyRange range, uint32_t bucket_count, ServerNumbering& numbering,
                 MonotonicTime creation_time)
      : range_(std::move(range)),
        bucket_count_(bucket_count),
        numbering_(numbering),
        creation_time_(creation_time),
        locations_(bucket_count) {}

  const schema::KeyRange& range() const { return range_; }
  uint32_t bucket_count() const { return bucket_count_; }

  // Rises when a cached tablet is replaced or removed, which shows that the range was dropped.
  uint64_t generation() const { return generation_; }

  // A master has listed the tablets of `bucket`. They may have been sealed since.
  bool IsPartitionListed(uint32_t bucket) const {
    return bucket < bucket_count_ && locations_[bucket].tablet_id;
  }
  // The tablets of `bucket` are listed, and none is dropped.
  bool IsPartitionUsable(uint32_t bucket) const;

  // Requires IsPartitionListed(). The tablet may be dropped, but is not split.
  TabletHandle FindHandle(uint32_t bucket, std::string_view primary_key) const {
    return split_partitions_.empty() ? TabletHandle{bucket} : FindDescendant(bucket, primary_key);
  }

  // Null if the tablet is not listed, or is dropped. Valid for as long as a result of GetTablet().
  const TabletRef* FindTablet(uint32_t bucket, std::string_view primary_key) {
    if (!IsPartitionListed(bucket)) return nullptr;
    const TabletRef& tablet = GetTablet(FindHandle(bucket, primary_key));
    return tablet->is_dropped ? nullptr : &tablet;
  }

  // Appends the tablets that overlap `primary_keys`, in key order, and at least one. Returns false
  // if the partition is not listed, or one of them is dropped.
  bool AppendPartitionTablets(uint32_t bucket, const schema::KeyRange& primary_keys,
                              std::vector<TabletHandle>& output) const;

  // The reference is valid until the next call of a non-const method.
  const TabletRef& GetTablet(TabletHandle handle) {
    if (!IsUnpacked(handle)) UnpackTablet(handle);
    return GetUnpacked(handle);
  }

  void PrefetchLocation(TabletHandle handle) const { __builtin_prefetch(&GetLocation(handle)); }
  TabletId GetTabletId(TabletHandle handle) const { return GetLocation(handle).tablet_id; }
  uint32_t GetBucket(TabletHandle handle) const;
  schema::TabletBounds GetBounds(TabletHandle handle) const;
  bool IsDropped(TabletHandle handle) const {
    return IsUnpacked(handle) && GetUnpacked(handle)->is_dropped;
  }
  Server* GetLeader(TabletHandle handle) const {
    return IsUnpacked(handle) ? GetUnpacked(handle)->leader
                              : numbering_.GetServer(GetLocation(handle).leader_number);
  }
  uint32_t GetLeaderNumber(TabletHandle handle) const;

  // `locations` are all tablets of one partition, and `server_numbers` are those of
  // `response.servers()`. Keeps the cached descendants of a listed tablet, unless their IDs are
  // below `first_certain_id`. Returns the number of new tablets.
  size_t ApplyPartition(const proto::GetLocationsResponse& response,
                        std::span<const rpc::IndexedLocation> locations, uint64_t first_certain_id,
                        std::span<const uint32_t> server_numbers, const ServerDirectory& servers);

  // Replaces `parent`, which is not retired, by the children in `error`, a valid TABLET_SPLIT.
  void ApplySplit(Tablet& parent, const proto::TabletError& error, ServerDirectory& servers);

  // Each listed partition is stale until ApplyPartition() gets it, or TakeStaleBucket() returns it.
  void MarkPartitionsStale();
  std::optional<uint32_t> TakeStaleBucket();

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

  struct Descendant {
    uint32_t bucket = 0;
    schema::KeyRange primary_keys;
  };

  TabletHandle FindDescendant(uint32_t bucket, std::string_view primary_key) const;
  const schema::KeyRange& GetPrimaryKeys(TabletHandle handle) const;
  // Replaces the tablet that starts at the same key, if there is one.
  TabletHandle AddDescendant(TabletId tablet_id, uint32_t bucket, schema::KeyRange primary_keys);
  bool IsOfCachedTree(const rpc::IndexedLocation& location, uint64_t first_certain_id) const;
  void ResetPartition(uint32_t bucket, TabletId root_id);
  void UpdateLocation(TabletHandle handle, const proto::GetLocationsResponse& response,
                      const rpc::IndexedLocation& location,
                      std::span<const uint32_t> server_numbers, const ServerDirectory& servers);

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
  PackedLocation& GetLocation(TabletHandle handle) {
    return locations_[static_cast<uint32_t>(handle)];
  }
  void RemoveUnpacked(uint32_t index);
  // Returns false, and changes nothing, if a value does not fit.
  template <typename Voters, typename GetNumber>
  static bool PackLocation(uint64_t term, uint64_t configuration_index, uint32_t leader_number,
                           const Voters& voters, GetNumber get_number, PackedLocation& output);

  const schema::KeyRange range_;
  const uint32_t bucket_count_;
  ServerNumbering& numbering_;
  const MonotonicTime creation_time_;
  std::vector<PackedLocation> locations_;  // By handle: each bucket's root, then `descendants_`.
  std::vector<Descendant> descendants_;
  // By bucket, the current tablets of each partition whose root is split, by their lower bounds.
  absl::flat_hash_map<uint32_t, absl::btree_map<std::string, TabletHandle>> split_partitions_;
  std::vector<TabletRef> tablets_;
  std::vector<bool> is_bucket_stale_;  // Empty if none is.
  uint64_t generation_ = 0;
  bool is_dropped_ = false;
};

using RangeLocationsRef = std::shared_ptr<RangeLocations>;

}  // namespace nyala::client
