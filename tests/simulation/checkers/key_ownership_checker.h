// Checks that at most one tablet accepts the writes of each key. It derives all bounds from the
// logged splits, and not from the tablets' state.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "base/ids.h"

namespace nyala::simulation {

// Each replica reports each entry that it applies, so a call may be repeated at any later time.
class KeyOwnershipChecker {
 public:
  struct Split {
    std::string key;
    TabletId left_tablet_id;
    TabletId right_tablet_id;
  };

  absl::Status RecordWrite(TabletId tablet_id, Timestamp timestamp, std::string_view key);
  absl::Status RecordSplit(TabletId tablet_id, Timestamp timestamp, const Split& split);
  // For a schema, a seal or a configuration, none of which may follow a split.
  absl::Status RecordChange(TabletId tablet_id, Timestamp timestamp);

  bool HasSplit(TabletId tablet_id) const;

 private:
  // The tablet owns [key_start, key_end) between the two timestamps.
  struct Ownership {
    bool ContainsKey(std::string_view key) const {
      return key >= key_start && (key_end.empty() || key < key_end);
    }

    std::string key_start;
    std::string key_end;
    Timestamp creation_timestamp = 0;
    std::optional<Timestamp> split_timestamp;
    Timestamp last_change_timestamp = 0;
  };

  std::map<TabletId, Ownership> tablets_;
};

}  // namespace nyala::simulation
