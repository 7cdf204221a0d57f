// Deletes the replicas that servers report and the catalog proves to be obsolete.
#pragma once

#include "absl/container/btree_map.h"
#include "master/ddl/drop_recorder.h"
#include "master/master_context.h"
#include "proto/tserver_admin.pb.h"

namespace nyala::master {

struct InventoryCheckResult {
  proto::DeleteReplicasRequest request;
  // A replica is retained, or was added by a configuration that the catalog does not have yet.
  bool has_undecided_replica = false;
};

// The proof is a sealed drop, or a committed configuration that is newer than the replica and
// leaves it out. A tablet that the catalog has never known is left alone.
InventoryCheckResult FindGarbageReplicas(const Catalog& catalog, const ServerView& server,
                                         size_t max_deletion_count,
                                         const absl::btree_set<TabletId>& retained_ids = {});

// Works from inventories, so it keeps no record of deletions, and a server that returns after any
// time is cleaned up.
class GarbageCollector {
 public:
  explicit GarbageCollector(MasterContext& context);

  void NoteChanges(const ClusterChanges& changes);
  void RunStep();

 private:
  MasterContext& context_;
  DropRecorder drop_recorder_;
  // The servers whose inventory needs a scan, and the earliest running time for it.
  absl::btree_map<ServerId, Duration> scan_times_;
  ServerId last_scanned_id_;
  Duration next_step_time_{};
};

}  // namespace nyala::master
