// The cached location of one tablet.
#pragma once

#include <memory>

#include "absl/container/inlined_vector.h"
#include "client/routing/server_directory.h"
#include "proto/common.pb.h"
#include "proto/master.pb.h"
#include "schema/tablet_bounds.h"

namespace nyala::client {

// The leader only moves to a higher term, and the voters to a higher configuration index, so late
// hints and stale masters do no harm.
struct Tablet {
  void ApplyHint(const proto::LocationHint& hint, ServerDirectory& servers);
  void ApplyLocation(const proto::TabletLocation& location, const ServerDirectory& servers);

  TabletId id;
  schema::TabletBounds bounds;
  uint64_t term = 0;
  uint64_t configuration_index = 0;
  Server* leader = nullptr;
  absl::InlinedVector<Server*, 3> voters;  // In election order.
  bool is_dropped = false;                 // It is sealed, or its table no longer has it.
};

using TabletRef = std::shared_ptr<Tablet>;

}  // namespace nyala::client
