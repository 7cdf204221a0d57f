// Retains the data that a forced recovery leaves out, since it may have rows that the rebuilt
// tablet lacks. Each `retained-*` directory has the layout of a quarantined one, with hard links of
// the original files, so that neither a read error nor a nearly full disk prevents it. Only the
// operator deletes such a directory.
#pragma once

#include <set>

#include "replication/replicas/replica_set.h"

namespace nyala::replication {

class ReplicaRetainer {
 public:
  explicit ReplicaRetainer(ReplicaSet& replicas);

  // Removes the directories that a crash has left incomplete, and counts the others. Blocks.
  absl::Status Start();

  // Deletes `replica` once its retained directory is durable. Retries until then.
  void RetainAndDeleteReplica(const HostedReplica& replica);

  // Retains each damaged log together with all extent files, unless that was done before.
  void RetainDamagedLogs(absl::AnyInvocable<void(absl::Status)> on_done);

  // Follows the operator's deletions within seconds.
  size_t directory_count() const { return directory_count_; }

 private:
  void RequestCheckpoint(TabletId tablet_id, LogIndex added_index);
  void WriteDirectory(HostedReplica& replica, const StoredCheckpoint& checkpoint);
  void UpdateDirectoryCount();

  ReplicaSet& replicas_;
  HostEnvironment& environment_;
  std::set<TabletId> pending_tablet_ids_;
  size_t directory_count_ = 0;
  Timer count_timer_;
};

}  // namespace nyala::replication
