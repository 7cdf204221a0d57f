// Finds the tablets that the loss of one host or location would stop.
#pragma once

#include <cstddef>

#include "master/view/cluster_view.h"

namespace nyala::master {

// Counts the tablets with a majority of their replicas on one host or in one location, although the
// servers that accept replicas span enough of those to avoid it. It visits tablets only if two
// peers share a host or a location.
size_t CountConcentratedTablets(const Catalog& catalog, const ClusterView& view);

}  // namespace nyala::master
