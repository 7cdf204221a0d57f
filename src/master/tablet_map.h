// An ordered map keyed by tablet ID.
#pragma once

#include <array>
#include <bitset>
#include <memory>
#include <utility>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "base/ids.h"

namespace nyala::master {

// Tablet IDs are sequential, so values are stored in pages of consecutive IDs: there is no overhead
// per tablet, and a rehash moves only the page index. A value stays at its address until it is
// erased.
template <typename Value>
class TabletMap {
 public:
  size_t size() const { return size_; }

  const Value* Find(TabletId tablet_id) const {
    const auto page = page_index_.find(tablet_id.value() / kPageSize);
    const size_t offset = tablet_id.value() % kPageSize;
    if (page == page_index_.end() || !page->second->is_present[offset]) return nullptr;
    return &page->second->values[offset];
  }

  Value* Find(TabletId tablet_id) {
    return const_cast<Value*>(std::as_const(*this).Find(tablet_id));
  }

  // Starts to load the entry into the processor's cache.
  void Prefetch(TabletId tablet_id) const {
    const auto page = page_index_.find(tablet_id.value() / kPageSize);
    if (page == page_index_.end()) return;
    const Value* value = &page->second->values[tablet_id.value() % kPageSize];
    __builtin_prefetch(&page->second->is_present);
    __builtin_prefetch(value);
    __builtin_prefetch(reinterpret_cast<const char*>(value + 1) - 1);
  }

  Value& FindOrInsert(TabletId tablet_id) {
    const uint64_t page_number = tablet_id.value() / kPageSize;
    Page*& page = page_index_[page_number];
    if (page == nullptr) page = (pages_[page_number] = std::make_unique<Page>()).get();
    const size_t offset = tablet_id.value() % kPageSize;
    if (!page->is_present[offset]) ++size_;
    page->is_present[offset] = true;
    return page->values[offset];
  }

  void Erase(TabletId tablet_id) {
    const auto page = page_index_.find(tablet_id.value() / kPageSize);
    const size_t offset = tablet_id.value() % kPageSize;
    if (page == page_index_.end() || !page->second->is_present[offset]) return;
    --size_;
    page->second->is_present[offset] = false;
    page->second->values[offset] = Value();
    if (page->second->is_present.any()) return;
    pages_.erase(page->first);
    page_index_.erase(page);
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
  absl::flat_hash_map<uint64_t, Page*> page_index_;
  size_t size_ = 0;
};

}  // namespace nyala::master
