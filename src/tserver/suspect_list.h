// The servers that this one tells its clients to avoid.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "replication/host.h"

namespace nyala::tserver {

// A server knows of its own peers within the suspicion timeout, and of all others from the master.
class SuspectList {
 public:
  void SetMasterSuspects(std::vector<uint64_t> server_ids) { from_master_ = std::move(server_ids); }

  void AppendServerIds(replication::Host& host,
                       google::protobuf::RepeatedField<uint64_t>& server_ids) const {
    server_ids.Add(from_master_.begin(), from_master_.end());
    for (const ServerId id : host.ListSuspectPeers()) {
      if (std::ranges::count(from_master_, id.value()) == 0) server_ids.Add(id.value());
    }
  }

 private:
  std::vector<uint64_t> from_master_;
};

}  // namespace nyala::tserver
