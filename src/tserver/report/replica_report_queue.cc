#include "tserver/report/replica_report_queue.h"

#include <algorithm>
#include <utility>

#include "replication/replica_report.h"

namespace nyala::tserver {

void ReplicaReportQueue::FillRequest(replication::Host& host, uint32_t count_without_credit,
                                     proto::HeartbeatRequest& request) {
  is_full_report_starting_ = std::exchange(needs_full_report_, false);
  if (is_full_report_starting_) {
    const std::vector<TabletId> all_ids = host.ListTablets();
    tablet_ids_ = {all_ids.begin(), all_ids.end()};
    last_reported_id_ = {};
    is_full_report_unfinished_ = true;
  }
  const size_t max_count = std::max(std::exchange(credit_count_, 0), count_without_credit);
  auto next = tablet_ids_.upper_bound(last_reported_id_);
  while (true) {
    if (next == tablet_ids_.end()) {
      is_full_report_ending_ = true;
      next = tablet_ids_.begin();
    }
    if (tablet_ids_.empty() || in_flight_ids_.size() == max_count) break;
    in_flight_ids_.push_back(*next);
    next = tablet_ids_.erase(next);
  }

  std::vector<TabletId> sorted_ids = in_flight_ids_;
  std::ranges::sort(sorted_ids);
  replication::ReplicaReportWriter writer;
  for (const TabletId tablet_id : sorted_ids) {
    if (const replication::Replica* replica = host.FindReplica(tablet_id)) {
      writer.AddStatus(replica->GetStatus());
    } else {
      request.add_deleted_tablet_ids(tablet_id.value());
    }
  }
  request.set_replica_report(writer.Finish());
  request.set_is_full_report(is_full_report_starting_);
  request.set_is_full_report_unfinished(is_full_report_unfinished_ && !is_full_report_ending_);
  request.set_unreported_count(tablet_ids_.size());
  is_waiting_for_credit_ = !tablet_ids_.empty();
}

void ReplicaReportQueue::OnResponse(const proto::HeartbeatResponse& response) {
  if (!in_flight_ids_.empty()) last_reported_id_ = in_flight_ids_.back();
  in_flight_ids_ = {};
  is_full_report_starting_ = false;
  if (std::exchange(is_full_report_ending_, false)) is_full_report_unfinished_ = false;
  needs_full_report_ |= response.needs_full_report();
  credit_count_ = response.report_credit();
  is_waiting_for_credit_ &= credit_count_ == 0 && !needs_full_report_;
}

void ReplicaReportQueue::OnFailure() {
  tablet_ids_.insert(in_flight_ids_.begin(), in_flight_ids_.end());
  in_flight_ids_.clear();
  credit_count_ = 0;
  needs_full_report_ |= std::exchange(is_full_report_starting_, false);
  is_full_report_ending_ = is_waiting_for_credit_ = false;
}

}  // namespace nyala::tserver
