#include "master/recovery/rollback_detector.h"

#include "absl/strings/str_format.h"

namespace nyala::master {

bool RollbackDetector::CheckCatalog() {
  const TabletId tablet_id = context_.view.max_reported_tablet_id();
  if (tablet_id < context_.catalog.next_tablet_id()) return true;
  if (std::exchange(is_confirming_, true)) return false;
  context_.FindCatalogReplica()->ConfirmRead(
      guard_.Wrap([this, tablet_id](const absl::StatusOr<LogIndex>& index) {
        is_confirming_ = false;
        if (!index.ok() || tablet_id < context_.catalog.next_tablet_id()) return;
        context_.host.RejoinAsNewServer(absl::StrFormat(
            "a tablet server has tablet %d, whose creation the catalog on this disk lacks",
            tablet_id.value()));
      }));
  return false;
}

}  // namespace nyala::master
