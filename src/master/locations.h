// Maps partition keys to tablets and their servers.
#pragma once

#include "master/view/cluster_view.h"

namespace nyala::master {

// Fails if the client would take one child of a split tablet for its whole partition.
absl::Status CheckSplitSupport(const Table& table, const proto::GetLocationsRequest& request);

// Takes time in proportion to the number of results.
proto::GetLocationsResponse ListLocations(const Catalog& catalog, const ClusterView& view,
                                          const Table& table,
                                          const proto::GetLocationsRequest& request,
                                          size_t max_tablet_count, bool is_confirmed);

}  // namespace nyala::master
