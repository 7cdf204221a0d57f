#include "master/placement/imbalance_survey.h"

#include <algorithm>

#include "master/placement/placement.h"

namespace nyala::master {
namespace {

constexpr size_t kMaxLookupsPerStep = 20'000;
// A target may have no peers yet, or only ones that are as empty as itself.
constexpr int kRandomSourcesPerTarget = 4;

}  // namespace

ImbalanceSurvey::ImbalanceSurvey(const Catalog& catalog, const ClusterView& view, Random& random)
    : catalog_(catalog), view_(view), random_(random), has_several_hosts_(view.HasSeveralHosts()) {
  const SpaceLedger space(view);
  ReplicaLoad::TableLoad totals(view.servers().size());
  for (const auto& [server_id, server] : view.servers()) {
    if (server.IsLive() && space.HasExcessBytes(unvisited_ids_.size()))
      server_ids_.insert(server_id);
    unvisited_ids_.push_back(server_id);
    if (server.AcceptsReplicas()) accepting_ids_.push_back(server_id);
    totals[server_id] = catalog.load().GetServerLoad(server_id).counts;
  }
  CompareCounts(totals, GetTotalTolerance);
}

bool ImbalanceSurvey::RunStep() {
  for (lookup_count_ = 0; lookup_count_ < kMaxLookupsPerStep; ++lookup_count_) {
    if (!unvisited_ids_.empty()) {
      if (SharesFailureDomainWithPeer(unvisited_ids_.back()))
        server_ids_.insert(unvisited_ids_.back());
      unvisited_ids_.pop_back();
      continue;
    }
    const auto table = catalog_.tables().upper_bound(last_table_id_);
    if (table == catalog_.tables().end()) return true;
    last_table_id_ = table->first;
    CompareCounts(catalog_.load().GetTableLoad(last_table_id_), GetTableTolerance);
  }
  return false;
}

void ImbalanceSurvey::CompareCounts(const ReplicaLoad::TableLoad& load,
                                    int32_t (*get_tolerance)(int32_t)) {
  if (accepting_ids_.empty()) return;
  lookup_count_ += load.size();
  size_t sum = 0;
  size_t holder_count = 0;
  int32_t min_count = INT32_MAX;
  int32_t max_count = 0;
  for (const auto& [server_id, counts] : load) {
    const ServerView* server = view_.FindServer(server_id);
    if (server == nullptr || !server->IsLive()) continue;
    max_count = std::max(max_count, counts.replica_count);
    if (!server->AcceptsReplicas()) continue;
    sum += counts.replica_count;
    ++holder_count;
    min_count = std::min(min_count, counts.replica_count);
  }
  if (holder_count < accepting_ids_.size()) min_count = 0;
  const auto mean_count = static_cast<int32_t>(sum / accepting_ids_.size());
  const int32_t tolerance = get_tolerance(mean_count);
  if (max_count - min_count <= tolerance) return;

  // Of two counts that differ by more than the tolerance, one is outside these limits.
  const int32_t high_count = mean_count + (tolerance + 1) / 2;
  const int32_t upper_limit = std::max(high_count, min_count + tolerance);
  const int32_t lower_limit = std::min(high_count, max_count) - tolerance;
  for (const auto& [server_id, counts] : load) {
    if (counts.replica_count > upper_limit && view_.IsServerLive(server_id))
      server_ids_.insert(server_id);
  }
  if (min_count >= lower_limit) return;
  lookup_count_ += accepting_ids_.size();
  for (const ServerId server_id : accepting_ids_) {
    const auto entry = load.find(server_id);
    if (entry == load.end() || entry->second.replica_count < lower_limit)
      AddSourcesForTarget(server_id);
  }
}

void ImbalanceSurvey::AddSourcesForTarget(ServerId target_id) {
  if (server_ids_.size() >= accepting_ids_.size()) return;
  for (const auto& [peer_id, tablet_count] :
       catalog_.load().GetServerLoad(target_id).shared_tablet_counts) {
    server_ids_.insert(peer_id);
  }
  for (int count = 0; count < kRandomSourcesPerTarget; ++count) {
    server_ids_.insert(accepting_ids_[random_.GenerateBelow(accepting_ids_.size())]);
  }
}

bool ImbalanceSurvey::SharesFailureDomainWithPeer(ServerId server_id) {
  const ServerView* server = view_.FindServer(server_id);
  if (server == nullptr) return false;
  const auto& peers = catalog_.load().GetServerLoad(server_id).shared_tablet_counts;
  lookup_count_ += peers.size();
  return std::ranges::any_of(peers, [&](const auto& entry) {
    const ServerView* peer = view_.FindServer(entry.first);
    return peer != nullptr &&
           ((!peer->location.empty() && peer->location == server->location) ||
            (has_several_hosts_ && !peer->host.empty() && peer->host == server->host));
  });
}

}  // namespace nyala::master
