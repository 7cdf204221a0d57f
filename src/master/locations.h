// Maps partition keys to tablets and their servers.
#pragma once

#include "master/cluster_view.h"
#include "schema/key_encoding.h"

namespace nyala::master {

// The partition key interval of the tablet at `slot`, which is range index * bucket_count + bucket.
schema::KeyRange GetSlotPartition(const proto::TableInfo& info, uint32_t bucket_count, size_t slot);

// Takes time in proportion to the number of results.
proto::GetLocationsResponse ListLocations(const Catalog& catalog, const ClusterView& view,
                                          const Table& table,
                                          const proto::GetLocationsRequest& request,
                                          size_t max_tablet_count);

}  // namespace nyala::master
