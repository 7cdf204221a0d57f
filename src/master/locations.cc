#include "master/locations.h"

#include <algorithm>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_cat.h"
#include "rpc/location_page.h"

namespace nyala::master {
namespace {

// Neighbors in partition key order have distant IDs, so each would be a cache miss.
constexpr size_t kPrefetchDistance = 8;

class PageBuilder {
 public:
  PageBuilder(const Catalog& catalog, const ClusterView& view,
              proto::GetLocationsResponse& response)
      : catalog_(catalog), view_(view), response_(response) {}

  void AddTablet(TabletId tablet_id, uint32_t range_index, uint32_t bucket) {
    const auto newer = view_.newer_configurations().find(tablet_id);
    const Configuration& configuration = newer != view_.newer_configurations().end()
                                             ? newer->second
                                             : catalog_.tablets().Find(tablet_id)->configuration;
    const TabletLeader leader = view_.GetLeader(tablet_id);
    rpc::IndexedLocation location{tablet_id.value(), range_index, bucket, leader.term.value(),
                                  configuration.index};
    for (const Member& member : configuration.members) {
      if (!member.can_vote()) continue;
      location.voter_indexes.push_back(GetServerIndex(member.id.server_id));
      if (member.id.server_id == leader.server_id) {
        location.leader_index = location.voter_indexes.back();
      }
    }
    rpc::AppendLocation(previous_, location, *response_.mutable_encoded_tablets());
    previous_ = std::move(location);
  }

 private:
  uint32_t GetServerIndex(ServerId server_id) {
    const auto [entry, is_new] = server_indexes_.try_emplace(server_id, server_indexes_.size());
    if (is_new) {
      proto::ServerAddress& address = *response_.add_servers();
      address.set_server_id(server_id.value());
      address.set_address(view_.GetRoutingAddress(server_id));
    }
    return entry->second;
  }

  const Catalog& catalog_;
  const ClusterView& view_;
  proto::GetLocationsResponse& response_;
  absl::flat_hash_map<ServerId, uint32_t> server_indexes_;
  rpc::IndexedLocation previous_;
};

}  // namespace

absl::Status CheckSplitSupport(const Table& table, const proto::GetLocationsRequest& request) {
  if (request.supports_splits() || table.children.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      "table '", table.info.name(),
      "' has split tablets, which need a client of release 0.6.0 or later; upgrade this client"));
}

proto::GetLocationsResponse ListLocations(const Catalog& catalog, const ClusterView& view,
                                          const Table& table,
                                          const proto::GetLocationsRequest& request,
                                          size_t max_tablet_count, bool is_confirmed) {
  proto::GetLocationsResponse response;
  response.set_is_confirmed(is_confirmed);
  response.set_table_version(table.info.version());
  response.set_table_timestamp(table.info.timestamp());
  if (const auto& bounds = catalog.unknown_tablet_id_bounds(); !bounds.empty()) {
    response.set_first_certain_tablet_id(bounds.back());
  }
  for (const int range_index : table.layout.ListBucketStepRanges()) {
    const proto::KeyRange& range = table.info.ranges(range_index);
    proto::KeyRange& step = *response.add_bucket_steps();
    step.set_lower(range.lower());
    step.set_bucket_count(range.bucket_count());
  }
  const auto [roots, has_more] = table.layout.ListOverlappingTablets(
      table.info, {request.partition_start(), request.partition_end()},
      {request.range_keys().lower(), request.range_keys().upper()}, max_tablet_count);
  std::vector<TabletId> tablet_ids;
  std::vector<TabletPosition> tablets;
  tablet_ids.reserve(roots.size());
  tablets.reserve(roots.size());
  auto root = roots.begin();
  for (; root != roots.end() && tablets.size() < max_tablet_count; ++root) {
    table.children.AppendTablets(table.root_ids[root->slot], tablet_ids);
    tablets.resize(tablet_ids.size(), *root);
  }
  response.set_has_more(has_more || root != roots.end());

  absl::btree_map<int, uint32_t> listed_range_indexes;
  for (const TabletPosition& tablet : tablets) listed_range_indexes.try_emplace(tablet.range_index);
  for (auto& [range_index, listed_index] : listed_range_indexes) {
    listed_index = response.ranges_size();
    *response.add_ranges() = table.info.ranges(range_index);
  }

  response.set_lists_all_splits(is_confirmed && std::ranges::none_of(tablet_ids, [&](TabletId id) {
                                  return catalog.reserved_splits().contains(id);
                                }));

  PageBuilder builder(catalog, view, response);
  for (size_t index = 0; index < tablets.size(); ++index) {
    if (index + kPrefetchDistance < tablets.size()) {
      catalog.tablets().Prefetch(tablet_ids[index + kPrefetchDistance]);
      view.PrefetchLeader(tablet_ids[index + kPrefetchDistance]);
    }
    builder.AddTablet(tablet_ids[index], listed_range_indexes.at(tablets[index].range_index),
                      tablets[index].bucket);
    if (const proto::TabletLineage* lineage = table.children.FindLineage(tablet_ids[index])) {
      *response.add_lineages() = *lineage;
    }
  }
  return response;
}

}  // namespace nyala::master
