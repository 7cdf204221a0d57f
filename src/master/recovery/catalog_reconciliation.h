// Brings an outdated copy of the catalog into line with the replicas on the tablet servers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "master/catalog/catalog.h"
#include "master/recovery/tablet_inventory.h"

namespace nyala::master {

// Replaces a tablet whose replicas were all on lost servers.
struct EmptyTablet {
  TabletId id;
  int table_index = 0;  // In CatalogSnapshot.tables.
  int range_index = 0;
  uint32_t bucket = 0;
  Configuration configuration;
  std::optional<proto::TabletLineage> lineage;  // Unset for a root.
};

struct ReconciledCatalog {
  proto::CatalogSnapshot snapshot;
  std::vector<EmptyTablet> empty_tablets;  // They must be created before `snapshot` is used.
  std::vector<std::string> findings;       // For the operator.
};

// Recovers the DDL that left a trace in the tablets: new tables (without their names), new schemas,
// added and dropped ranges, and splits. The result deletes only what was sealed or split, or is
// dropped in the copy, and assigns no ID that a lost catalog may have assigned. `copy` may include
// commands that never committed. `timestamp` is the current one, and `first_unused_number`, the
// time in microseconds, is above the IDs and table versions of every earlier catalog.
absl::StatusOr<ReconciledCatalog> ReconcileCatalog(const Catalog& copy,
                                                   const TabletInventory& inventory,
                                                   Timestamp timestamp,
                                                   uint64_t first_unused_number);

}  // namespace nyala::master
