// Maps partition keys to tablets and their servers.
#pragma once

#include "master/view/cluster_view.h"

namespace nyala::master {

// Takes time in proportion to the number of results.
proto::GetLocationsResponse ListLocations(const Catalog& catalog, const ClusterView& view,
                                          const Table& table,
                                          const proto::GetLocationsRequest& request,
                                          size_t max_tablet_count, bool is_confirmed);

}  // namespace nyala::master
