#include "master/view/tablet_worklist.h"

#include <algorithm>

namespace nyala::master {
namespace {

constexpr size_t kPrefetchDistance = 8;

}  // namespace

void TabletWorklist::NoteChanges(const ClusterChanges& changes) {
  for (const TabletId tablet_id : changes.tablet_ids) AddTablet(tablet_id);
  if (changes.first_created_id) AddRange(changes.first_created_id);
  for (const ServerId server_id : changes.server_ids) AddServer(server_id);
}

void TabletWorklist::AddTablet(TabletId tablet_id) { tablet_ids_.FindOrInsert(tablet_id); }

void TabletWorklist::AddServer(ServerId server_id) {
  if (next_cursor_ == kCatalogTabletId) return;
  server_ids_.insert(server_id);
  // Each tablet has several servers, and a range is read sequentially.
  if (server_ids_.size() > view_.servers().size() / 4 + 1) {
    server_ids_.clear();
    AddRange(kCatalogTabletId);
  }
}

void TabletWorklist::AddRange(TabletId first_id) {
  next_cursor_ = next_cursor_ ? std::min(next_cursor_, first_id) : first_id;
}

void TabletWorklist::VisitTablets(size_t max_count, absl::FunctionRef<void(TabletId)> visit) {
  std::vector<TabletId> batch;
  if (!cursor_) cursor_ = std::exchange(next_cursor_, {});
  TakeTabletsOfServers(cursor_ ? max_count / 2 : max_count, batch);
  if (cursor_) {
    cursor_ = catalog_.tablets().VisitFrom(
        cursor_, max_count - batch.size(),
        [&](TabletId tablet_id, const Tablet&) { batch.push_back(tablet_id); });
  }
  const size_t swept_count = batch.size();
  const auto take_tablets = [&] {
    const size_t first_index = batch.size();
    next_tablet_id_ =
        tablet_ids_.VisitFrom(next_tablet_id_, swept_count + max_count - first_index,
                              [&](TabletId tablet_id, bool) { batch.push_back(tablet_id); });
    for (size_t index = first_index; index < batch.size(); ++index) tablet_ids_.Erase(batch[index]);
  };
  take_tablets();
  if (!next_tablet_id_) take_tablets();
  for (size_t index = 0; index < batch.size(); ++index) {
    if (index + kPrefetchDistance < batch.size()) {
      catalog_.tablets().Prefetch(batch[index + kPrefetchDistance]);
      view_.PrefetchLeader(batch[index + kPrefetchDistance]);
    }
    visit(batch[index]);
  }
}

void TabletWorklist::TakeTabletsOfServers(size_t max_count, std::vector<TabletId>& output) {
  while (output.size() < max_count) {
    if (!server_tablet_ids_.empty()) {
      output.push_back(server_tablet_ids_.back());
      server_tablet_ids_.pop_back();
    } else if (!server_ids_.empty()) {
      server_tablet_ids_ = catalog_.load().GetServerLoad(*server_ids_.begin()).tablet_ids;
      server_ids_.erase(server_ids_.begin());
    } else {
      return;
    }
  }
}

}  // namespace nyala::master
