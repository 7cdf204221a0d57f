// Brings an outdated copy of the catalog into line with the replicas on the tablet servers.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "master/catalog/catalog.h"
#include "proto/quarantine.pb.h"
#include "schema/schema.h"

namespace nyala::master {

// The most recent state that any replica has of each table and tablet.
struct TabletInventory {
  struct TabletState {
    proto::DescribeTabletsResponse::Tablet description;
    ServerIds server_ids;      // Those that have a replica.
    schema::SchemaRef schema;  // Null if no server has reported its version.
  };
  struct TableState {
    proto::DescribeTabletsResponse::Table description;
    schema::SchemaRef schema;
    schema::SchemaVersion min_schema_version = 0;  // Of all replicas.
    std::map<schema::SchemaVersion, uint64_t> history_retentions_ms;
    std::map<TabletId, TabletState> tablets;
  };

  absl::Status AddResponse(const proto::DescribeTabletsResponse& response);

  std::map<TableId, TableState> tables;
  absl::btree_set<ServerId> server_ids;  // Those that have answered.
  size_t silent_server_count = 0;
  // Another server has answered at their address, and may have their replicas in quarantine.
  absl::btree_set<ServerId> replaced_server_ids;
  // The servers whose replica of the tablet is absent, but may return from a damaged log.
  std::map<TabletId, ServerIds> absent_replicas;
  std::map<ServerId, std::string> member_addresses;
  FeatureLevel feature_level = 0;
  // What the servers know of CatalogSnapshot.unknown_tablet_id_bounds, from any earlier recovery.
  std::set<std::vector<uint64_t>> unknown_tablet_id_bounds;
};

struct ReconciledCatalog {
  proto::CatalogSnapshot snapshot;
  std::vector<std::string> findings;  // For the operator.
};

// Recovers the DDL that left a trace in the tablets: new tables (without their names), new schemas,
// and added and dropped ranges. The result deletes only what was sealed or is dropped in the copy,
// and assigns no ID that a lost catalog may have assigned. `copy` may include commands that never
// committed, the last at `copy_timestamp`. `timestamp` is the current one, and
// `first_unused_number`, the time in microseconds, is above the IDs and table versions of every
// earlier catalog.
absl::StatusOr<ReconciledCatalog> ReconcileCatalog(const Catalog& copy, Timestamp copy_timestamp,
                                                   const TabletInventory& inventory,
                                                   Timestamp timestamp,
                                                   uint64_t first_unused_number);

}  // namespace nyala::master
