// The cached location of one tablet.
#pragma once

#include <cstdint>
#include <memory>

#include "absl/container/inlined_vector.h"
#include "client/routing/server_directory.h"
#include "proto/common.pb.h"
#include "proto/master.pb.h"
#include "schema/tablet_bounds.h"

namespace nyala::client {

// Identifies a tablet of one RangeLocations. Its value has no meaning outside that class.
enum class TabletHandle : uint32_t {};

// The leader only moves to a higher term, and the voters to a higher configuration index, so late
// hints and stale masters do no harm.
struct Tablet {
  void ApplyHint(const proto::LocationHint& hint, ServerDirectory& servers);
  void ApplyLocation(const proto::TabletLocation& location, const ServerDirectory& servers);
  void AddVoters(const proto::TabletLocation& location, const ServerDirectory& servers);

  // Whether other tablets, or none, have its keys now.
  bool IsRetired() const { return is_dropped || is_split; }

  TabletId id;
  schema::TabletBounds bounds;
  uint64_t bounds_checksum = 0;  // Zero until the first call computes it.
  uint64_t term = 0;
  uint64_t configuration_index = 0;
  Server* leader = nullptr;
  absl::InlinedVector<Server*, 3> voters;  // In election order.
  bool is_dropped = false;                 // It is sealed, or its table no longer has it.
  bool is_split = false;                   // The cache has descendants for all of its keys.
  bool has_stale_voters = false;           // Its leader has named other followers.
  uint8_t unlisted_depth = 0;  // The splits since the last ancestor that a master has listed.
  TabletHandle handle{};
  // It had not split by this time, as far as its leader or a master has shown.
  MonotonicTime confirmation_time;
};

using TabletRef = std::shared_ptr<Tablet>;

}  // namespace nyala::client
