#include "rpc/location_page.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"
#include "schema/partition_schema.h"

namespace nyala::rpc {
namespace {

uint32_t ReadIndex(ByteReader& reader, uint64_t count) {
  const uint64_t index = reader.ReadVarint();
  if (index < count) return static_cast<uint32_t>(index);
  reader.MarkFailed();
  return 0;
}

bool AreRangesValid(const proto::GetLocationsResponse& response) {
  const std::string* previous_upper = nullptr;
  for (const proto::KeyRange& range : response.ranges()) {
    if (range.bucket_count() > schema::kMaxBucketCount ||
        (!range.upper().empty() && range.upper() <= range.lower()) ||
        (previous_upper != nullptr &&
         (previous_upper->empty() || range.lower() < *previous_upper))) {
      return false;
    }
    previous_upper = &range.upper();
  }
  return true;
}

// Returns false unless every lineage has a location, and those of each partition cover all keys.
bool AttachLineages(const proto::GetLocationsResponse& response,
                    std::vector<IndexedLocation>& locations) {
  auto lineage = response.lineages().begin();
  const IndexedLocation* left = nullptr;  // The previous location, if its partition continues.
  for (IndexedLocation& location : locations) {
    if (lineage == response.lineages().end()) break;
    if (lineage->tablet_id() != location.tablet_id) {
      if (left != nullptr) return false;
      continue;
    }
    const bool is_adjacent =
        left == nullptr
            ? lineage->key_start().empty()
            : left->range_index == location.range_index && left->bucket == location.bucket &&
                  left->lineage->root_tablet_id() == lineage->root_tablet_id() &&
                  left->lineage->key_end() == lineage->key_start();
    const bool is_last = lineage->key_end().empty();
    if (!is_adjacent || (!is_last && lineage->key_end() <= lineage->key_start())) return false;
    location.lineage = &*lineage++;
    left = is_last ? nullptr : &location;
  }
  return left == nullptr && lineage == response.lineages().end();
}

}  // namespace

void AppendLocation(const IndexedLocation& previous, const IndexedLocation& location,
                    std::string& output) {
  const auto& voters = location.voter_indexes;
  AppendVarint(output, location.tablet_id ^ previous.tablet_id, location.range_index,
               location.bucket - previous.bucket, location.term, location.configuration_index,
               voters.size(),
               std::find(voters.begin(), voters.end(), location.leader_index) - voters.begin());
  for (const uint32_t index : voters) AppendVarint(output, index);
}

absl::StatusOr<std::vector<IndexedLocation>> DecodeLocations(
    const proto::GetLocationsResponse& response) {
  constexpr size_t kTypicalLocationBytes = 10;
  std::vector<IndexedLocation> locations;
  locations.reserve(response.encoded_tablets().size() / kTypicalLocationBytes);
  ByteReader reader(response.encoded_tablets());
  uint64_t tablet_id = 0;
  uint32_t bucket = 0;
  while (!reader.empty()) {
    IndexedLocation& location = locations.emplace_back();
    location.tablet_id = tablet_id ^= reader.ReadVarint();
    location.range_index = ReadIndex(reader, response.ranges_size());
    location.bucket = bucket += ReadIndex(reader, schema::kMaxBucketCount);
    location.term = reader.ReadVarint();
    location.configuration_index = reader.ReadVarint();
    auto& voters = location.voter_indexes;
    voters.resize(reader.ReadCount());
    const uint64_t leader_rank = reader.ReadVarint();
    for (uint32_t& index : voters) index = ReadIndex(reader, response.servers_size());
    if (leader_rank < voters.size()) location.leader_index = voters[leader_rank];
    if (reader.ok() &&
        bucket >= response.ranges(static_cast<int>(location.range_index)).bucket_count()) {
      reader.MarkFailed();
    }
  }
  if (reader.ok() && AreRangesValid(response) && AttachLineages(response, locations)) {
    return locations;
  }
  return absl::UnavailableError("a master's page of tablet locations is malformed");
}

proto::TabletLocation ExpandLocation(const proto::GetLocationsResponse& response,
                                     const IndexedLocation& location) {
  const auto get_server_id = [&](uint32_t index) {
    return response.servers(static_cast<int>(index)).server_id();
  };
  const proto::KeyRange& range = response.ranges(static_cast<int>(location.range_index));
  schema::KeyRange partition =
      schema::MakePartition(location.bucket, {range.lower(), range.upper()});
  proto::TabletLocation output;
  output.set_tablet_id(location.tablet_id);
  output.set_partition_start(std::move(partition.lower));
  output.set_partition_end(std::move(partition.upper));
  output.set_term(location.term);
  output.set_configuration_index(location.configuration_index);
  if (location.leader_index) output.set_leader_id(get_server_id(*location.leader_index));
  for (const uint32_t index : location.voter_indexes) output.add_voter_ids(get_server_id(index));
  if (location.lineage != nullptr) *output.mutable_lineage() = *location.lineage;
  return output;
}

}  // namespace nyala::rpc
