#include "replication/liveness/port_prober.h"

#include "proto/replication.pb.h"
#include "replication/liveness/liveness.h"
#include "replication/proto_conversion.h"

namespace nyala::replication {
namespace {

// A call on a new TLS connection takes up to 4 round trips, and 5 iterations of the server's loop.
constexpr uint32_t kEchoCount = 8;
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
                                      .silence_timeout = environment_.options.suspicion_timeout})),
      short_timeout_client_(rpc::RpcClient::Create(
          environment_.runtime, {.ping_interval = environment_.options.heartbeat_interval / 4,
                                 .silence_timeout = environment_.options.heartbeat_interval})) {
  // The offset counts the remaining hops, and is odd on the way to the probed server.
  liveness.transport_.SetControlHandler<proto::LogPosition>(
      Channel::kLiveness, [this](ServerId server_id, const proto::LogPosition& echo) {
        if (echo.offset() > 0) {
          liveness_.transport_.SendControlMessage(
              server_id, Channel::kLiveness, MakeLogPosition(echo.boot_id(), echo.offset() - 1));
        } else if (auto& [echo_id, callback] = echo_callbacks_[server_id];
                   callback && echo_id == echo.boot_id()) {
          callback();
        }
      });
}

void PortProber::OnSessionStarted(ServerId server_id, bool is_silent) {
  if (is_silent) reconnected_server_ids_.insert(server_id);
}

void PortProber::OnSilenceEnded(ServerId server_id) {
  if (reconnected_server_ids_.erase(server_id) > 0) liveness_.ProbeServer(server_id);
}

void PortProber::ProbePort(ServerId server_id, bool is_blocked) {
  if (!probed_server_ids_.insert(server_id).second) return;
  const auto probe = std::make_shared<Probe>();
  const bool needs_retries = environment_.GetTime() < retry_period_end_time_;
  StartCall(server_id, probe, needs_retries ? kRetryCount : 0);
  if (!needs_retries && !is_blocked) StartEarlyCheck(server_id, probe);
}

void PortProber::StartCall(ServerId server_id, const std::shared_ptr<Probe>& probe,
                           int retry_count) {
  CallPort(liveness_.server_state_, *client_, server_id, [=, this](bool is_blocked) {
    if (is_blocked && retry_count > 0) return StartCall(server_id, probe, retry_count - 1);
    probe->is_finished = true;
    SetPortBlocked(server_id, is_blocked);
    environment_.runtime.executor.ScheduleTimer(
        environment_.GetTime() + environment_.options.heartbeat_interval,
        [this, server_id] { probed_server_ids_.erase(server_id); });
  });
}

void PortProber::StartEarlyCheck(ServerId server_id, const std::shared_ptr<Probe>& probe) {
  const auto check_evidence = [this, server_id, probe] {
    if (!probe->is_finished && probe->is_port_silent && probe->has_all_echoes) {
      SetPortBlocked(server_id, true);
    }
  };
  CallPort(liveness_.server_state_, *short_timeout_client_, server_id, [=, this](bool is_silent) {
    probe->is_port_silent = is_silent;
    // If the peer connection also ends at that port, it carries no echo and falls silent.
    if (is_silent && !probe->is_finished) liveness_.AdvanceSuspicion(server_id);
    check_evidence();
  });
  echo_callbacks_[server_id].second = [probe, check_evidence] {
    probe->has_all_echoes = true;
    check_evidence();
  };
  liveness_.transport_.SendControlMessage(
      server_id, Channel::kLiveness,
      MakeLogPosition(++echo_callbacks_[server_id].first, 2 * kEchoCount - 1));
}

void PortProber::SetPortBlocked(ServerId server_id, bool is_blocked) {
  const MonotonicTime now = environment_.GetTime();
  if (liveness_.SetPortBlocked(server_id, is_blocked)) {
    block_times_.try_emplace(server_id, now);
  } else if (const auto block = block_times_.extract(server_id)) {
    if (!is_blocked && now - block.mapped() < environment_.options.max_suspicion_timeout) {
      retry_period_end_time_ = now + kRetryPeriod;
    }
  }
}

}  // namespace nyala::replication
