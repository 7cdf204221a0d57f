// The tablet servers' descriptions of their replicas, merged by table and tablet.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "absl/container/btree_set.h"
#include "absl/status/status.h"
#include "master/catalog/catalog.h"
#include "proto/quarantine.pb.h"
#include "schema/schema.h"

namespace nyala::master {

// What a replica stores about its table.
struct ReportedDefinition {
  schema::SchemaRef schema;
  std::string partition_schema;
  uint64_t history_retention_ms = 0;
};

// The most recent state that any replica has.
struct ReportedTablet {
  TabletId GetRootId() const {
    return TabletId(description.has_lineage() ? description.lineage().root_tablet_id()
                                              : description.tablet_id());
  }

  proto::DescribeTabletsResponse::Tablet description;
  std::shared_ptr<const ReportedDefinition> definition;
  ServerIds server_ids;            // Those that have a replica.
  ServerIds splitting_server_ids;  // Those of them that will create the children of a split.
  bool is_omitted = true;  // An earlier recovery has stopped all of these replicas from serving.
};

using ReportedTablets = std::map<TabletId, ReportedTablet>;

struct TabletInventory {
  absl::Status AddResponse(const proto::DescribeTabletsResponse& response, ClusterId cluster_id);

  // The tablets with an absent replica whose state no majority of other replicas has described.
  absl::btree_set<TabletId> ListUndescribedTablets(const Catalog& copy) const;

  std::map<TableId, ReportedTablets> tables;
  absl::btree_set<TabletId> absent_tablet_ids;
  // The most recent one among each tablet's quarantined replicas.
  std::map<TabletId, proto::Configuration> quarantined_configurations;
  // By root, the quarantined children and parents. They have no `definition` or `server_ids`.
  std::map<TabletId, ReportedTablets> quarantined_split_tablets;
  FeatureLevel feature_level = 0;
  proto::AccessPolicy access_policy;  // The newest.

  // Every known tablet server. Each has either answered, or is in `lost_server_ids`.
  std::map<ServerId, std::string> server_addresses;
  absl::btree_set<ServerId> lost_server_ids;
  // Those of them to which a tablet can have moved after the copy.
  absl::btree_set<ServerId> lost_target_ids;
  // The operator's `--lost` names. `table-<ID>` is among them for each table whose tablets on
  // unknown servers may be replaced by empty ones.
  std::set<std::string> lost_names;
};

}  // namespace nyala::master
