#include "replication/liveness/port_prober.h"

#include "proto/replication.pb.h"
#include "replication/liveness/liveness.h"
#include "replication/proto_conversion.h"

namespace nyala::replication {
namespace {

constexpr int kRetryCount = 3;
constexpr Duration kRetryPeriod = 60s;

// Passes to `on_done` whether the port is unreachable.
template <typename OnDone>
void CallPort(const ServerState& state, rpc::RpcClient& client, ServerId server_id,
              OnDone on_done) {
  client.Call<proto::GetServerStatusResponse>(
      {.address = state.GetAddress(server_id), .server_id = server_id},
      proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(), {},
      [on_done](const auto& reply) {
        // A call that lasts until its deadline has received keepalives from that port.
        on_done(!reply.ok() && !absl::IsDeadlineExceeded(reply.status()));
      });
}

}  // namespace

PortProber::PortProber(Liveness& liveness)
    : liveness_(liveness),
      environment_(liveness.environment_),
      client_(rpc::RpcClient::Create(environment_.runtime,
                                     {.ping_interval = environment_.options.heartbeat_interval,
                                      .silence_timeout = environment_.options.down_timeout})) {}

void PortProber::OnSessionStarted(ServerId server_id, bool is_silent) {
  if (is_silent) reconnected_server_ids_.insert(server_id);
}

void PortProber::OnSilenceEnded(ServerId server_id) {
  if (reconnected_server_ids_.erase(server_id) > 0) liveness_.ProbeServer(server_id);
}

void PortProber::ProbePort(ServerId server_id) {
  if (!probed_server_ids_.insert(server_id).second) return;
  environment_.runtime.metrics.CountEvent("peer_port_probes_total");
  const bool needs_retries = environment_.GetTime() < retry_period_end_time_;
  StartCall(server_id, needs_retries ? kRetryCount : 0);
}

void PortProber::StartCall(ServerId server_id, int retry_count) {
  CallPort(liveness_.server_state_, *client_, server_id, [=, this](bool is_blocked) {
    if (is_blocked && retry_count > 0) return StartCall(server_id, retry_count - 1);
    SetPortBlocked(server_id, is_blocked);
    environment_.runtime.executor.ScheduleTimer(
        environment_.GetTime() + environment_.options.heartbeat_interval,
        [this, server_id] { probed_server_ids_.erase(server_id); });
  });
}

void PortProber::SetPortBlocked(ServerId server_id, bool is_blocked) {
  const MonotonicTime now = environment_.GetTime();
  if (is_blocked) block_times_.try_emplace(server_id, now);
  if (liveness_.SetPortBlocked(server_id, is_blocked)) return;
  if (const auto block = block_times_.extract(server_id)) {
    if (!is_blocked && now - block.mapped() < environment_.options.max_suspicion_timeout) {
      retry_period_end_time_ = now + kRetryPeriod;
    }
  }
}

}  // namespace nyala::replication
