// Collects what a server reports about itself for the cluster's health verdict.
#pragma once

#include <tuple>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "proto/health.pb.h"
#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class ServerInfoCollector {
 public:
  explicit ServerInfoCollector(ReplicaSet& replicas) : replicas_(replicas) {}

  // Visits the replicas at most once per sampling interval.
  proto::ServerInfo CollectInfo();

 private:
  // A tablet, its term and the index of its configuration. Each change of the latter two leaves the
  // voters behind until their next acknowledgement, so only a lag that outlasts a sampling interval
  // without such a change is reported.
  using LagKey = std::tuple<TabletId, Term, LogIndex>;

  void SampleReplicas();

  ReplicaSet& replicas_;
  MonotonicTime next_sample_time_;
  absl::flat_hash_set<LagKey> sampled_lags_;
  uint32_t lagging_count_ = 0;  // Of the keys that are in both of the last two samples.
  std::vector<uint64_t> corrupt_tablet_ids_;
};

}  // namespace nyala::replication
