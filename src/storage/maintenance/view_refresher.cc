#include "storage/maintenance/view_refresher.h"

#include <algorithm>
#include <utility>

namespace nyala::storage {
namespace {

constexpr size_t kMinCleanedViewCount = 256;

}  // namespace

std::shared_ptr<ReplaceableContents> ViewRefresher::AddView(
    std::shared_ptr<const TabletContents> contents, Timestamp timestamp,
    MonotonicTime pin_end_time) {
  if (views_.size() >= 2 * remaining_view_count_ + kMinCleanedViewCount) RemoveDestroyedViews();
  const uint64_t store_id = contents->store_id;
  auto replaceable = std::make_shared<ReplaceableContents>(std::move(contents));
  views_.push_back({replaceable, store_id, timestamp, pin_end_time});
  return replaceable;
}

int64_t ViewRefresher::RefreshViews(std::span<const uint64_t> store_ids, MonotonicTime now,
                                    ContentsCapturer capture_contents) {
  RemoveDestroyedViews();
  int64_t refreshed_count = 0;
  for (const View& view : views_) {
    if (now >= view.pin_end_time || !std::ranges::binary_search(store_ids, view.store_id)) continue;
    const std::shared_ptr<ReplaceableContents> replaceable = view.contents.lock();
    if (!replaceable) continue;
    if (auto contents = capture_contents(view.store_id, *replaceable->schema(), view.timestamp)) {
      replaceable->ReplaceContents(std::move(contents));
      ++refreshed_count;
    }
  }
  return refreshed_count;
}

void ViewRefresher::RemoveDestroyedViews() {
  std::erase_if(views_, [](const View& view) { return view.contents.expired(); });
  remaining_view_count_ = views_.size();
}

}  // namespace nyala::storage
