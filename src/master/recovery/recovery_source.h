// Selects the replica from which a forced recovery rebuilds a tablet.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"

namespace nyala::master {

struct RecoveryCandidate {
  ServerId server_id;
  // Of the last entry in its log.
  uint64_t last_term = 0;
  LogIndex last_index = 0;
  bool is_corrupt = false;
  bool is_quarantined = false;
  TabletId ancestor_id;  // Unless zero, the replica is one of this split tablet.
};

struct RecoverySource {
  RecoveryCandidate replica;
  // If `replica` is corrupt: the other servers that can serve a copy, which may have its lost rows.
  std::vector<ServerId> peer_ids;
};

// Takes the most recent log. Among equal ones it prefers an intact replica, then that of
// `previous_id`, which an earlier request has selected, and then one outside of quarantine.
// `candidates` must not be empty.
RecoverySource SelectRecoverySource(std::span<const RecoveryCandidate> candidates,
                                    ServerId previous_id);

}  // namespace nyala::master
