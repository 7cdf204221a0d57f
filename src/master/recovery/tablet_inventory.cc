#include "master/recovery/tablet_inventory.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/check.h"
#include "schema/partition_schema.h"

namespace nyala::master {
namespace {

void MergeDescription(const proto::DescribeTabletsResponse::Tablet& replica,
                      proto::DescribeTabletsResponse::Tablet& merged) {
  merged.set_is_sealed(merged.is_sealed() || replica.is_sealed());
  merged.set_has_rows(merged.has_rows() || replica.has_rows());
  merged.set_has_released_rows(merged.has_released_rows() || replica.has_released_rows());
  if (replica.has_split() && !merged.is_split_applied()) {
    *merged.mutable_split() = replica.split();
    merged.set_is_split_applied(replica.is_split_applied());
  }
  merged.set_max_dropped_tablet_id(
      std::max(merged.max_dropped_tablet_id(), replica.max_dropped_tablet_id()));
  if (replica.configuration().index() > merged.configuration().index()) {
    *merged.mutable_configuration() = replica.configuration();
  }
}

}  // namespace

absl::Status TabletInventory::AddResponse(const proto::DescribeTabletsResponse& response,
                                          ClusterId cluster_id) {
  feature_level = std::max(feature_level, response.feature_level());
  if (response.access_policy().version() > access_policy.version()) {
    access_policy = response.access_policy();
  }
  for (const uint64_t id : response.absent_tablet_ids()) absent_tablet_ids.emplace(id);
  for (const proto::QuarantinedDirectory& directory : response.quarantined_directories()) {
    if (ClusterId(directory.cluster_id()) != cluster_id) continue;
    for (const auto& replica : directory.replicas()) {
      proto::Configuration& newest = quarantined_configurations[TabletId(replica.tablet_id())];
      if (replica.configuration().index() >= newest.index()) newest = replica.configuration();
    }
  }
  for (const auto& directory : response.quarantined_split_tablets()) {
    if (ClusterId(directory.cluster_id()) != cluster_id) continue;
    for (const auto& replica : directory.tablets()) {
      const ReportedTablet tablet{replica};
      ReportedTablets& partition = quarantined_split_tablets[tablet.GetRootId()];
      MergeDescription(
          replica,
          partition.insert({TabletId(replica.tablet_id()), tablet}).first->second.description);
    }
  }
  // By table ID and schema version.
  std::map<std::pair<uint64_t, uint32_t>, std::shared_ptr<const ReportedDefinition>> definitions;
  for (const auto& table : response.tables()) {
    NYALA_ASSIGN_OR_RETURN(const schema::SchemaRef schema, schema::Schema::Decode(table.schema()));
    definitions[{table.table_id(), schema->version()}] = std::make_shared<ReportedDefinition>(
        ReportedDefinition{schema, table.partition_schema(), table.history_retention_ms()});
  }
  const auto& unknown_bounds = response.unknown_tablet_id_bounds();
  for (const auto& replica : response.tablets()) {
    const auto& definition = definitions[{replica.table_id(), replica.schema_version()}];
    if (definition == nullptr || replica.partition_start().size() < schema::kBucketBytes ||
        replica.configuration().members().empty()) {
      return absl::UnavailableError(
          absl::StrCat("the description of tablet ", replica.tablet_id(), " is incomplete"));
    }
    ReportedTablet& tablet = tables[TableId(replica.table_id())]
                                 .insert({TabletId(replica.tablet_id()), {replica, definition}})
                                 .first->second;
    MergeDescription(replica, tablet.description);
    tablet.server_ids.emplace_back(response.server_id());
    if (!replica.is_split_applied() || replica.may_create_children()) {
      tablet.splitting_server_ids.emplace_back(response.server_id());
    }
    if (definition->schema->version() > tablet.definition->schema->version()) {
      tablet.definition = definition;
    }
    const auto bound = std::ranges::upper_bound(unknown_bounds, replica.tablet_id());
    tablet.is_omitted &= (bound - unknown_bounds.begin()) % 2 != 0;
  }
  return absl::OkStatus();
}

absl::btree_set<TabletId> TabletInventory::ListUndescribedTablets(const Catalog& copy) const {
  absl::btree_set<TabletId> tablet_ids = absent_tablet_ids;
  absl::erase_if(tablet_ids, [&](TabletId id) {
    return id < copy.next_tablet_id() && !copy.IsTabletIdSkipped(id) &&
           (!copy.IsTabletKnown(id) || copy.IsTabletRetired(id));
  });
  for (const auto& [table_id, tablets] : tables) {
    for (const auto& [id, tablet] : tablets) {
      const size_t member_count = tablet.description.configuration().members_size();
      if (tablet.description.is_sealed() || tablet.server_ids.size() >= GetMajority(member_count)) {
        tablet_ids.erase(id);
      }
    }
  }
  return tablet_ids;
}

}  // namespace nyala::master
