#include "master/locations.h"

#include <algorithm>

#include "absl/container/flat_hash_set.h"
#include "master/catalog/encoded_field.h"
#include "schema/partition_schema.h"

namespace nyala::master {
namespace {

// Neighbors in partition key order have distant IDs, so each would be a cache miss.
constexpr size_t kPrefetchDistance = 8;

// Overwrites every field of `location` except the partition.
void FillLocation(const Catalog& catalog, const ClusterView& view, TabletId tablet_id,
                  proto::TabletLocation& location) {
  const auto newer = view.newer_configurations().find(tablet_id);
  const Configuration& configuration = newer != view.newer_configurations().end()
                                           ? newer->second
                                           : catalog.tablets().Find(tablet_id)->configuration;
  location.set_tablet_id(tablet_id.value());
  location.set_configuration_index(configuration.index);
  location.clear_voter_ids();
  for (const Member& member : configuration.members) {
    if (member.can_vote()) location.add_voter_ids(member.id.server_id.value());
  }
  const TabletLeader leader = view.GetLeader(tablet_id);
  const Member* member = configuration.FindMember(leader.server_id);
  location.set_term(leader.term.value());
  location.set_leader_id(member != nullptr && member->can_vote() ? leader.server_id.value() : 0);
}

void SetPartitionKey(size_t bucket, const std::string& range_key, std::string& partition_key) {
  partition_key.resize(schema::kBucketBytes + range_key.size());
  StoreFixed(partition_key.data(), __builtin_bswap32(static_cast<uint32_t>(bucket)));
  range_key.copy(partition_key.data() + schema::kBucketBytes, range_key.size());
}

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

void GetPartitionBounds(const proto::TableInfo& info, SlotLayout::Partition partition,
                        std::string& start, std::string& end) {
  const proto::KeyRange& range = info.ranges(static_cast<int>(partition.range_index));
  const uint32_t bucket = partition.bucket;
  SetPartitionKey(bucket, range.lower(), start);
  if (!range.upper().empty()) {
    SetPartitionKey(bucket, range.upper(), end);
  } else {
    SetPartitionKey(bucket + 1, {}, end);
  }
}

proto::EncodedMessage ListLocations(const Catalog& catalog, const ClusterView& view,
                                    const Table& table, const proto::GetLocationsRequest& request,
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
  const std::vector<SlotLayout::Partition> partitions =
      ListPartitions(table, request, max_tablet_count + 1);
  std::vector<TabletId> tablet_ids(partitions.size());
  std::ranges::transform(partitions, tablet_ids.begin(), [&](SlotLayout::Partition partition) {
    return table.tablet_ids[table.slots.GetSlot(partition)];
  });

  std::string encoded_tablets;
  proto::TabletLocation location;
  absl::flat_hash_set<uint64_t> named_ids;
  for (size_t index = 0; index < partitions.size(); ++index) {
    if (index + kPrefetchDistance < partitions.size()) {
      catalog.tablets().Prefetch(tablet_ids[index + kPrefetchDistance]);
      view.PrefetchLeader(tablet_ids[index + kPrefetchDistance]);
    }
    GetPartitionBounds(table.info, partitions[index], *location.mutable_partition_start(),
                       *location.mutable_partition_end());
    if (!request.partition_end().empty() && location.partition_start() >= request.partition_end()) {
      break;
    }
    if (index == max_tablet_count) {
      response.set_has_more(true);
      break;
    }
    FillLocation(catalog, view, tablet_ids[index], location);
    AppendEncodedField(encoded_tablets, proto::GetLocationsResponse::kTabletsFieldNumber, location);
    if (index == 0) encoded_tablets.reserve((encoded_tablets.size() + 24) * partitions.size());
    for (const uint64_t server_id : location.voter_ids()) {
      if (!named_ids.insert(server_id).second) continue;
      proto::ServerAddress& address = *response.add_servers();
      address.set_server_id(server_id);
      if (const ServerView* server = view.FindServer(ServerId(server_id))) {
        address.set_address(server->address);
      }
    }
  }
  return AddEncodedFields(response, std::move(encoded_tablets));
}

}  // namespace nyala::master
