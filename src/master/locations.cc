#include "master/locations.h"

#include <algorithm>

#include "schema/partition_schema.h"

namespace nyala::master {
namespace {

void AddLocation(const Catalog& catalog, const ClusterView& view, TabletId tablet_id,
                 schema::KeyRange partition, proto::GetLocationsResponse& response,
                 absl::btree_set<ServerId>& named_server_ids) {
  const auto newer = view.newer_configurations().find(tablet_id);
  const Configuration& configuration = newer != view.newer_configurations().end()
                                           ? newer->second
                                           : catalog.tablets().Find(tablet_id)->configuration;
  proto::TabletLocation& location = *response.add_tablets();
  location.set_tablet_id(tablet_id.value());
  location.set_partition_start(std::move(partition.lower));
  location.set_partition_end(std::move(partition.upper));
  location.set_configuration_index(configuration.index);
  for (const Member& member : configuration.members) {
    if (!member.IsVoter()) continue;
    location.add_voter_ids(member.server_id.value());
    named_server_ids.insert(member.server_id);
  }
  const TabletLeader leader = view.GetLeader(tablet_id);
  location.set_term(leader.term.value());
  const Member* leading_member = configuration.FindMember(leader.server_id);
  if (leading_member != nullptr && leading_member->IsVoter()) {
    location.set_leader_id(leader.server_id.value());
  }
}

}  // namespace

schema::KeyRange GetSlotPartition(const proto::TableInfo& info, uint32_t bucket_count,
                                  size_t slot) {
  const proto::KeyRange& range = info.ranges(static_cast<int>(slot / bucket_count));
  const auto bucket = static_cast<uint32_t>(slot % bucket_count);
  const auto encode_bucket = [](uint32_t value) {
    std::string bytes;
    AppendFixed(bytes, __builtin_bswap32(value));
    return bytes;
  };
  schema::KeyRange partition{encode_bucket(bucket) + range.lower()};
  if (!range.upper().empty()) {
    partition.upper = encode_bucket(bucket) + range.upper();
  } else if (bucket + 1 < bucket_count) {
    partition.upper = encode_bucket(bucket + 1);
  }
  return partition;
}

proto::GetLocationsResponse ListLocations(const Catalog& catalog, const ClusterView& view,
                                          const Table& table,
                                          const proto::GetLocationsRequest& request,
                                          size_t max_tablet_count) {
  proto::GetLocationsResponse response;
  response.set_table_version(table.info.version());
  response.set_table_timestamp(table.info.timestamp());
  const auto& ranges = table.info.ranges();
  if (ranges.empty()) return response;

  // A start that is shorter than a bucket number sorts before that number padded with zeros.
  std::string start = request.partition_start();
  start.resize(std::max(start.size(), schema::kBucketBytes));
  const std::string_view start_range_key = std::string_view(start).substr(schema::kBucketBytes);
  size_t range_index =
      std::partition_point(ranges.begin(), ranges.end(),
                           [&](const proto::KeyRange& range) {
                             return !range.upper().empty() && range.upper() <= start_range_key;
                           }) -
      ranges.begin();

  size_t bucket = schema::PartitionSchema::GetBucket(start);
  if (bucket >= table.bucket_count && ranges.rbegin()->upper().empty()) {
    bucket = table.bucket_count - 1;  // The last tablet's interval is unbounded.
    range_index = ranges.size() - 1;
  }

  absl::btree_set<ServerId> named_server_ids;
  while (bucket < table.bucket_count) {
    if (std::cmp_equal(range_index, ranges.size())) {
      range_index = 0;
      ++bucket;
      continue;
    }
    const size_t slot = range_index++ * table.bucket_count + bucket;
    schema::KeyRange partition = GetSlotPartition(table.info, table.bucket_count, slot);
    if (!request.partition_end().empty() && partition.lower >= request.partition_end()) break;
    if (std::cmp_equal(response.tablets_size(), max_tablet_count)) {
      response.set_has_more(true);
      break;
    }
    AddLocation(catalog, view, table.tablet_ids[slot], std::move(partition), response,
                named_server_ids);
  }
  for (const ServerId server_id : named_server_ids) {
    proto::ServerAddress& address = *response.add_servers();
    address.set_server_id(server_id.value());
    if (const ServerView* server = view.FindServer(server_id)) address.set_address(server->address);
  }
  return response;
}

}  // namespace nyala::master
