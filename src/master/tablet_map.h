// An ordered map keyed by tablet ID.
#pragma once

#include <array>
#include <bitset>
#include <memory>
#include <utility>

#include "absl/container/btree_map.h"
#include "base/ids.h"

namespace nyala::master {

// Tablet IDs are sequential, so values are stored in pages of consecutive IDs: there is no overhead
// per tablet and no rehash. A value stays at its address until it is erased.
template <typename Value>
class TabletMap {
 public:
  size_t size() const { return size_; }

  const Value* Find(TabletId tablet_id) const {
    const auto page = pages_.find(tablet_id.value() / kPageSize);
    const size_t offset = tablet_id.value() % kPageSize;
    if (page == pages_.end() || !page->second->is_present[offset]) return nullptr;
    return &page->second->values[offset];
  }

  Value* Find(TabletId tablet_id) {
    return const_cast<Value*>(std::as_const(*this).Find(tablet_id));
  }

  Value& FindOrInsert(TabletId tablet_id) {
    std::unique_ptr<Page>& page = pages_[tablet_id.value() / kPageSize];
    if (!page) page = std::make_unique<Page>();
    const size_t offset = tablet_id.value() % kPageSize;
    if (!page->is_present[offset]) ++size_;
    page->is_present[offset] = true;
    return page->values[offset];
  }

  void Erase(TabletId tablet_id) {
    const auto page = pages_.find(tablet_id.value() / kPageSize);
    const size_t offset = tablet_id.value() % kPageSize;
    if (page == pages_.end() || !page->second->is_present[offset]) return;
    --size_;
    page->second->is_present[offset] = false;
    page->second->values[offset] = Value();
    if (page->second->is_present.none()) pages_.erase(page);
  }

  // Calls visit(tablet_id, value) for at most `max_count` entries, from `start` on. Returns the ID
  // to continue from, or zero after the last entry. `visit` must not insert or erase.
  template <typename Visit>
  TabletId VisitFrom(TabletId start, size_t max_count, Visit visit) const {
    for (auto page = pages_.lower_bound(start.value() / kPageSize); page != pages_.end(); ++page) {
      for (size_t offset = 0; offset < kPageSize; ++offset) {
        const TabletId tablet_id(page->first * kPageSize + offset);
        if (!page->second->is_present[offset] || tablet_id < start) continue;
        if (max_count-- == 0) return tablet_id;
        visit(tablet_id, std::as_const(page->second->values[offset]));
      }
    }
    return {};
  }

  template <typename Visit>
  void VisitAll(Visit visit) const {
    VisitFrom(TabletId(), size_, std::move(visit));
  }

 private:
  static constexpr size_t kPageSize = 32;

  struct Page {
    std::bitset<kPageSize> is_present;
    std::array<Value, kPageSize> values{};
  };

  absl::btree_map<uint64_t, std::unique_ptr<Page>> pages_;
  size_t size_ = 0;
};

}  // namespace nyala::master
