#include "master/placement/failure_domains.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"

namespace nyala::master {
namespace {

// The hosts, or the locations. A server with an empty name is a domain of its own.
class FailureDomains {
 public:
  FailureDomains(const ClusterView& view, std::string ServerView::*name) {
    absl::flat_hash_map<std::string_view, size_t> indexes_by_name;
    for (const auto& [server_id, server] : view.servers()) {
      const size_t new_index = accepting_counts_.size();
      const size_t index = (server.*name).empty()
                               ? new_index
                               : indexes_by_name.try_emplace(server.*name, new_index).first->second;
      if (index == new_index) accepting_counts_.push_back(0);
      if (server.AcceptsReplicas()) ++accepting_counts_[index];
      indexes_[server_id] = index;
    }
  }

  bool HasPeersInOneDomain(const Catalog& catalog) const {
    if (accepting_counts_.size() == indexes_.size()) return false;
    return std::ranges::any_of(indexes_, [&](const auto& server) {
      const auto& peers = catalog.load().GetServerLoad(server.first).shared_tablet_counts;
      return std::ranges::any_of(peers, [&](const auto& peer) {
        const auto entry = indexes_.find(peer.first);
        return entry != indexes_.end() && entry->second == server.second;
      });
    });
  }

  // Whether that many replicas fit without a majority in any domain.
  bool CanSpreadReplicas(size_t replica_count) const {
    size_t capacity = 0;
    for (const size_t count : accepting_counts_) capacity += std::min(count, replica_count / 2);
    return capacity >= replica_count;
  }

  bool HasMajorityInOneDomain(const Configuration& configuration) const {
    absl::InlinedVector<size_t, kMaxReplicationFactor + 1> member_indexes;
    for (const Member& member : configuration.members) {
      const auto entry = indexes_.find(member.id.server_id);
      if (entry != indexes_.end()) member_indexes.push_back(entry->second);
    }
    return std::ranges::any_of(member_indexes, [&](size_t index) {
      return std::cmp_greater(std::ranges::count(member_indexes, index),
                              configuration.members.size() / 2);
    });
  }

 private:
  absl::flat_hash_map<ServerId, size_t> indexes_;
  std::vector<size_t> accepting_counts_;  // Of servers, by domain index.
};

}  // namespace

size_t CountConcentratedTablets(const Catalog& catalog, const ClusterView& view) {
  std::vector<FailureDomains> shared_domains;
  for (const auto name : {&ServerView::host, &ServerView::location}) {
    FailureDomains domains(view, name);
    if (domains.HasPeersInOneDomain(catalog)) shared_domains.push_back(std::move(domains));
  }
  size_t tablet_count = 0;
  for (const auto& [table_id, table] : catalog.tables()) {
    size_t table_count = 0;
    for (const FailureDomains& domains : shared_domains) {
      if (!domains.CanSpreadReplicas(table.GetReplicationFactor())) continue;
      table_count = std::max<size_t>(
          table_count, std::ranges::count_if(table.tablet_ids, [&](TabletId tablet_id) {
            return domains.HasMajorityInOneDomain(catalog.tablets().Find(tablet_id)->configuration);
          }));
    }
    tablet_count += table_count;
  }
  return tablet_count;
}

}  // namespace nyala::master
