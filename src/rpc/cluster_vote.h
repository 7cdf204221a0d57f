// Chooses the cluster to which most of a list of master addresses belong.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "proto/common.pb.h"

namespace nyala::rpc {

// An address at which a master names its cluster counts for that cluster. Any other address counts
// for a cluster whose masters know it: as that of a member or, once its call has ended, as one of
// their own --masters. So one answer decides if the list is correct, and a foreign master never
// wins because the others are slow or down.
class ClusterVote {
 public:
  explicit ClusterVote(const std::vector<std::string>& addresses);

  // Each replaces the earlier result of `address`, and ignores an address that is not listed.
  // `cluster_id` is zero for a master that belongs to no cluster.
  void RecordMaster(const std::string& address, ClusterId cluster_id,
                    const proto::MasterList& master_list = {});
  void RecordFailure(const std::string& address);

  // Zero unless exactly one cluster has a majority.
  ClusterId FindMajority() const;

  // Whether some address has named a cluster, and none of those has a majority.
  bool IsUndecided() const;

  // Whether every address has named a cluster, and none of those has a majority.
  bool IsTied() const;

  // Lists the result of each address, for an error message.
  std::string DescribeResults() const;

 private:
  enum class State : uint8_t { kPending, kFailed, kAnswered };

  struct Result {
    State state = State::kPending;
    ClusterId cluster_id;
    proto::MasterList master_list;
  };

  bool HasMajority(ClusterId cluster_id) const;

  std::map<std::string, Result> results_;
};

}  // namespace nyala::rpc
