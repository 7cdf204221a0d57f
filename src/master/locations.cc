#include "master/locations.h"

#include <algorithm>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "rpc/location_page.h"
#include "schema/partition_schema.h"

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
      if (const ServerView* server = view_.FindServer(server_id)) {
        address.set_address(server->address);
      }
    }
    return entry->second;
  }

  const Catalog& catalog_;
  const ClusterView& view_;
  proto::GetLocationsResponse& response_;
  absl::flat_hash_map<ServerId, uint32_t> server_indexes_;
  rpc::IndexedLocation previous_;
};

// At most `max_count` tablets from request.partition_start() on, in partition key
// order.
std::vector<SlotLayout::Partition> ListPartitions(const Table& table,
                                                  const proto::GetLocationsRequest& request,
                                                  size_t max_count) {
  const auto& ranges = table.info.ranges();
  if (ranges.empty()) return {};
  // A start that is shorter than a bucket number sorts before that number padded with zeros.
  std::string start = request.partition_start();
  start.resize(std::max(start.size(), schema::kBucketBytes));
  const std::string_view start_range_key = std::string_view(start).substr(schema::kBucketBytes);
  const auto count_ranges_below = [&](std::string_view range_key) -> size_t {
    return std::partition_point(ranges.begin(), ranges.end(),
                                [&](const proto::KeyRange& range) {
                                  return !range.upper().empty() && range.upper() <= range_key;
                                }) -
           ranges.begin();
  };
  const proto::KeyRange& range_keys = request.range_keys();
  const size_t first_range_index = count_ranges_below(range_keys.lower());
  const size_t end_range_index = std::partition_point(ranges.begin(), ranges.end(),
                                                      [&](const proto::KeyRange& range) {
                                                        return range_keys.upper().empty() ||
                                                               range.lower() < range_keys.upper();
                                                      }) -
                                 ranges.begin();
  size_t range_index = std::max(count_ranges_below(start_range_key), first_range_index);
  uint32_t bucket = schema::PartitionSchema::GetBucket(start);

  std::vector<SlotLayout::Run> runs = table.slots.runs();
  std::vector<SlotLayout::Partition> partitions;
  for (; !runs.empty() && partitions.size() < max_count;
       ++bucket, range_index = first_range_index) {
    std::erase_if(runs, [&](const SlotLayout::Run& run) {
      return run.bucket_count <= bucket || std::max(run.first_range_index, first_range_index) >=
                                               std::min(run.end_range_index, end_range_index);
    });
    for (const SlotLayout::Run& run : runs) {
      range_index = std::max(range_index, run.first_range_index);
      while (range_index < std::min(run.end_range_index, end_range_index) &&
             partitions.size() < max_count) {
        partitions.push_back({range_index++, bucket});
      }
    }
  }
  return partitions;
}

}  // namespace

proto::GetLocationsResponse ListLocations(const Catalog& catalog, const ClusterView& view,
                                          const Table& table,
                                          const proto::GetLocationsRequest& request,
                                          size_t max_tablet_count, bool is_confirmed) {
  proto::GetLocationsResponse response;
  response.set_is_confirmed(is_confirmed);
  response.set_table_version(table.info.version());
  response.set_table_timestamp(table.info.timestamp());
  for (const SlotLayout::Run& run : table.slots.runs()) {
    proto::KeyRange& step = *response.add_bucket_steps();
    step.set_lower(table.info.ranges(static_cast<int>(run.first_range_index)).lower());
    step.set_bucket_count(run.bucket_count);
  }
  std::vector<SlotLayout::Partition> partitions =
      ListPartitions(table, request, max_tablet_count + 1);
  const auto get_range = [&](size_t index) -> const proto::KeyRange& {
    return table.info.ranges(static_cast<int>(index));
  };
  if (!request.partition_end().empty()) {
    std::erase_if(partitions, [&](SlotLayout::Partition partition) {
      const schema::KeyRange range{get_range(partition.range_index).lower()};
      return schema::MakePartition(partition.bucket, range).lower >= request.partition_end();
    });
  }
  response.set_has_more(partitions.size() > max_tablet_count);
  if (response.has_more()) partitions.pop_back();

  absl::btree_map<size_t, uint32_t> listed_range_indexes;
  for (const SlotLayout::Partition partition : partitions) {
    listed_range_indexes.try_emplace(partition.range_index);
  }
  for (auto& [range_index, listed_index] : listed_range_indexes) {
    listed_index = response.ranges_size();
    *response.add_ranges() = get_range(range_index);
  }
  std::vector<TabletId> tablet_ids(partitions.size());
  std::ranges::transform(partitions, tablet_ids.begin(), [&](SlotLayout::Partition partition) {
    return table.tablet_ids[table.slots.GetSlot(partition)];
  });

  PageBuilder builder(catalog, view, response);
  for (size_t index = 0; index < partitions.size(); ++index) {
    if (index + kPrefetchDistance < partitions.size()) {
      catalog.tablets().Prefetch(tablet_ids[index + kPrefetchDistance]);
      view.PrefetchLeader(tablet_ids[index + kPrefetchDistance]);
    }
    builder.AddTablet(tablet_ids[index], listed_range_indexes.at(partitions[index].range_index),
                      partitions[index].bucket);
  }
  return response;
}

}  // namespace nyala::master
