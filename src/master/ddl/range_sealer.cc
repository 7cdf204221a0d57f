#include "master/ddl/range_sealer.h"

namespace nyala::master {

bool RangeSealer::RunStep(const Table& table) {
  if (sealer_ && !sealer_->RunStep(table)) return false;
  sealer_.reset();
  const ClusterView& view = context_.view;
  const bool may_call = view.running_time() >= next_call_time_;
  if (may_call) next_call_time_ = view.running_time() + context_.options.tick_interval;
  bool is_complete = !view.HasUnknownServer();
  for (const auto& [server_id, server] : view.servers()) {
    if (!server.IsLive() || observed_ids_.contains(server_id)) continue;
    is_complete = false;
    if (may_call && called_ids_.insert(server_id).second) ObserveClock(server_id);
  }
  return is_complete;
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
