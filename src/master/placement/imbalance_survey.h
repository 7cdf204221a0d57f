// Finds the servers whose tablets balancing should examine, from counts alone.
#pragma once

#include <vector>

#include "absl/container/btree_set.h"
#include "master/view/cluster_view.h"
#include "runtime/runtime.h"

namespace nyala::master {

// Every move has a source that is far above the mean count, has excess bytes or shares a failure
// domain with a peer, or a target that is far below the mean count. The survey lists those sources,
// and the peers of those targets. Its cost follows the servers and tables, not the tablets.
class ImbalanceSurvey {
 public:
  ImbalanceSurvey(const Catalog& catalog, const ClusterView& view, Random& random);

  // Does a bounded amount of work. Returns whether the survey is complete.
  bool RunStep();

  const absl::btree_set<ServerId>& server_ids() const { return server_ids_; }

 private:
  void CompareCounts(const ReplicaLoad::TableLoad& load, int32_t (*get_tolerance)(int32_t));
  void AddSourcesForTarget(ServerId target_id);
  bool SharesFailureDomainWithPeer(ServerId server_id);

  const Catalog& catalog_;
  const ClusterView& view_;
  Random& random_;
  const bool has_several_hosts_;
  std::vector<ServerId> accepting_ids_;
  std::vector<ServerId> unvisited_ids_;
  TableId last_table_id_;
  size_t lookup_count_ = 0;  // In this step.
  absl::btree_set<ServerId> server_ids_;
};

}  // namespace nyala::master
