#include "master/recovery/rollback_detector.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_format.h"

namespace nyala::master {

bool RollbackDetector::CheckCatalog(const ClusterChanges& changes) {
  const std::vector<uint64_t>& bounds = context_.catalog.skipped_tablet_id_bounds();
  if (!bounds.empty() && std::exchange(checked_skip_bound_, bounds.back()) != bounds.back()) {
    for (const auto& [server_id, server] : context_.view.servers()) FindSkippedTablet(server);
  }
  for (const ServerId server_id : changes.inventory_server_ids) {
    if (const ServerView* server = context_.view.FindServer(server_id)) FindSkippedTablet(*server);
  }
  const TabletId tablet_id = FindUnassignedTablet();
  if (!tablet_id) return true;
  if (std::exchange(is_confirming_, true)) return false;
  context_.FindCatalogReplica()->ConfirmRead(
      guard_.Wrap([this, tablet_id](const absl::StatusOr<LogIndex>& index) {
        is_confirming_ = false;
        const Catalog& catalog = context_.catalog;
        if (!index.ok() ||
            (tablet_id < catalog.next_tablet_id() && !catalog.IsTabletIdSkipped(tablet_id))) {
          return;
        }
        context_.host.RejoinAsNewServer(absl::StrFormat(
            "a tablet server has tablet %d, whose creation the catalog on this disk lacks",
            tablet_id.value()));
      }));
  return false;
}

// Visits one replica for each range of assigned IDs that the server has any of.
void RollbackDetector::FindSkippedTablet(const ServerView& server) {
  const std::vector<uint64_t>& bounds = context_.catalog.skipped_tablet_id_bounds();
  for (auto replica = server.inventory.begin(); replica != server.inventory.end();) {
    const auto bound = std::ranges::upper_bound(bounds, replica->first.value());
    if (bound == bounds.end()) return;
    if ((bound - bounds.begin()) % 2 != 0) {
      skipped_tablet_id_ = replica->first;
      return;
    }
    replica = server.inventory.lower_bound(TabletId(*bound));
  }
}

TabletId RollbackDetector::FindUnassignedTablet() const {
  const TabletId max_id = context_.view.max_reported_tablet_id();
  return max_id >= context_.catalog.next_tablet_id() ? max_id : skipped_tablet_id_;
}

}  // namespace nyala::master
