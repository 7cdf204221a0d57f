#include "master/catalog/child_tablets.h"

#include <iterator>

namespace nyala::master {

std::pair<proto::TabletLineage, proto::TabletLineage> SplitLineage(
    const proto::TabletLineage& parent, const proto::TabletSplit& split) {
  std::pair children(parent, parent);
  children.first.set_tablet_id(split.left_tablet_id());
  children.first.set_key_end(split.split_key());
  children.second.set_tablet_id(split.right_tablet_id());
  children.second.set_key_start(split.split_key());
  return children;
}

bool IsInteriorKey(const proto::TabletLineage& lineage, std::string_view key) {
  return lineage.key_start() < key && (lineage.key_end().empty() || key < lineage.key_end());
}

const proto::TabletLineage* ChildTablets::FindLineage(TabletId tablet_id) const {
  const auto entry = lineages_.find(tablet_id);
  return entry == lineages_.end() ? nullptr : &entry->second;
}

proto::TabletLineage ChildTablets::GetLineage(TabletId tablet_id) const {
  if (const proto::TabletLineage* lineage = FindLineage(tablet_id)) return *lineage;
  proto::TabletLineage root;
  root.set_tablet_id(tablet_id.value());
  root.set_root_tablet_id(tablet_id.value());
  return root;
}

TabletId ChildTablets::FindTablet(TabletId root_id, const std::string& primary_key) const {
  const auto next = ids_by_root_and_start_.upper_bound({root_id, primary_key});
  if (next == ids_by_root_and_start_.begin()) return root_id;
  const auto& [root_and_start, tablet_id] = *std::prev(next);
  return root_and_start.first == root_id ? tablet_id : root_id;
}

void ChildTablets::AppendTablets(TabletId root_id, std::vector<TabletId>& tablet_ids) const {
  const size_t previous_size = tablet_ids.size();
  for (auto child = ids_by_root_and_start_.lower_bound({root_id, std::string()});
       child != ids_by_root_and_start_.end() && child->first.first == root_id; ++child) {
    tablet_ids.push_back(child->second);
  }
  if (tablet_ids.size() == previous_size) tablet_ids.push_back(root_id);
}

std::vector<TabletId> ChildTablets::ListTablets(std::span<const TabletId> root_ids) const {
  if (empty()) return {root_ids.begin(), root_ids.end()};
  std::vector<TabletId> tablet_ids;
  for (const TabletId root_id : root_ids) AppendTablets(root_id, tablet_ids);
  return tablet_ids;
}

bool ChildTablets::IsConsistent() const {
  const proto::TabletLineage* left = nullptr;  // The previous child, if its partition continues.
  for (const auto& [root_and_start, tablet_id] : ids_by_root_and_start_) {
    const proto::TabletLineage& lineage = lineages_.at(tablet_id);
    const bool is_adjacent = left == nullptr ? lineage.key_start().empty()
                                             : left->root_tablet_id() == lineage.root_tablet_id() &&
                                                   left->key_end() == lineage.key_start();
    if (!is_adjacent) return false;
    left = lineage.key_end().empty() ? nullptr : &lineage;
  }
  return left == nullptr && lineages_.size() == ids_by_root_and_start_.size();
}

void ChildTablets::AddChild(proto::TabletLineage lineage) {
  const TabletId tablet_id(lineage.tablet_id());
  key_bytes_ += lineage.key_start().size();
  ids_by_root_and_start_[{TabletId(lineage.root_tablet_id()), lineage.key_start()}] = tablet_id;
  lineages_[tablet_id] = std::move(lineage);
}

void ChildTablets::RemoveChild(TabletId tablet_id) {
  const auto entry = lineages_.extract(tablet_id);
  if (!entry) return;
  const proto::TabletLineage& lineage = entry.mapped();
  key_bytes_ -= lineage.key_start().size();
  ids_by_root_and_start_.erase({TabletId(lineage.root_tablet_id()), lineage.key_start()});
}

}  // namespace nyala::master
