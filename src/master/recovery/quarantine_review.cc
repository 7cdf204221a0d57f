#include "master/recovery/quarantine_review.h"

#include <algorithm>

#include "replication/quarantine.h"

namespace nyala::master {
namespace {

// A forced recovery may have left out entries that `replica` has. Its jump in the index reveals it.
bool IsExcludedNormally(const proto::QuarantinedReplica& replica, ServerId server_id,
                        const Configuration& configuration) {
  return configuration.index > replica.added_index() &&
         configuration.FindMember(server_id) == nullptr &&
         !replication::HasRecoveryGap(replica.last_index(), configuration.index);
}

}  // namespace

proto::CheckQuarantineResponse ReviewQuarantine(const Catalog& catalog, ClusterId cluster_id,
                                                const proto::CheckQuarantineRequest& request) {
  proto::CheckQuarantineResponse response;
  for (const proto::QuarantinedDirectory& directory : request.directories()) {
    const ServerId server_id(directory.server_id());
    const auto is_superseded = [&](const proto::QuarantinedReplica& replica) {
      const TabletId tablet_id(replica.tablet_id());
      const Tablet* tablet = catalog.tablets().Find(tablet_id);
      return tablet == nullptr ? catalog.IsTabletDropped(tablet_id)
                               : IsExcludedNormally(replica, server_id, tablet->configuration);
    };
    // Damage may have destroyed every log record of a replica, and left its extents.
    if (ClusterId(directory.cluster_id()) == cluster_id &&
        !catalog.WasDeclaredLostByOperator(server_id) &&
        catalog.load().GetServerLoad(server_id).member_count == 0 &&
        std::ranges::all_of(directory.replicas(), is_superseded)) {
      response.add_superseded_names(directory.name());
    }
  }
  return response;
}

void RemoveSupersededCatalogs(const MasterContext& context) {
  replication::Quarantine& quarantine = context.host.GetQuarantine();
  const replication::Replica* replica = context.FindCatalogReplica();
  if (quarantine.GetDirectories().empty() || replica == nullptr || !replica->GetLeaderId()) return;
  const Configuration configuration = context.GetMasterConfiguration();
  if (configuration.FindMember(context.host.GetServerId()) == nullptr ||
      configuration.HasPendingChange()) {
    return;
  }
  for (const proto::QuarantinedDirectory& directory : std::vector(quarantine.GetDirectories())) {
    const proto::QuarantinedReplica copy =
        directory.replicas().empty() ? proto::QuarantinedReplica() : directory.replicas(0);
    if (ClusterId(directory.cluster_id()) == context.host.GetClusterId() &&
        IsExcludedNormally(copy, ServerId(directory.server_id()), configuration)) {
      quarantine.RemoveDirectory(directory.name());
    }
  }
}

}  // namespace nyala::master
