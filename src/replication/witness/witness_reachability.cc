#include "replication/witness/witness_reachability.h"

#include <algorithm>

#include "absl/container/btree_set.h"

namespace nyala::replication {
namespace {

constexpr Duration kEvaluationInterval = 10ms;
// A call is late after the least suspicion timeout and this many typical response times.
constexpr int kLateResponseTimeCount = 2;
// Within this time and that delay, most false suspicions end. So do the elections after a verdict
// of the peers, with which a handover could split the votes.
constexpr Duration kMinQuorumLossDuration = 80ms;

}  // namespace

void WitnessReachability::OnFrameReceived() {
  const MonotonicTime now = environment_.GetTime();
  // A leader master without witnesses must still report which ones are missing.
  if (now < next_evaluation_time_ || environment_.options.is_master) return;
  next_evaluation_time_ = now + kEvaluationInterval;
  Evaluate();
}

void WitnessReachability::Evaluate() {
  const Duration delay = environment_.options.suspicion_timeout +
                         kLateResponseTimeCount * liveness_.typical_response_time();
  absl::btree_set<ServerId> witness_ids = publisher_.ListLateWitnesses(delay);
  // A starting server waits for its witnesses anyway, and must keep its rank in the first
  // elections.
  const bool is_quorum_late =
      liveness_.is_serving() && !witness_ids.empty() && !publisher_.HasQuorumWithout(witness_ids);
  // This server monitors only a few of its peers, and would suspect the others far later.
  if (is_quorum_late) {
    for (const ServerId witness_id : witness_ids) liveness_.ProbeSilentServer(witness_id, delay);
  }
  // A witness that is only slow to sync delays the other replicas just as much. One that is no peer
  // sends no heartbeats, so it counts as unreachable if another one is.
  const auto is_unreachable = [&](ServerId witness_id) {
    return liveness_.IsSuspect(witness_id) ||
           (!liveness_.IsRunning(witness_id) && publisher_.GetFailureDuration(witness_id) > 0s);
  };
  if (std::ranges::none_of(witness_ids, is_unreachable)) witness_ids.clear();
  absl::erase_if(witness_ids, [&](ServerId witness_id) {
    return liveness_.IsRunning(witness_id) && !is_unreachable(witness_id);
  });

  const MonotonicTime now = environment_.GetTime();
  if (is_quorum_late && !publisher_.HasQuorumWithout(witness_ids)) {
    quorum_loss_time_ = quorum_loss_time_.value_or(now);
  } else {
    quorum_loss_time_.reset();
  }
  const bool is_cut_off = quorum_loss_time_ && (is_cut_off_ || now - *quorum_loss_time_ >=
                                                                   kMinQuorumLossDuration + delay);
  if (std::exchange(is_cut_off_, is_cut_off) == is_cut_off) return;
  if (is_cut_off) {
    environment_.runtime.metrics.CountEvent("witness_quorum_losses_total");
    environment_.runtime.logger.LogWarning(
        "Giving up all leaderships, because these witnesses are unreachable: %s",
        publisher_.FormatServers(witness_ids));
  }
  on_change_(is_cut_off);
}

}  // namespace nyala::replication
