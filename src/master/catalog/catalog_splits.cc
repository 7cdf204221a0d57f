// The commands of Catalog that reserve, publish and forget splits. See docs/splits.md.
#include <algorithm>

#include "master/catalog/catalog.h"

namespace nyala::master {

Configuration MakeChildConfiguration(const proto::TabletSplit& split) {
  Configuration configuration;
  for (const uint64_t server_id : split.voter_ids()) {
    configuration.members.push_back({{ServerId(server_id)}});
  }
  return configuration;
}

void AppendSplit(TabletId parent_id, const SplitRecord& record,
                 google::protobuf::RepeatedPtrField<proto::TableSplits>& groups) {
  if (groups.empty() || groups.rbegin()->table_id() != record.table_id.value()) {
    groups.Add()->set_table_id(record.table_id.value());
  }
  proto::TableSplits::Split& output = *groups.rbegin()->add_splits();
  output.set_parent_tablet_id(parent_id.value());
  *output.mutable_split() = record.split;
}

void Catalog::ReserveSplits(const proto::TableSplits& command) {
  const TableId table_id(command.table_id());
  const Table* table = FindVisibleTable(table_id);
  if (table == nullptr) return;
  for (const proto::TableSplits::Split& request : command.splits()) {
    const TabletId parent_id(request.parent_tablet_id());
    const Tablet* parent = tablets_.Find(parent_id);
    if (parent == nullptr || parent->table_id != table_id || reserved_splits_.contains(parent_id) ||
        !IsInteriorKey(table->children.GetLineage(parent_id), request.split().split_key())) {
      continue;
    }
    SplitRecord record{table_id, request.split()};
    record.split.set_left_tablet_id(next_tablet_id_++);
    record.split.set_right_tablet_id(next_tablet_id_++);
    AddReservation(parent_id, std::move(record));
  }
}

void Catalog::AddReservation(TabletId parent_id, SplitRecord record) {
  for (const TabletId child_id : GetChildIds(record.split)) reserved_tablet_ids_.insert(child_id);
  reserved_splits_[parent_id] = std::move(record);
}

void Catalog::RemoveReservation(TabletId parent_id) {
  const auto entry = reserved_splits_.extract(parent_id);
  if (!entry) return;
  for (const TabletId child_id : GetChildIds(entry.mapped().split)) {
    reserved_tablet_ids_.erase(child_id);
    if (tablets_.Find(child_id) == nullptr) observer_->OnTabletChanged(child_id, {}, nullptr);
  }
}

// A parent whose range was dropped meanwhile is not in `Table::tablet_ids`.
void Catalog::PublishSplits(const proto::TableSplits& command) {
  const auto table = tables_.find(TableId(command.table_id()));
  if (table == tables_.end()) return;
  absl::flat_hash_map<TabletId, const proto::TabletSplit*> splits;
  for (const proto::TableSplits::Split& request : command.splits()) {
    splits[TabletId(request.parent_tablet_id())] = &request.split();
  }
  std::vector<TabletId> tablet_ids;
  tablet_ids.reserve(table->second.tablet_ids.size() + splits.size());
  for (const TabletId tablet_id : table->second.tablet_ids) {
    const auto split = splits.find(tablet_id);
    if (split == splits.end()) {
      tablet_ids.push_back(tablet_id);
      continue;
    }
    ReplaceParent(tablet_id, {table->first, *split->second});
    std::ranges::copy(GetChildIds(*split->second), std::back_inserter(tablet_ids));
  }
  table->second.tablet_ids = std::move(tablet_ids);
}

void Catalog::ReplaceParent(TabletId parent_id, SplitRecord record) {
  ChildTablets& children = tables_.at(record.table_id).children;
  const Configuration configuration = MakeChildConfiguration(record.split);
  const auto [left, right] = SplitLineage(children.GetLineage(parent_id), record.split);
  children.RemoveChild(parent_id);  // The left child takes over its lower bound.
  for (const proto::TabletLineage& lineage : {left, right}) {
    const TabletId child_id(lineage.tablet_id());
    children.AddChild(lineage);
    AddTablet(child_id, {record.table_id, configuration});
    observer_->OnTabletChanged(child_id, {}, &configuration);
    // The children lack the writes that a forced recovery of the parent has lost.
    if (const auto recovery = recovery_records_.find(parent_id);
        recovery != recovery_records_.end()) {
      (recovery_records_[child_id] = recovery->second).set_tablet_id(child_id.value());
    }
  }
  RemoveTablet(parent_id);
  record.split.clear_split_key();
  published_splits_[parent_id] = std::move(record);
}

// The stages of an operation find the children of their tablets through the records.
void Catalog::ForgetSplits(const proto::TableSplits& command) {
  if (changing_table_ids_.contains(TableId(command.table_id()))) return;
  for (const proto::TableSplits::Split& request : command.splits()) {
    published_splits_.erase(TabletId(request.parent_tablet_id()));
  }
  observer_->OnSplitsForgotten();
}

void Catalog::EncodeSplits(proto::CatalogSnapshot& snapshot) const {
  for (const auto& [parent_id, record] : reserved_splits_) {
    AppendSplit(parent_id, record, *snapshot.mutable_reserved_splits());
  }
  for (const auto& [parent_id, record] : published_splits_) {
    AppendSplit(parent_id, record, *snapshot.mutable_published_splits());
  }
}

bool Catalog::RestoreSplits(const proto::CatalogSnapshot& snapshot) {
  for (const proto::TableSplits& group : snapshot.reserved_splits()) {
    for (const proto::TableSplits::Split& input : group.splits()) {
      const Tablet* parent = tablets_.Find(TabletId(input.parent_tablet_id()));
      if (parent == nullptr) return false;
      AddReservation(TabletId(input.parent_tablet_id()), {parent->table_id, input.split()});
    }
  }
  for (const proto::TableSplits& group : snapshot.published_splits()) {
    const TableId table_id(group.table_id());
    if (!tables_.contains(table_id)) return false;
    for (const proto::TableSplits::Split& input : group.splits()) {
      published_splits_[TabletId(input.parent_tablet_id())] = {table_id, input.split()};
    }
  }
  return true;
}

}  // namespace nyala::master
