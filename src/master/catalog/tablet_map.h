// An ordered map keyed by tablet ID.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <memory>
#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "base/ids.h"

namespace nyala::master {

// Tablet IDs are sequential, so values are stored in pages of consecutive IDs: there is no overhead
// per tablet, and a rehash moves only the page index. A page that a Snapshot shares is copied
// before it changes; otherwise a value stays at its address until it is erased.
template <typename Value>
class TabletMap {
  static constexpr size_t kPageSize = 64;

  struct Page {
    std::bitset<kPageSize> is_present;
    std::array<Value, kPageSize> values{};
  };

 public:
  // Any one thread may read it. It is created and destroyed on the thread that changes the map.
  class Snapshot {
   public:
    explicit Snapshot(const TabletMap& map) {
      pages_.reserve(map.pages_.size());
      for (const auto& entry : map.pages_) pages_.emplace_back(entry);
    }

    // Calls visit(tablet_id, value) in ID order.
    template <typename Visit>
    void VisitAll(Visit visit) {
      std::ranges::sort(pages_, {}, [](const auto& entry) { return entry.first; });
      size_t max_count = SIZE_MAX;
      for (const auto& [page_number, page] : pages_)
        VisitPage(page_number, *page, {}, max_count, visit);
    }

   private:
    std::vector<std::pair<uint64_t, std::shared_ptr<const Page>>> pages_;
  };

  size_t size() const { return size_; }

  const Value* Find(TabletId tablet_id) const {
    const auto page = pages_.find(tablet_id.value() / kPageSize);
    const size_t offset = tablet_id.value() % kPageSize;
    if (page == pages_.end() || !page->second->is_present[offset]) return nullptr;
    return &page->second->values[offset];
  }

  Value* Find(TabletId tablet_id) {
    return std::as_const(*this).Find(tablet_id) == nullptr ? nullptr : &FindOrInsert(tablet_id);
  }

  // Starts to load the entry into the processor's cache.
  void Prefetch(TabletId tablet_id) const {
    const auto page = pages_.find(tablet_id.value() / kPageSize);
    if (page == pages_.end()) return;
    const Value* value = &page->second->values[tablet_id.value() % kPageSize];
    __builtin_prefetch(&page->second->is_present);
    __builtin_prefetch(value);
    __builtin_prefetch(reinterpret_cast<const char*>(value + 1) - 1);
  }

  Value& FindOrInsert(TabletId tablet_id) {
    Page& page = GetWritablePage(tablet_id.value() / kPageSize);
    const size_t offset = tablet_id.value() % kPageSize;
    if (!page.is_present[offset]) ++size_;
    page.is_present[offset] = true;
    return page.values[offset];
  }

  void Erase(TabletId tablet_id) {
    if (std::as_const(*this).Find(tablet_id) == nullptr) return;
    const uint64_t page_number = tablet_id.value() / kPageSize;
    Page& page = GetWritablePage(page_number);
    const size_t offset = tablet_id.value() % kPageSize;
    --size_;
    page.is_present[offset] = false;
    page.values[offset] = Value();
    if (page.is_present.any()) return;
    page_numbers_.erase(page_number);
    pages_.erase(page_number);
  }

  // Calls visit(tablet_id, value) for at most `max_count` entries, from `start` on. Returns the ID
  // to continue from, or zero after the last entry. `visit` must not change the map.
  template <typename Visit>
  TabletId VisitFrom(TabletId start, size_t max_count, Visit visit) const {
    for (auto number = page_numbers_.lower_bound(start.value() / kPageSize);
         number != page_numbers_.end(); ++number) {
      if (const TabletId next_id =
              VisitPage(*number, *pages_.at(*number), start, max_count, visit)) {
        return next_id;
      }
    }
    return {};
  }

  template <typename Visit>
  void VisitAll(Visit visit) const {
    VisitFrom(TabletId(), size_, std::move(visit));
  }

 private:
  // Lowers `max_count` for each visit. Returns the first entry that exceeds it, or zero.
  template <typename Visit>
  static TabletId VisitPage(uint64_t page_number, const Page& page, TabletId start,
                            size_t& max_count, Visit& visit) {
    for (size_t offset = 0; offset < kPageSize; ++offset) {
      const TabletId tablet_id(page_number * kPageSize + offset);
      if (!page.is_present[offset] || tablet_id < start) continue;
      if (max_count-- == 0) return tablet_id;
      visit(tablet_id, page.values[offset]);
    }
    return {};
  }

  Page& GetWritablePage(uint64_t page_number) {
    std::shared_ptr<Page>& page = pages_[page_number];
    if (page == nullptr) {
      page = std::make_shared<Page>();
      page_numbers_.insert(page_number);
    } else if (page.use_count() > 1) {
      page = std::make_shared<Page>(*page);
    }
    return *page;
  }

  absl::btree_set<uint64_t> page_numbers_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Page>> pages_;
  size_t size_ = 0;
};

}  // namespace nyala::master
