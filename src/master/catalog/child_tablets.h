// The current tablets of a table's split partitions, with their bounds. See docs/splits.md.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/ids.h"
#include "proto/common.pb.h"

namespace nyala::master {

// The lineages of the left and the right child.
std::pair<proto::TabletLineage, proto::TabletLineage> SplitLineage(
    const proto::TabletLineage& parent, const proto::TabletSplit& split);

// Whether `key` is above the lower bound of `lineage` and below its upper bound.
bool IsInteriorKey(const proto::TabletLineage& lineage, std::string_view key);

// A partition is named by the ID of its root, also after that has split.
class ChildTablets {
 public:
  bool empty() const { return lineages_.empty(); }
  const absl::btree_map<TabletId, proto::TabletLineage>& lineages() const { return lineages_; }
  size_t key_bytes() const { return key_bytes_; }  // Of all lower bounds.

  const proto::TabletLineage* FindLineage(TabletId tablet_id) const;
  // Any tablet that is no child counts as a root.
  proto::TabletLineage GetLineage(TabletId tablet_id) const;

  // The tablet of the partition that has `primary_key`.
  TabletId FindTablet(TabletId root_id, const std::string& primary_key) const;
  // Appends the tablets of the partition in key order.
  void AppendTablets(TabletId root_id, std::vector<TabletId>& tablet_ids) const;
  std::vector<TabletId> ListTablets(std::span<const TabletId> root_ids) const;

  // Whether the tablets of each partition cover every key exactly once.
  bool IsConsistent() const;

  void AddChild(proto::TabletLineage lineage);
  void RemoveChild(TabletId tablet_id);  // Ignores a root.

 private:
  absl::btree_map<TabletId, proto::TabletLineage> lineages_;
  absl::btree_map<std::pair<TabletId, std::string>, TabletId> ids_by_root_and_start_;
  size_t key_bytes_ = 0;
};

}  // namespace nyala::master
