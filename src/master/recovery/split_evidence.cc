#include "master/recovery/split_evidence.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "replication/quarantine.h"

namespace nyala::master {
namespace {

using State = TabletEvidence::State;

struct KnownTablet {
  proto::TabletLineage lineage;
  Configuration configuration;
  std::optional<proto::TabletSplit> split;  // May be uncommitted.
  bool is_split_applied = false;
};

using KnownTablets = std::map<TabletId, KnownTablet, std::greater<>>;  // Descendants come first.
using Cover = std::map<std::string, const KnownTablet*>;               // By lower bound.

bool EndsAbove(const proto::TabletLineage& lineage, const std::string& key) {
  return lineage.key_end().empty() || lineage.key_end() > key;
}

Cover SelectCurrentTablets(const KnownTablets& tablets) {
  Cover cover;
  for (const auto& [id, tablet] : tablets) {
    const std::string& start = tablet.lineage.key_start();
    const auto next = cover.lower_bound(start);
    if ((next == cover.end() || !EndsAbove(tablet.lineage, next->first)) &&
        (next == cover.begin() || !EndsAbove(std::prev(next)->second->lineage, start))) {
      cover.emplace(start, &tablet);
    }
  }
  return cover;
}

bool IsCurrent(const Cover& cover, const KnownTablet& tablet) {
  const auto entry = cover.find(tablet.lineage.key_start());
  return entry != cover.end() && entry->second == &tablet;
}

KnownTablets ListKnownTablets(const Catalog& copy, const Table& table,
                              const ReportedTablets& reported_tablets,
                              const TabletEvidence& partition) {
  KnownTablets tablets;
  if (partition.is_listed) {
    for (const TabletId id : table.children.ListTablets({&partition.id, 1})) {
      tablets[id] = {table.children.GetLineage(id), copy.tablets().Find(id)->configuration};
    }
  }
  for (const auto& [id, reported] : reported_tablets) {
    const proto::DescribeTabletsResponse::Tablet& description = reported.description;
    KnownTablet& tablet = tablets[id];
    tablet.lineage = description.lineage();
    tablet.lineage.set_tablet_id(id.value());
    tablet.lineage.set_root_tablet_id(partition.id.value());
    AdoptNewerConfiguration(description.configuration(), tablet.configuration);
    if (description.has_split()) tablet.split = description.split();
    tablet.is_split_applied = description.is_split_applied();
  }
  // A reservation may never have committed, unless one of its children exists.
  for (auto& [id, tablet] : tablets) {
    const auto record = copy.reserved_splits().find(id);
    if (tablet.split || record == copy.reserved_splits().end()) continue;
    const auto [left, right] = SplitLineage(tablet.lineage, record->second.split);
    for (const proto::TabletLineage& lineage : {left, right}) {
      const auto child = tablets.find(TabletId(lineage.tablet_id()));
      if (child != tablets.end() &&
          child->second.lineage.SerializeAsString() == lineage.SerializeAsString()) {
        tablet.split = record->second.split;
      }
    }
  }
  return tablets;
}

// Adds the children of each committed split, which no server may have created yet.
void AddChildren(KnownTablets& tablets) {
  const Cover cover = SelectCurrentTablets(tablets);
  for (auto& [id, tablet] : tablets) {
    if (!tablet.split || (!tablet.is_split_applied && IsCurrent(cover, tablet))) continue;
    if (tablet.split->voter_ids().empty()) {
      for (const ServerId server_id : ListFinalServers(tablet.configuration)) {
        tablet.split->add_voter_ids(server_id.value());
      }
    }
    const auto [left, right] = SplitLineage(tablet.lineage, *tablet.split);
    for (const proto::TabletLineage& lineage : {left, right}) {
      tablets.insert(
          {TabletId(lineage.tablet_id()), {lineage, MakeChildConfiguration(*tablet.split)}});
    }
  }
}

// The servers that have a replica of `tablet`, or will create one from an ancestor: by themselves,
// or in a forced recovery if the tablet has lost its majority.
ServerIds ListHolders(const KnownTablet& tablet, const ReportedTablets& reported_tablets,
                      const std::vector<const ReportedTablet*>& parents,
                      const TabletInventory& inventory) {
  const auto reported = reported_tablets.find(TabletId(tablet.lineage.tablet_id()));
  ServerIds holder_ids =
      reported == reported_tablets.end() ? ServerIds() : reported->second.server_ids;
  const Configuration& configuration = tablet.configuration;
  const bool has_quorum = configuration.HasQuorum([&](size_t index) {
    return !inventory.lost_server_ids.contains(configuration.members[index].id.server_id);
  });
  for (const Member& member : configuration.members) {
    const auto can_create_replica = [&](const ReportedTablet* parent) {
      const proto::TabletLineage& lineage = parent->description.lineage();
      const std::string& key = tablet.lineage.key_start();
      return lineage.key_start() <= key && EndsAbove(lineage, key) &&
             !parent->description.has_released_rows() &&
             std::ranges::count(has_quorum ? parent->splitting_server_ids : parent->server_ids,
                                member.id.server_id) != 0;
    };
    if (std::ranges::count(holder_ids, member.id.server_id) == 0 &&
        !inventory.lost_server_ids.contains(member.id.server_id) &&
        std::ranges::any_of(parents, can_create_replica)) {
      holder_ids.push_back(member.id.server_id);
    }
  }
  return holder_ids;
}

// Appends a child without replicas, for the keys from `start` to `end`.
void AppendGap(const std::string& start, const std::string& end, TabletEvidence& partition) {
  TabletEvidence& gap = partition.children.emplace_back(TabletEvidence{.state = State::kLost});
  gap.lineage.set_root_tablet_id(partition.id.value());
  gap.lineage.set_key_start(start);
  gap.lineage.set_key_end(end);
}

// Deletion starts when all tablets are sealed, as RemoveDroppedTablets() assumes for buckets.
void SummarizeChildren(TabletEvidence& partition) {
  const TabletEvidence& best =
      *std::ranges::max_element(partition.children, {}, &TabletEvidence::state);
  const bool is_deleted =
      best.state < State::kMinority &&
      std::ranges::count(partition.children, State::kDeleted, &TabletEvidence::state) != 0;
  partition.state = is_deleted ? State::kDeleted : best.state;
  partition.configuration = best.configuration;
  partition.has_missing_replica = best.has_missing_replica;
  for (const TabletEvidence& child : partition.children) {
    if (!is_deleted || !child.survivor_configuration) continue;
    partition.survivor_configuration = child.survivor_configuration;
    partition.has_lost_member = child.has_lost_member;
  }
}

// Whether the keys of `quarantined` belong to itself or an ancestor that has no majority. A forced
// recovery of that tablet may have undone the split.
bool IsNeeded(const ReportedTablet& quarantined, const TabletEvidence& partition) {
  const proto::DescribeTabletsResponse::Tablet& description = quarantined.description;
  const std::string& key = description.lineage().key_start();
  const auto current =
      partition.children.empty() ? std::span(&partition, 1) : std::span(partition.children);
  return std::ranges::any_of(current, [&](const TabletEvidence& tablet) {
    return tablet.lineage.key_start() <= key && EndsAbove(tablet.lineage, key) &&
           tablet.id.value() <= description.tablet_id() && tablet.state != State::kMajority &&
           !replication::HasRecoveryGap(description.configuration().index(),
                                        tablet.configuration.index);
  });
}

}  // namespace

bool AddQuarantinedSplits(const TabletEvidence& partition, const TabletInventory& inventory,
                          bool includes_children, ReportedTablets& reported_tablets) {
  const auto quarantined = inventory.quarantined_split_tablets.find(partition.id);
  if (quarantined == inventory.quarantined_split_tablets.end()) return false;
  ReportedTablets added_tablets;
  for (const auto& [id, tablet] : quarantined->second) {
    const bool is_current =
        id == partition.id || std::ranges::count(partition.children, id, &TabletEvidence::id) != 0;
    if ((includes_children || is_current) && IsNeeded(tablet, partition))
      added_tablets.emplace(id, tablet);
  }
  // Without both children, the parent is rebuilt first, and creates them.
  for (const auto& [id, tablet] : ReportedTablets(added_tablets)) {
    if (!tablet.description.has_split()) continue;
    const auto child_ids = GetChildIds(tablet.description.split());
    if (std::ranges::all_of(child_ids, [&](TabletId child_id) {
          return added_tablets.contains(child_id) || reported_tablets.contains(child_id);
        })) {
      continue;
    }
    for (const TabletId child_id : child_ids) added_tablets.erase(child_id);
  }
  for (const auto& [id, tablet] : added_tablets) {
    auto& description = reported_tablets.insert({id, tablet}).first->second.description;
    if (!description.has_split() && tablet.description.has_split()) {
      *description.mutable_split() = tablet.description.split();
    }
  }
  return !added_tablets.empty();
}

void CollectSplitEvidence(const Catalog& copy, const Table& table,
                          const ReportedTablets& reported_tablets, const TabletInventory& inventory,
                          TabletEvidence& partition) {
  KnownTablets tablets = ListKnownTablets(copy, table, reported_tablets, partition);
  AddChildren(tablets);
  const Cover cover = SelectCurrentTablets(tablets);
  std::vector<const ReportedTablet*> parents;
  for (const auto& [id, tablet] : tablets) {
    if (IsCurrent(cover, tablet)) {
      if (tablet.split) partition.reserved_splits[id] = *tablet.split;
      continue;
    }
    partition.published_splits[id] = tablet.split.value_or(proto::TabletSplit());
    if (reported_tablets.contains(id)) parents.push_back(&reported_tablets.at(id));
  }

  std::string end;
  for (const auto& [start, tablet] : cover) {
    if (end != start) AppendGap(end, start, partition);
    TabletEvidence child{.id = TabletId(tablet->lineage.tablet_id()),
                         .configuration = tablet->configuration,
                         .lineage = tablet->lineage};
    ClassifyTablet(ListHolders(*tablet, reported_tablets, parents, inventory), inventory, child);
    partition.children.push_back(std::move(child));
    end = tablet->lineage.key_end();
  }
  if (!end.empty()) AppendGap(end, "", partition);
  SummarizeChildren(partition);
  if (partition.children.front().id == partition.id) partition.children.clear();
}

}  // namespace nyala::master
