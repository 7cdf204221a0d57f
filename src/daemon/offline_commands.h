// The subcommands of nyalad that `nyala replica` runs. See docs/formats/offline-export.md.
#pragma once

#include <optional>
#include <string>

#include "absl/status/status.h"
#include "base/ids.h"

namespace nyala::daemon {

struct OfflineCommand {
  std::string directory;
  // Exports this tablet from `directory`. Without it, lists the replicas in and below `directory`.
  std::optional<TabletId> tablet_id;
  bool includes_stale_rows = false;
};

// Writes to standard output. An export first reads its key ranges from standard input.
absl::Status RunOfflineCommand(const OfflineCommand& command);

}  // namespace nyala::daemon
