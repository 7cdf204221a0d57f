#include "storage/open_file_cache.h"

namespace nyala::storage {

std::shared_ptr<File> OpenFileCache::FindFile(uint64_t file_id, CacheMode mode) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_by_key_.find({file_id, mode});
  if (found == entries_by_key_.end()) return nullptr;
  entries_.splice(entries_.begin(), entries_, found->second);
  return found->second->second;
}

void OpenFileCache::InsertFile(uint64_t file_id, CacheMode mode, std::shared_ptr<File> file) {
  Entries evicted;
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = entries_by_key_.try_emplace({file_id, mode});
  if (!is_new) return;
  entry->second = entries_.emplace(entries_.begin(), entry->first, std::move(file));
  if (entries_.size() <= capacity_) return;
  entries_by_key_.erase(entries_.back().first);
  evicted.splice(evicted.end(), entries_, std::prev(entries_.end()));
}

void OpenFileCache::EraseFile(uint64_t file_id) {
  Entries erased;
  const std::lock_guard lock(mutex_);
  auto entry = entries_by_key_.lower_bound({file_id, CacheMode{}});
  while (entry != entries_by_key_.end() && entry->first.first == file_id) {
    erased.splice(erased.end(), entries_, entry->second);
    entry = entries_by_key_.erase(entry);
  }
}

}  // namespace nyala::storage
