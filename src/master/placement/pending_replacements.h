// The ReplaceReplica commands whose effect the catalog does not show yet.
#pragma once

#include "absl/container/btree_map.h"
#include "base/units.h"
#include "master/catalog/configuration.h"

namespace nyala::master {

struct Replacement {
  TabletId tablet_id;
  LogIndex expected_configuration_index = 0;
  ServerId old_server_id;  // Zero only adds a replica.
  ServerId new_server_id;
  bool is_repair = false;
  // The running time after which the command counts as lost. Unbounded while its call is open.
  Duration expiry_time = Duration::max();
};

// Placement counts these as load, and the planners send no second command for their tablets. Losing
// them is safe: the tablet's leader accepts one command per configuration index.
using PendingReplacements = absl::btree_map<TabletId, Replacement>;

}  // namespace nyala::master
