// The writers that have a request in progress on this server.
#pragma once

#include <cstddef>
#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "base/ids.h"

namespace nyala::tserver {

// Shared by WriteService and the calls, which may outlive it. Used on the loop only.
class ActiveWriters {
 public:
  void AddCall(WriterId writer_id) { ++call_counts_[writer_id]; }

  void RemoveCall(WriterId writer_id) {
    const auto entry = call_counts_.find(writer_id);
    if (--entry->second == 0) call_counts_.erase(entry);
  }

  // Whether a long latency is probably the time behind other writers' requests. Pauses of the
  // writers therefore never leave a server with fewer requests than this.
  bool IsContended() const { return call_counts_.size() >= kMinContendedWriterCount; }

 private:
  static constexpr size_t kMinContendedWriterCount = 16;

  absl::flat_hash_map<WriterId, uint32_t> call_counts_;
};

}  // namespace nyala::tserver
