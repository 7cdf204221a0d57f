#include "simulation/checkers/key_ownership_checker.h"

#include <algorithm>

#include "absl/strings/str_cat.h"

namespace nyala::simulation {
namespace {

absl::Status MakeError(TabletId tablet_id, Timestamp timestamp, const char* problem) {
  return absl::InternalError(absl::StrCat("the entry of tablet ", tablet_id.value(),
                                          " at timestamp ", timestamp, " ", problem));
}

}  // namespace

absl::Status KeyOwnershipChecker::RecordChange(TabletId tablet_id, Timestamp timestamp) {
  Ownership& tablet = tablets_[tablet_id];
  tablet.last_change_timestamp = std::max(tablet.last_change_timestamp, timestamp);
  if (timestamp <= tablet.creation_timestamp) {
    return MakeError(tablet_id, timestamp, "does not follow the split of its parent");
  }
  if (tablet.split_timestamp && timestamp >= *tablet.split_timestamp) {
    return MakeError(tablet_id, timestamp, "follows its split");
  }
  return absl::OkStatus();
}

absl::Status KeyOwnershipChecker::RecordWrite(TabletId tablet_id, Timestamp timestamp,
                                              std::string_view key) {
  if (tablets_[tablet_id].ContainsKey(key)) return RecordChange(tablet_id, timestamp);
  return MakeError(tablet_id, timestamp, "writes a key outside of its bounds");
}

absl::Status KeyOwnershipChecker::RecordSplit(TabletId tablet_id, Timestamp timestamp,
                                              const Split& split) {
  Ownership& parent = tablets_[tablet_id];
  if (parent.split_timestamp == timestamp) return absl::OkStatus();
  if (parent.split_timestamp) return MakeError(tablet_id, timestamp, "is its second split");
  if (timestamp <= std::max(parent.last_change_timestamp, parent.creation_timestamp)) {
    return MakeError(tablet_id, timestamp, "is a split that precedes another entry");
  }
  if (split.key == parent.key_start || !parent.ContainsKey(split.key)) {
    return MakeError(tablet_id, timestamp, "splits it outside of its bounds");
  }
  parent.split_timestamp = timestamp;
  const auto add_child = [&](TabletId id, const std::string& start, const std::string& end) {
    return tablets_.emplace(id, Ownership{start, end, timestamp}).second;
  };
  if (add_child(split.left_tablet_id, parent.key_start, split.key) &&
      add_child(split.right_tablet_id, split.key, parent.key_end)) {
    return absl::OkStatus();
  }
  return MakeError(tablet_id, timestamp, "names a child that already has entries or a parent");
}

bool KeyOwnershipChecker::HasSplit(TabletId tablet_id) const {
  const auto tablet = tablets_.find(tablet_id);
  return tablet != tablets_.end() && tablet->second.split_timestamp;
}

}  // namespace nyala::simulation
