#include "replication/health/degradation_status.h"

#include <algorithm>

namespace nyala::replication {
namespace {

struct ObserverCounts {
  size_t total = 0;
  size_t cut_off = 0;  // Those that report UNREACHABLE_FOR_PEERS.
};

// One observer cannot tell a bad link from a bad server. With more peers, two slow links to one
// server become likely too, but not two that are silent at the same time. The verdict outlasts that
// silence while both observers report any reason.
bool HasQuorum(ObserverCounts counts, size_t peer_count, bool was_degraded) {
  return counts.total >= (peer_count < 7 || was_degraded || counts.cut_off >= 2 ? 2 : 3);
}

DegradationStatusMap CollectCandidates(ServerId self_id, const ReportMap& reports,
                                       const DegradationStatusMap& previous,
                                       const absl::btree_set<ServerId>& stalled_ids) {
  const auto is_caused_by_stall = [&](const proto::Degradation& degradation) {
    const ServerId server_id(degradation.server_id());
    return degradation.reason() == proto::Degradation::UNREACHABLE_FOR_PEERS &&
           stalled_ids.contains(server_id) && !previous.contains(server_id);
  };
  DegradationStatusMap candidates;
  absl::btree_map<ServerId, ObserverCounts> observer_counts;
  for (const auto& [reporter_id, report] : reports) {
    // To a degraded server, healthy ones look slow.
    const bool is_trusted = !previous.contains(reporter_id);
    for (const proto::Degradation& observation : report->observations()) {
      if (is_caused_by_stall(observation)) continue;
      const ServerId server_id(observation.server_id());
      if (server_id == reporter_id) {
        candidates.try_emplace(server_id, DegradationStatus{observation});
      } else if (is_trusted && reports.contains(server_id)) {
        ObserverCounts& counts = observer_counts[server_id];
        ++counts.total;
        if (observation.reason() == proto::Degradation::UNREACHABLE_FOR_PEERS) ++counts.cut_off;
        if (!HasQuorum(counts, reports.size() - 1, previous.contains(server_id))) continue;
        DegradationStatus& status = candidates[server_id];
        if (!status.has_quorum) status = {observation, /*has_quorum=*/true};
      }
    }
    if (reporter_id == self_id) continue;
    // A server that is cut off from its observers learns their verdict from its other peers.
    for (const proto::Degradation& verdict : report->verdicts()) {
      if (is_caused_by_stall(verdict)) continue;
      const ServerId server_id(verdict.server_id());
      if (server_id == reporter_id || (server_id == self_id && is_trusted)) {
        candidates.try_emplace(server_id, DegradationStatus{verdict});
      }
    }
  }
  for (const auto& [reporter_id, report] : reports) {
    for (const proto::Degradation& observation : report->observations()) {
      const auto candidate = candidates.find(ServerId(observation.server_id()));
      if (candidate != candidates.end() &&
          observation.reason() == proto::Degradation::UNREACHABLE_FOR_PEERS) {
        candidate->second.cut_off_observer_ids.insert(reporter_id);
      }
    }
  }
  return candidates;
}

}  // namespace

DegradationStatusMap ComputeDegradationStatuses(ServerId self_id, const ReportMap& reports,
                                                const DegradationStatusMap& previous,
                                                const absl::btree_set<ServerId>& stalled_ids) {
  const DegradationStatusMap candidates =
      CollectCandidates(self_id, reports, previous, stalled_ids);
  const size_t max_count = (reports.size() - 1) / 2;
  DegradationStatusMap verdicts;
  // A server that has lost most of its peers has a low `max_count`, and needs its own verdict most.
  if (const auto own = candidates.find(self_id);
      own != candidates.end() && previous.contains(self_id) && max_count > 0) {
    verdicts.insert(*own);
  }
  for (const bool was_degraded : {true, false}) {
    for (const auto& [server_id, verdict] : candidates) {
      if (previous.contains(server_id) == was_degraded && verdicts.size() < max_count) {
        verdicts.emplace(server_id, verdict);
      }
    }
  }
  return verdicts;
}

}  // namespace nyala::replication
