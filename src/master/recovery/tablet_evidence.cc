#include "master/recovery/tablet_evidence.h"

#include <algorithm>

#include "master/recovery/split_evidence.h"
#include "schema/partition_schema.h"

namespace nyala::master {
namespace {

using State = TabletEvidence::State;

// A tablet without a majority may have moved to lost servers after the copy. A forced recovery
// looks for quarantined replicas only on the successors of its members.
void AdoptQuarantinedConfiguration(const ServerIds& holder_ids, const TabletInventory& inventory,
                                   TabletEvidence& tablet) {
  const auto quarantined = inventory.quarantined_configurations.find(tablet.id);
  if (quarantined == inventory.quarantined_configurations.end()) return;
  const auto configuration = replication::FromProto(quarantined->second);
  if (configuration.ok() && configuration->index > tablet.configuration.index &&
      std::ranges::all_of(configuration->members, [&](const Member& member) {
        return inventory.lost_server_ids.contains(member.id.server_id) ||
               std::ranges::count(holder_ids, member.id.server_id) != 0;
      })) {
    tablet.configuration = *configuration;
  }
}

// Empty if there are too few lost servers.
std::optional<Configuration> ReplaceMissingMembers(Configuration configuration,
                                                   const ServerIds& holder_ids,
                                                   const TabletInventory& inventory) {
  const absl::btree_set<ServerId>& target_ids = inventory.lost_target_ids;
  for (Member& member : configuration.members) {
    ServerId& server_id = member.id.server_id;
    if (inventory.lost_server_ids.contains(server_id) ||
        std::ranges::count(holder_ids, server_id) != 0)
      continue;
    const auto replacement = std::ranges::find_if(
        target_ids, [&](ServerId id) { return configuration.FindMember(id) == nullptr; });
    if (replacement == target_ids.end()) return std::nullopt;
    server_id = *replacement;
  }
  ++configuration.index;  // Above the survivor's, and below that of any completed move.
  return configuration;
}

bool CanRebuildAllKeys(const TabletEvidence& partition) {
  return partition.CanBeRebuilt() &&
         std::ranges::all_of(partition.children, &TabletEvidence::CanBeRebuilt);
}

}  // namespace

void AdoptNewerConfiguration(const proto::Configuration& reported, Configuration& configuration) {
  if (reported.index() < configuration.index) return;
  configuration = replication::FromProto(reported).value_or(configuration);
}

// A server that was down during a drop still has its replica, unsealed.
void ClassifyTablet(const ServerIds& holder_ids, const TabletInventory& inventory,
                    TabletEvidence& tablet) {
  if (holder_ids.size() < GetMajority(ListFinalServers(tablet.configuration).size())) {
    AdoptQuarantinedConfiguration(holder_ids, inventory, tablet);
  }
  const auto& members = tablet.configuration.members;
  const auto has_replica = [&](const Member& member) {
    return std::ranges::count(holder_ids, member.id.server_id) != 0;
  };
  const auto is_lost = [&](const Member& member) {
    return inventory.lost_server_ids.contains(member.id.server_id);
  };
  // The voter that a pending change replaces may delete its replica before the other members learn
  // that the change is complete.
  const ServerIds final_ids = ListFinalServers(tablet.configuration);
  tablet.has_missing_replica = std::ranges::any_of(members, [&](const Member& member) {
    return member.can_vote() && !has_replica(member) && !is_lost(member) &&
           (holder_ids.empty() || std::ranges::count(final_ids, member.id.server_id) != 0);
  });
  if (tablet.configuration.HasQuorum(
          [&](size_t index) { return has_replica(members[index]) && !is_lost(members[index]); })) {
    tablet.state = State::kMajority;
  } else if (tablet.has_missing_replica && holder_ids.size() < GetMajority(final_ids.size())) {
    tablet.state = State::kDeleted;
    if (std::ranges::any_of(members, has_replica)) {
      tablet.survivor_configuration =
          ReplaceMissingMembers(tablet.configuration, holder_ids, inventory);
      tablet.has_lost_member = std::ranges::any_of(members, is_lost);
    }
  } else if (!holder_ids.empty()) {
    tablet.state = State::kMinority;
  } else {
    tablet.state = inventory.quarantined_configurations.contains(tablet.id) ? State::kQuarantined
                                                                            : State::kLost;
  }
}

EvidenceMap CollectEvidence(const Catalog& copy, const Table& table, TabletId first_uncertain_id,
                            const ReportedTablets& reported_tablets,
                            const TabletInventory& inventory) {
  EvidenceMap tablets;
  std::map<TabletId, ReportedTablets> split_partitions;  // By root.
  for (size_t slot = 0; slot < table.root_ids.size(); ++slot) {
    const TabletId id = table.root_ids[slot];
    const TabletPosition position = table.layout.GetPosition(slot);
    const proto::KeyRange& range = table.info.ranges(position.range_index);
    const Tablet* root = copy.tablets().Find(id);
    if (root == nullptr) split_partitions.try_emplace(id);
    tablets[id] = {.id = id,
                   .bounds = {range.lower(), range.upper()},
                   .bucket = position.bucket,
                   .bucket_count = range.bucket_count(),
                   .configuration = root == nullptr ? Configuration() : root->configuration,
                   .is_listed = true};
  }
  std::map<TabletId, const ReportedTablet*> reported_roots;
  for (const auto& [id, reported] : reported_tablets) {
    const TabletId root_id = reported.GetRootId();
    const auto root = tablets.find(root_id);
    const bool is_root_listed = root != tablets.end() && root->second.is_listed;
    if (reported.is_omitted && !(is_root_listed && copy.IsTabletKnown(id))) continue;
    if (id < first_uncertain_id && !copy.IsTabletIdSkipped(id) &&
        (!copy.IsTabletKnown(id) || (!is_root_listed && copy.IsTabletRetired(id)))) {
      continue;
    }
    const proto::DescribeTabletsResponse::Tablet& description = reported.description;
    const uint32_t bucket = schema::PartitionSchema::GetBucket(description.partition_start());
    if (bucket >= description.bucket_count()) continue;
    const schema::KeyRange range = schema::PartitionSchema::GetRange(description.partition_start(),
                                                                     description.partition_end());
    TabletEvidence& tablet =
        tablets
            .insert({root_id,
                     {root_id, {range.lower, range.upper}, bucket, description.bucket_count()}})
            .first->second;
    if (description.is_sealed()) tablet.sealed_id = id;
    tablet.has_rows |= description.has_rows();
    if (id == root_id) reported_roots[id] = &reported;
    if (id != root_id || description.has_split()) split_partitions[root_id][id] = reported;
  }
  for (auto& [id, tablet] : tablets) {
    const TabletEvidence unclassified = tablet;
    const ReportedTablet* reported = reported_roots[id];
    const bool is_split = split_partitions.contains(id);
    ReportedTablets partition = is_split ? std::move(split_partitions[id]) : ReportedTablets();
    if (reported != nullptr) partition[id] = *reported;
    if (is_split) {
      CollectSplitEvidence(copy, table, partition, inventory, tablet);
    } else if (reported != nullptr) {
      AdoptNewerConfiguration(reported->description.configuration(), tablet.configuration);
      ClassifyTablet(reported->server_ids, inventory, tablet);
    } else {
      ClassifyTablet({}, inventory, tablet);
    }
    // Quarantined children must not displace an ancestor that can be rebuilt, unless they can too.
    for (const bool includes_children : {true, false}) {
      ReportedTablets extended_partition = partition;
      if (!AddQuarantinedSplits(tablet, inventory, includes_children, extended_partition)) break;
      TabletEvidence extended = unclassified;
      CollectSplitEvidence(copy, table, extended_partition, inventory, extended);
      if (CanRebuildAllKeys(tablet) && !CanRebuildAllKeys(extended)) continue;
      tablet = std::move(extended);
      break;
    }
  }
  // The record of a drop stands for the seal, which a server that was down has missed. A tablet
  // with a majority may have been revived by an earlier recovery, and written since.
  for (const auto& [id, reported] : reported_tablets) {
    const TabletId dropped_id(reported.description.max_dropped_tablet_id());
    const auto root =
        tablets.find(TabletId(table.children.GetLineage(dropped_id).root_tablet_id()));
    if (root != tablets.end() && root->second.state != State::kMajority) {
      root->second.sealed_id = dropped_id;
    }
  }
  return tablets;
}

}  // namespace nyala::master
