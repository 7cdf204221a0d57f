// Brings an outdated copy of the catalog into line with the replicas on the tablet servers.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "master/catalog/catalog.h"
#include "proto/quarantine.pb.h"
#include "schema/schema.h"

namespace nyala::master {

// The most recent state that any replica has of each table and tablet.
struct TabletInventory {
  struct TableState {
    proto::DescribeTabletsResponse::Table description;
    schema::SchemaRef schema;
    std::map<TabletId, proto::DescribeTabletsResponse::Tablet> tablets;
  };

  absl::Status AddResponse(const proto::DescribeTabletsResponse& response);

  std::map<TableId, TableState> tables;
  absl::btree_set<ServerId> server_ids;
};

struct ReconciledCatalog {
  proto::CatalogSnapshot snapshot;
  std::vector<std::string> findings;  // For the operator.
};

// Recovers the DDL that left a trace in the tablets: new tables (without their names), new schemas,
// and added and dropped ranges. Only a sealed tablet counts as dropped in the result, and no ID
// that the lost catalog may have assigned is assigned again. `timestamp` is the current one.
absl::StatusOr<ReconciledCatalog> ReconcileCatalog(const Catalog& copy,
                                                   const TabletInventory& inventory,
                                                   Timestamp timestamp);

}  // namespace nyala::master
