#include "master/ddl/range_sealer.h"

#include <algorithm>

namespace nyala::master {
namespace {

// The clocks of two servers can deviate from the cluster's time by 500 ms in opposite directions.
constexpr Duration kMaxClockLead = 1s;

}  // namespace

bool RangeSealer::RunStep(const Table& table) {
  if (sealer_ && !sealer_->RunStep(table)) return false;
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  if (sealer_) seal_time_ = now;
  sealer_.reset();
  is_drop_recorded_ = is_drop_recorded_ || RecordDrop(table);
  if (!is_drop_recorded_) return false;
  const ClusterView& view = context_.view;
  const bool may_call = view.running_time() >= next_call_time_;
  if (may_call) next_call_time_ = view.running_time() + context_.options.tick_interval;
  bool is_complete = !view.HasUnknownServer();
  for (const auto& [server_id, server] : view.servers()) {
    if (observed_ids_.contains(server_id)) continue;
    if (!server.IsLive()) {
      // It may be cut off only from the masters, and still accept writes.
      is_complete &= now - seal_time_ >= kMaxClockLead;
      continue;
    }
    is_complete = false;
    if (may_call && called_ids_.insert(server_id).second) ObserveClock(server_id);
  }
  return is_complete;
}

bool RangeSealer::RecordDrop(const Table& table) {
  const auto has_leader = [&](TabletId id) { return !!context_.view.FindLiveLeader(id); };
  if (!recorder_ || !has_leader(recording_id_)) {
    const std::vector<TabletId> kept_ids = table.ListKeptTablets();
    const TabletId dropped_id = std::ranges::max(table.ListDroppedTablets());
    // If the dropped tablets are the oldest, a copy that lists a kept tablet lists them too.
    if (context_.catalog.feature_level() < kFencingFeatureLevel || kept_ids.empty() ||
        dropped_id < std::ranges::min(kept_ids)) {
      return true;
    }
    const auto available = std::ranges::find_if(kept_ids, has_leader);
    const TabletId tablet_id = available != kept_ids.end() ? *available : kept_ids.front();
    if (std::exchange(recording_id_, tablet_id) != tablet_id) {
      proto::AlterTabletsRequest change;
      change.set_dropped_tablet_id(dropped_id.value());
      recorder_ = std::make_unique<TabletAlterer>(context_, std::vector{tablet_id}, change);
    }
  }
  return recorder_->RunStep(table);
}

// The answer to a seal of no tablets is the server's timestamp.
void RangeSealer::ObserveClock(ServerId server_id) {
  proto::AlterTabletsRequest request;
  request.set_seal(true);
  context_.CallTabletServer<proto::AlterTabletsResponse>(
      server_id, proto::METHOD_ALTER_TABLETS, request,
      guard_.Wrap([this, server_id](const auto& reply) {
        called_ids_.erase(server_id);
        if (!reply.ok()) return;
        context_.host.GetHybridClock().ObserveTimestamp(reply->message.server_timestamp());
        observed_ids_.insert(server_id);
        context_.request_step();
      }));
}

}  // namespace nyala::master
