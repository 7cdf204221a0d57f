// Keeps waiting scans from holding flushed memtables, for whose memory writes would wait. See
// journal/decisions/write-stalls.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/ids.h"
#include "base/units.h"
#include "storage/tablet_contents.h"

namespace nyala::storage {

// A refreshed view reads what a new view with the same timestamp would. Used on the loop only.
class ViewRefresher {
 public:
  // Returns null if the store can no longer serve a view of `schema` at `timestamp`.
  using ContentsCapturer = absl::FunctionRef<std::shared_ptr<const TabletContents>(
      uint64_t store_id, const schema::Schema& schema, Timestamp timestamp)>;

  // The view is refreshed only before `pin_end_time`, until which its history is pinned.
  std::shared_ptr<ReplaceableContents> AddView(std::shared_ptr<const TabletContents> contents,
                                               Timestamp timestamp, MonotonicTime pin_end_time);

  // `store_ids` is sorted. Returns the number of refreshed views.
  int64_t RefreshViews(std::span<const uint64_t> store_ids, MonotonicTime now,
                       ContentsCapturer capture_contents);

 private:
  struct View {
    std::weak_ptr<ReplaceableContents> contents;
    uint64_t store_id = 0;
    Timestamp timestamp = 0;
    MonotonicTime pin_end_time;
  };

  void RemoveDestroyedViews();

  std::vector<View> views_;
  size_t remaining_view_count_ = 0;  // After the last RemoveDestroyedViews().
};

}  // namespace nyala::storage
