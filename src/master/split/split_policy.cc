#include "master/split/split_policy.h"

#include <algorithm>

#include "schema/partition_schema.h"

namespace nyala::master {
namespace {

// Of the mean load of a server. A leader has half of the load of its tablet's writes, so a table
// with one tablet for each server stays below the maximum.
constexpr int64_t kMaxTabletLoadPercent = 60;
constexpr int64_t kPartLoadPercent = 25;
constexpr int64_t kMaxPartCount = 32;
// In one range, beyond the splits that its size needs.
constexpr uint64_t kMaxSplitsPerServer = 16;

}  // namespace

SplitPolicy::SplitPolicy(const Catalog& catalog, const ClusterView& view,
                         const MasterOptions& options)
    : catalog_(catalog),
      view_(view),
      options_(options),
      server_count_(std::max<size_t>(view.CountServersAcceptingReplicas(), 1)) {
  if (options.split_load == 0 || server_count_ == 1) return;
  int64_t total_load = 0;
  for (const auto& [server_id, server] : view.servers()) {
    if (server.IsLive()) total_load += server.load;
  }
  const int64_t mean_load = total_load / static_cast<int64_t>(server_count_);
  max_tablet_load_ = std::max(options.split_load, mean_load * kMaxTabletLoadPercent / 100);
  part_load_ = std::max<int64_t>(max_tablet_load_ * kPartLoadPercent / kMaxTabletLoadPercent, 1);
}

bool SplitPolicy::IsEnabled(TableId table_id) const {
  const Table* table = catalog_.FindVisibleTable(table_id);
  return table != nullptr && table->info.auto_split() && table->GetLatestInfo().auto_split() &&
         catalog_.feature_level() >= kRelease06FeatureLevel;
}

bool SplitPolicy::IsEnabled(TabletId tablet_id) const {
  const Tablet* tablet = catalog_.tablets().Find(tablet_id);
  return tablet != nullptr && IsEnabled(tablet->table_id);
}

std::map<TabletId, uint32_t> SplitPolicy::ListBusyTablets() const {
  std::map<TabletId, uint32_t> part_counts;
  for (const auto& [tablet_id, load] : view_.tablet_loads()) {
    if (load.GetLoadOnLeader() <= max_tablet_load_ || !IsEnabled(tablet_id)) continue;
    part_counts[tablet_id] = std::min(load.GetLoadOnLeader() / part_load_, kMaxPartCount);
  }
  return part_counts;
}

std::vector<TabletId> SplitPolicy::ListLargeTablets() const {
  std::vector<TabletId> tablet_ids;
  for (const TabletId tablet_id : view_.large_tablet_ids()) {
    if (IsEnabled(tablet_id)) tablet_ids.push_back(tablet_id);
  }
  return tablet_ids;
}

bool SplitPolicy::IsTabletReady(TabletId tablet_id) const {
  if (!IsEnabled(tablet_id) || catalog_.reserved_splits().contains(tablet_id)) return false;
  const Tablet& tablet = *catalog_.tablets().Find(tablet_id);
  const Table& table = catalog_.GetTable(tablet.table_id);
  return !table.IsCreatingTablet(tablet_id) &&
         view_.IsTabletStable(tablet_id, tablet.configuration) &&
         tablet.configuration.members.size() >= table.GetReplicationFactor() &&
         !view_.FindFailedVoter(tablet_id) &&
         std::ranges::none_of(tablet.configuration.members, [&](const Member& member) {
           const ServerView& server = *view_.FindServer(member.id.server_id);
           return server.corrupt_tablet_ids.contains(tablet_id) ||
                  !server.inventory.contains(tablet_id) ||
                  view_.FindLinkFailure(tablet_id, server.id) != nullptr;
         });
}

uint64_t SplitPolicy::CountAllowedSplits(TabletId tablet_id) const {
  const Table& table = catalog_.GetTable(catalog_.tablets().Find(tablet_id)->table_id);
  const auto root = std::ranges::find(
      table.root_ids, TabletId(table.children.GetLineage(tablet_id).root_tablet_id()));
  if (root == table.root_ids.end()) return 0;  // Its range is being added or dropped.
  const int range_index = table.layout.GetPosition(root - table.root_ids.begin()).range_index;
  const RangeTotals totals = SumRange(table, range_index);
  // A split by size leaves tablets of about half the size, which compactions may halve again.
  const uint64_t max_tablet_count = table.GetRangeRoots(range_index).size() +
                                    kMaxSplitsPerServer * server_count_ +
                                    4 * totals.data_bytes / options_.split_bytes;
  return max_tablet_count - std::min(max_tablet_count, totals.tablet_count);
}

uint32_t SplitPolicy::CountNeededBuckets(const Table& table, int range_index) const {
  const RangeTotals totals = SumRange(table, range_index);
  const uint64_t count_for_load = totals.load > max_tablet_load_ ? totals.load / part_load_ : 0;
  // The margin lets the next range be a third larger.
  const uint64_t count_for_size = 1 + totals.data_bytes / (options_.split_bytes * 3 / 4 + 1);
  return std::min<uint64_t>(std::max(count_for_load, count_for_size), schema::kMaxBucketCount);
}

SplitPolicy::RangeTotals SplitPolicy::SumRange(const Table& table, int range_index) const {
  RangeTotals totals;
  for (const TabletId tablet_id : table.children.ListTablets(table.GetRangeRoots(range_index))) {
    ++totals.tablet_count;
    totals.data_bytes += view_.GetLeader(tablet_id).data_bytes;
    totals.load += view_.GetTabletLoad(tablet_id).GetLoadOnLeader();
  }
  return totals;
}

}  // namespace nyala::master
