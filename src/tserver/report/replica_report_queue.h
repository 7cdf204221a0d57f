// The replicas whose state one master has yet to acknowledge.
#pragma once

#include <vector>

#include "absl/container/btree_set.h"
#include "proto/master.pb.h"
#include "replication/host.h"

namespace nyala::tserver {

// A report holds a replica's current state, not a change, so sending one again is harmless. After a
// failed heartbeat only its own replicas are repeated, and a full report continues where it was.
class ReplicaReportQueue {
 public:
  void AddTablet(TabletId tablet_id) {
    if (!needs_full_report_) tablet_ids_.insert(tablet_id);
  }

  bool HasPendingReport() const { return needs_full_report_ || !tablet_ids_.empty(); }
  bool has_credit() const { return credit_count_ > 0; }
  // The master has refused credit, and is asked again after a delay.
  bool is_waiting_for_credit() const { return is_waiting_for_credit_; }

  // Adds as many replicas as the credit allows. OnResponse() or OnFailure() follows.
  void FillRequest(replication::Host& host, uint32_t count_without_credit,
                   proto::HeartbeatRequest& request);

  // The same for a heartbeat that must list no replica.
  void FillProbe(proto::HeartbeatRequest& request) const {
    request.set_is_full_report_unfinished(needs_full_report_ || is_full_report_unfinished_);
  }

  void OnResponse(const proto::HeartbeatResponse& response);
  void OnFailure();

 private:
  absl::btree_set<TabletId> tablet_ids_;
  // Tablets are reported in a circle, so that those that keep changing delay no others.
  TabletId last_reported_id_;
  std::vector<TabletId> in_flight_ids_;
  uint32_t credit_count_ = 0;
  bool needs_full_report_ = true;
  bool is_full_report_starting_ = false;  // With the heartbeat in flight.
  bool is_full_report_unfinished_ = false;
  bool is_full_report_ending_ = false;  // With the heartbeat in flight.
  bool is_waiting_for_credit_ = false;
};

}  // namespace nyala::tserver
