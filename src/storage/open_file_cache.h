// Keeps the most recently read extent files open.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <utility>

#include "runtime/file_system.h"

namespace nyala::storage {

// A file has one descriptor for each CacheMode. Thread-safe. Files are closed outside of its lock.
class OpenFileCache {
 public:
  explicit OpenFileCache(size_t capacity) : capacity_(capacity) {}

  // Returns null if it is not open.
  std::shared_ptr<File> FindFile(uint64_t file_id, CacheMode mode);
  // Has no effect if another thread has inserted the same.
  void InsertFile(uint64_t file_id, CacheMode mode, std::shared_ptr<File> file);
  // For all modes.
  void EraseFile(uint64_t file_id);

 private:
  using Key = std::pair<uint64_t, CacheMode>;
  using Entries = std::list<std::pair<Key, std::shared_ptr<File>>>;

  const size_t capacity_;
  std::mutex mutex_;
  Entries entries_;  // Most recently used first.
  std::map<Key, Entries::iterator> entries_by_key_;
};

}  // namespace nyala::storage
