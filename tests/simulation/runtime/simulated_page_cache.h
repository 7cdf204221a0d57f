// Decides which reads and writes reach a simulated device. It affects only their time, not what a
// read returns or a power loss keeps.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <utility>

namespace nyala::simulation {

// A write-back cache that evicts the least recently used page, and does not read ahead.
class SimulatedPageCache {
 public:
  static constexpr uint64_t kPageBytes = 4096;

  explicit SimulatedPageCache(uint64_t capacity_bytes)
      : max_page_count_(capacity_bytes / kPageBytes) {}

  // These three return the bytes that the device transfers, including evicted dirty pages.
  uint64_t ReadRange(uint64_t file_id, uint64_t offset, uint64_t size);
  uint64_t WriteRange(uint64_t file_id, uint64_t offset, uint64_t size);
  uint64_t SyncFile(uint64_t file_id);

  void EvictCleanPages(uint64_t file_id);
  void DiscardAllPages();

 private:
  using PageId = std::pair<uint64_t, uint64_t>;  // The file, and the index within it.

  struct Page {
    PageId id;
    bool is_dirty = false;
  };

  uint64_t AccessRange(uint64_t file_id, uint64_t offset, uint64_t size, bool is_write);

  uint64_t max_page_count_;
  std::list<Page> pages_;  // The most recently used is last.
  std::map<PageId, std::list<Page>::iterator> pages_by_id_;
};

}  // namespace nyala::simulation
