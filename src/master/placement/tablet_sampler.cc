#include "master/placement/tablet_sampler.h"

#include <algorithm>
#include <numeric>

namespace nyala::master {
namespace {

// Bounds the time of the constructor.
constexpr size_t kMaxListedTabletCount = 256 * size_t{1024};

}  // namespace

TabletSampler::TabletSampler(const Catalog& catalog, const absl::btree_set<ServerId>& server_ids,
                             Random& random)
    : catalog_(catalog) {
  for (const ServerId server_id : server_ids)
    tablet_count_ += catalog.load().GetServerLoad(server_id).tablet_ids.size();
  if (tablet_count_ < std::min(catalog.tablets().size(), kMaxListedTabletCount)) {
    tablet_ids_.reserve(tablet_count_);
    for (const ServerId server_id : server_ids) {
      for (const TabletId tablet_id : catalog.load().GetServerLoad(server_id).tablet_ids)
        tablet_ids_.push_back(tablet_id);
    }
  } else {
    tablet_count_ = 0;
    for (const auto& [table_id, table] : catalog.tables()) {
      if (table.tablet_ids.empty()) continue;
      table_starts_.emplace_back(tablet_count_, table_id);
      tablet_count_ += table.tablet_ids.size();
    }
  }
  remaining_count_ = tablet_count_;
  if (tablet_count_ == 0) return;
  position_ = random.GenerateBelow(tablet_count_);
  stride_ = tablet_count_ * 618 / 1000 + 1;  // The golden ratio spreads the positions most evenly.
  while (std::gcd(stride_, tablet_count_) != 1) ++stride_;
}

void TabletSampler::PrioritizeTablets(const absl::btree_set<TabletId>& tablet_ids, Random& random) {
  for (const TabletId tablet_id : tablet_ids) {
    prioritized_ids_.push_back(tablet_id);
    std::swap(prioritized_ids_.back(),
              prioritized_ids_[random.GenerateBelow(prioritized_ids_.size())]);
  }
}

TabletId TabletSampler::TakeTablet() {
  if (!prioritized_ids_.empty()) {
    const TabletId tablet_id = prioritized_ids_.back();
    prioritized_ids_.pop_back();
    return tablet_id;
  }
  --remaining_count_;
  position_ = (position_ + stride_) % tablet_count_;
  if (!tablet_ids_.empty()) return tablet_ids_[position_];
  const auto& [start, table_id] = *std::prev(
      std::ranges::upper_bound(table_starts_, position_, {}, &std::pair<uint64_t, TableId>::first));
  const Table* table = catalog_.FindVisibleTable(table_id);
  const uint64_t index = position_ - start;
  return table != nullptr && index < table->tablet_ids.size() ? table->tablet_ids[index]
                                                              : TabletId();
}

}  // namespace nyala::master
