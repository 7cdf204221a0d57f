#include "master/ddl/range_sealer.h"

#include <algorithm>

#include "base/release.h"
#include "proto/tserver_admin.pb.h"

namespace nyala::master {
namespace {

// The clocks of two servers can deviate from the cluster's time by 500 ms in opposite directions.
constexpr Duration kMaxClockLead = 1s;

}  // namespace

bool ClockSynchronizer::RunStep(const Table& table) {
  const ClusterView& view = context_.view;
  const bool may_call = view.running_time() >= next_call_time_;
  if (may_call) next_call_time_ = view.running_time() + context_.options.tick_interval;
  bool is_complete = !view.HasUnknownServer();
  for (const auto& [server_id, server] : view.servers()) {
    if (HasObserved(server_id) || !server.IsLive()) continue;
    is_complete = false;
    if (may_call && called_ids_.insert(server_id).second) {
      ExchangeTimestamps(server_id, table.info.timestamp());
    }
  }
  return is_complete;
}

// The answer to a seal of no tablets is the server's timestamp.
void ClockSynchronizer::ExchangeTimestamps(ServerId server_id, Timestamp timestamp) {
  proto::AlterTabletsRequest request;
  request.set_seal(true);
  request.set_timestamp(timestamp);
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

bool ClockSynchronizer::IsUnobserved(ServerId server_id) const {
  const ServerView* server = context_.view.FindServer(server_id);
  return server != nullptr && server->state != ServerState::kLost && !HasObserved(server_id);
}

bool ClockSynchronizer::HasUnobservedMajority(const Configuration& configuration) const {
  return configuration.HasQuorum([&](size_t member_index) {
    return IsUnobserved(configuration.members[member_index].id.server_id);
  });
}

// One server's clock cannot raise its estimate of the time; see ClockEstimator. So the failure of a
// single server with unreplicated tablets makes no other table's drop provisional.
bool ClockSynchronizer::MayHaveUnobservedClockJump() const {
  const auto may_run_unobserved = [&](const auto& entry) {
    const ServerView& server = entry.second;
    return IsUnobserved(server.id) &&
           (server.mode != proto::SERVER_MODE_DRAINING ||
            context_.catalog.load().GetServerLoad(server.id).member_count != 0);
  };
  return std::ranges::count_if(context_.view.servers(), may_run_unobserved) >= 2 &&
         HasUnobservedTablet([&](TabletId /*tablet_id*/, const Configuration& configuration) {
           return HasUnobservedMajority(configuration);
         });
}

// Without a live leader, a tablet may have other members than the catalog lists.
bool ClockSynchronizer::HasObservedTablets(std::span<const TabletId> tablet_ids) const {
  if (MayHaveUnobservedClockJump()) return false;
  return std::ranges::all_of(tablet_ids, [&](TabletId tablet_id) {
    const Configuration& configuration = context_.catalog.tablets().Find(tablet_id)->configuration;
    if (context_.view.FindLiveLeader(tablet_id)) return !HasUnobservedMajority(configuration);
    return std::ranges::none_of(configuration.members, [&](const Member& member) {
      return IsUnobserved(member.id.server_id);
    });
  });
}

bool RangeSealer::RunStep(const Table& table) {
  if (sealer_ && !sealer_->RunStep(table)) return false;
  const MonotonicTime now = context_.runtime.clock.GetMonotonicTime();
  if (sealer_) seal_time_ = now;
  sealer_.reset();
  if (!synchronizer_.RunStep(table)) return false;

  const bool has_unobserved_majority = synchronizer_.HasUnobservedTablet(
      [&](TabletId /*tablet_id*/, const Configuration& configuration) {
        return synchronizer_.HasUnobservedMajority(configuration);
      });
  // Without a live leader, a tablet may have other members than the catalog lists.
  const auto lacks_leader = [&](TabletId tablet_id, const Configuration& /*configuration*/) {
    return !context_.view.FindLiveLeader(tablet_id);
  };
  if (now - seal_time_ < kMaxClockLead &&
      (has_unobserved_majority || synchronizer_.HasUnobservedTablet(lacks_leader))) {
    return false;
  }
  // A scan at a future timestamp may have moved that majority's clocks ahead.
  if (has_unobserved_majority) context_.host.GetHybridClock().AdvanceToClientLimit();
  is_drop_provisional_ = context_.catalog.feature_level() >= kRelease05FeatureLevel &&
                         !synchronizer_.HasObservedTablets(table.ListKeptTablets());
  return true;
}

bool ClockSynchronizer::HasUnobservedTablet(
    absl::FunctionRef<bool(TabletId, const Configuration&)> predicate) const {
  const Catalog& catalog = context_.catalog;
  for (const auto& [server_id, server] : context_.view.servers()) {
    if (!IsUnobserved(server_id)) continue;
    for (const TabletId tablet_id : catalog.load().GetServerLoad(server_id).tablet_ids) {
      const Tablet* tablet = catalog.tablets().Find(tablet_id);
      if (tablet != nullptr && predicate(tablet_id, tablet->configuration)) return true;
    }
  }
  return false;
}

}  // namespace nyala::master
