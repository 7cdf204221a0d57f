#include "tserver/retention_checker.h"

#include <algorithm>

#include "absl/container/btree_map.h"
#include "proto/tserver_read.pb.h"
#include "tserver/tablet.h"

namespace nyala::tserver {
namespace {

// For each leader. The others wait for the next call.
constexpr size_t kMaxCheckedTabletCount = 1024;

}  // namespace

void RetentionChecker::CheckRetentions() {
  absl::btree_map<ServerId, std::vector<TabletId>> tablets_by_leader;
  context_.tablets.VisitTablets([&](Tablet& tablet) {
    const ServerId leader_id = tablet.replica().GetLeaderId();
    if (leader_id && !tablet.is_split() && tablet.store().NeedsRetentionCheck()) {
      tablets_by_leader[leader_id].push_back(tablet.id());
    }
  });
  // A leader confirms its retention after this time, so no longer one was set before it.
  const Timestamp start_time = context_.GetHybridClock().GetPhysicalTime();
  for (auto& [leader_id, tablet_ids] : tablets_by_leader) {
    if (asked_leader_ids_.contains(leader_id)) continue;
    std::ranges::sort(tablet_ids);
    // Tablets whose checks keep failing must not displace the others.
    const auto first_index = static_cast<int64_t>(start_time % tablet_ids.size());
    std::rotate(tablet_ids.begin(), tablet_ids.begin() + first_index, tablet_ids.end());
    tablet_ids.resize(std::min(tablet_ids.size(), kMaxCheckedTabletCount));
    if (leader_id != context_.host->GetServerId()) {
      AskLeader(leader_id, tablet_ids, start_time);
      continue;
    }
    for (const TabletId tablet_id : tablet_ids) CheckLedTablet(tablet_id, start_time);
  }
}

void RetentionChecker::CheckLedTablet(TabletId tablet_id, Timestamp start_time) {
  if (!confirming_tablet_ids_.insert(tablet_id).second) return;
  context_.tablets.ConfirmLeader(
      tablet_id, {}, 0, [this, tablet_id, start_time](Tablet* tablet, LogIndex) {
        confirming_tablet_ids_.erase(tablet_id);
        if (tablet == nullptr) return;
        ConfirmRetention(*tablet, tablet->table().GetHistoryRetention(), start_time);
      });
}

void RetentionChecker::ConfirmRetention(Tablet& tablet, Duration retention, Timestamp start_time) {
  tablet.store().ConfirmHistoryRetention(retention,
                                         context_.host->SubtractClockGaps(start_time, retention));
}

void RetentionChecker::AskLeader(ServerId leader_id, const std::vector<TabletId>& tablet_ids,
                                 Timestamp start_time) {
  proto::GetTimestampRequest request;
  request.set_is_for_followers(true);
  for (const TabletId tablet_id : tablet_ids) request.add_tablet_ids(tablet_id.value());
  asked_leader_ids_.insert(leader_id);
  rpc_client_.Call<proto::GetTimestampResponse>(
      {.address = context_.host->GetServerAddress(leader_id),
       .cluster_id = context_.host->GetClusterId(),
       .server_id = leader_id},
      proto::METHOD_GET_TIMESTAMP, request, {},
      [this, leader_id, tablet_ids, start_time](const auto& reply) {
        if (!reply.ok() || reply->is_last) asked_leader_ids_.erase(leader_id);
        if (!reply.ok()) return;
        for (const proto::GetTimestampResponse::TabletResult& result : reply->message.results()) {
          if (result.has_error() || result.tablet_index() >= tablet_ids.size()) continue;
          Tablet* tablet = context_.tablets.FindTablet(tablet_ids[result.tablet_index()]);
          if (tablet == nullptr) continue;
          if (result.history_retention_ms() != 0) {
            ConfirmRetention(*tablet, std::chrono::milliseconds(result.history_retention_ms()),
                             start_time);
          } else if (tablet->replica().GetAppliedEntry().index >= result.fence_entry().index()) {
            // Release 0.3.0 sends no retention, but this replica has applied all alterations.
            ConfirmRetention(*tablet, tablet->table().GetHistoryRetention(), start_time);
          }
        }
      });
}

}  // namespace nyala::tserver
