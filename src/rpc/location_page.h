// The compact form of GetLocationsResponse.encoded_tablets.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "absl/status/statusor.h"
#include "proto/master.pb.h"

namespace nyala::rpc {

// A TabletLocation that refers to the `ranges`, `servers` and `lineages` of its response.
struct IndexedLocation {
  uint64_t tablet_id = 0;
  uint32_t range_index = 0;
  uint32_t bucket = 0;
  uint64_t term = 0;
  uint64_t configuration_index = 0;
  std::optional<uint32_t> leader_index;  // One of `voter_indexes`.
  absl::InlinedVector<uint32_t, 4> voter_indexes;
  const proto::TabletLineage* lineage = nullptr;  // Null for a root. Not part of the encoding.
};

// `previous` is empty for the first location. Buckets must not fall.
void AppendLocation(const IndexedLocation& previous, const IndexedLocation& location,
                    std::string& output);

// Every index and bucket of the result is valid, and the tablets of a partition cover its keys.
absl::StatusOr<std::vector<IndexedLocation>> DecodeLocations(
    const proto::GetLocationsResponse& response);

proto::TabletLocation ExpandLocation(const proto::GetLocationsResponse& response,
                                     const IndexedLocation& location);

}  // namespace nyala::rpc
