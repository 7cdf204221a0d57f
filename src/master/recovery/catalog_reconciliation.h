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
  struct TabletState {
    proto::DescribeTabletsResponse::Tablet description;
    ServerIds server_ids;  // Those that have a replica.
  };
  struct TableState {
    proto::DescribeTabletsResponse::Table description;
    schema::SchemaRef schema;
    std::map<TabletId, TabletState> tablets;
  };

  absl::Status AddResponse(const proto::DescribeTabletsResponse& response);

  std::map<TableId, TableState> tables;
  absl::btree_set<ServerId> server_ids;  // Those that have answered.
  size_t silent_server_count = 0;
  std::map<ServerId, std::string> member_addresses;
  FeatureLevel feature_level = 0;
};

struct ReconciledCatalog {
  proto::CatalogSnapshot snapshot;
  std::vector<std::string> findings;  // For the operator.
};

// A number above the IDs, versions and terms of every earlier catalog, including those of other
// recoveries from the same copy: none of them rises once per microsecond. It is below 2^53, so it
// is exact in JSON.
inline uint64_t ComputeFirstUnusedNumber(Timestamp timestamp) { return timestamp / 1000; }

// Recovers the DDL that left a trace in the tablets: new tables (without their names), new schemas,
// and added and dropped ranges. The result deletes only what was sealed or is dropped in the copy,
// and assigns no ID that a lost catalog may have assigned. `copy` may include commands that never
// committed. `timestamp` is the current one.
absl::StatusOr<ReconciledCatalog> ReconcileCatalog(const Catalog& copy,
                                                   const TabletInventory& inventory,
                                                   Timestamp timestamp);

}  // namespace nyala::master
