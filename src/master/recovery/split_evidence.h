// Reconstructs the splits of a table's partitions for a recovery of the catalog.
#pragma once

#include "master/recovery/tablet_evidence.h"

namespace nyala::master {

// Makes `partition`, the evidence of a root, stand for all of the root's descendants. Those come
// from `table` in `copy`, and from `reported_tablets`, which are the partition's tablets that have
// a replica. A tablet is current unless one with a higher ID overlaps it, so a parent never serves
// beside a child.
void CollectSplitEvidence(const Catalog& copy, const Table& table,
                          const ReportedTablets& reported_tablets, const TabletInventory& inventory,
                          TabletEvidence& partition);

// Adds to the `reported_tablets` of `partition` the splits that only quarantined replicas have,
// where no tablet has a majority. Returns whether there may be any.
bool AddQuarantinedSplits(const TabletEvidence& partition, const TabletInventory& inventory,
                          bool includes_children, ReportedTablets& reported_tablets);

}  // namespace nyala::master
