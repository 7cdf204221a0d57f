// Maps partition keys to tablets and their servers.
#pragma once

#include <string>

#include "master/view/cluster_view.h"

namespace nyala::master {

// The partition key interval of one tablet of `info`.
void GetPartitionBounds(const proto::TableInfo& info, SlotLayout::Partition partition,
                        std::string& start, std::string& end);

// Returns a GetLocationsResponse. Takes time in proportion to the number of results.
proto::EncodedMessage ListLocations(const Catalog& catalog, const ClusterView& view,
                                    const Table& table, const proto::GetLocationsRequest& request,
                                    size_t max_tablet_count, bool is_confirmed);

}  // namespace nyala::master
