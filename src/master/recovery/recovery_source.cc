#include "master/recovery/recovery_source.h"

#include <algorithm>
#include <tuple>

namespace nyala::master {

RecoverySource SelectRecoverySource(std::span<const RecoveryCandidate> candidates,
                                    ServerId previous_id) {
  RecoverySource source{std::ranges::max(candidates, {}, [&](const RecoveryCandidate& each) {
    return std::tuple(each.last_term, each.last_index, !each.is_corrupt,
                      each.server_id == previous_id, !each.is_quarantined);
  })};
  if (!source.replica.is_corrupt) return source;
  for (const RecoveryCandidate& candidate : candidates) {
    if (candidate.server_id != source.replica.server_id && !candidate.is_quarantined) {
      source.peer_ids.push_back(candidate.server_id);
    }
  }
  return source;
}

}  // namespace nyala::master
