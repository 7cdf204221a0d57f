#include "simulation/runtime/simulated_page_cache.h"

namespace nyala::simulation {

uint64_t SimulatedPageCache::ReadRange(uint64_t file_id, uint64_t offset, uint64_t size) {
  return AccessRange(file_id, offset, size, /*is_write=*/false);
}

uint64_t SimulatedPageCache::WriteRange(uint64_t file_id, uint64_t offset, uint64_t size) {
  return AccessRange(file_id, offset, size, /*is_write=*/true);
}

uint64_t SimulatedPageCache::SyncFile(uint64_t file_id) {
  uint64_t byte_count = 0;
  const auto end = pages_by_id_.lower_bound({file_id + 1, 0});
  for (auto entry = pages_by_id_.lower_bound({file_id, 0}); entry != end; ++entry) {
    if (std::exchange(entry->second->is_dirty, false)) byte_count += kPageBytes;
  }
  return byte_count;
}

void SimulatedPageCache::EvictCleanPages(uint64_t file_id) {
  const auto end = pages_by_id_.lower_bound({file_id + 1, 0});
  for (auto next = pages_by_id_.lower_bound({file_id, 0}); next != end;) {
    const auto entry = next++;
    if (entry->second->is_dirty) continue;
    pages_.erase(entry->second);
    pages_by_id_.erase(entry);
  }
}

void SimulatedPageCache::DiscardAllPages() {
  pages_by_id_.clear();
  pages_.clear();
}

uint64_t SimulatedPageCache::AccessRange(uint64_t file_id, uint64_t offset, uint64_t size,
                                         bool is_write) {
  uint64_t byte_count = 0;
  for (uint64_t index = offset / kPageBytes; size > 0 && index * kPageBytes < offset + size;
       ++index) {
    const auto [entry, is_miss] = pages_by_id_.try_emplace({file_id, index});
    if (is_miss) {
      entry->second = pages_.insert(pages_.end(), Page{entry->first});
      if (!is_write) byte_count += kPageBytes;
    } else {
      pages_.splice(pages_.end(), pages_, entry->second);
    }
    entry->second->is_dirty |= is_write;
    if (pages_.size() <= max_page_count_) continue;
    if (pages_.front().is_dirty) byte_count += kPageBytes;
    pages_by_id_.erase(pages_.front().id);
    pages_.pop_front();
  }
  return byte_count;
}

}  // namespace nyala::simulation
