// The disk space that each server will have once the planned copies are done.
#pragma once

#include <cstdint>
#include <vector>

#include "master/view/cluster_view.h"

namespace nyala::master {

// A server's utilization is its data as a share of its data and its free space. The ceiling is a
// little above the mean utilization, and at least half. A server far above it gives replicas away,
// and balancing fills none beyond it, so moves for bytes and moves for counts do not undo each
// other. Servers are identified by their index in ClusterView::servers().
class SpaceLedger {
 public:
  explicit SpaceLedger(const ClusterView& view);

  // Whether the server can take `byte_count` more bytes without becoming low on space.
  bool HasRoom(size_t server_index, uint64_t byte_count) const {
    return accounts_[server_index].spare_bytes >= static_cast<int64_t>(byte_count);
  }

  bool StaysBelowCeiling(size_t server_index, uint64_t byte_count) const {
    return HasRoom(server_index, byte_count) &&
           accounts_[server_index].bytes_below_ceiling >= static_cast<int64_t>(byte_count);
  }

  // Whether the server should give away more bytes than are already leaving it.
  bool HasExcessBytes(size_t server_index) const {
    return accounts_[server_index].excess_bytes > 0;
  }

  uint64_t GetIncomingBytes(size_t server_index) const {
    return accounts_[server_index].incoming_bytes;
  }

  void AddIncomingBytes(size_t server_index, uint64_t byte_count);
  // Makes no room, since the bytes are freed only after the copy.
  void AddOutgoingBytes(size_t server_index, uint64_t byte_count);

 private:
  struct Account {
    int64_t spare_bytes = INT64_MAX;
    int64_t bytes_below_ceiling = INT64_MAX;
    int64_t excess_bytes = 0;
    uint64_t incoming_bytes = 0;
  };

  std::vector<Account> accounts_;
};

// Whether a server's disk has changed enough to examine the balance again.
bool MayAffectBalance(const proto::DiskStatus& old_disk, const proto::DiskStatus& new_disk);

}  // namespace nyala::master
