#include "replication/liveness/port_prober.h"

#include "proto/replication.pb.h"
#include "replication/log/server_state.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {
namespace {

// A call on a new TLS connection takes up to 4 round trips, and 5 iterations of the server's loop.
constexpr uint32_t kEchoCount = 8;
constexpr int kRetryCount = 3;
constexpr Duration kRetryPeriod = 60s;

// Passes to `on_done` whether the port is unreachable.
template <typename OnDone>
void CallPort(const HostContext& context, rpc::RpcClient& client, ServerId server_id,
              OnDone on_done) {
  client.Call<proto::GetServerStatusResponse>(
      {.address = context.server_state->GetAddress(server_id), .server_id = server_id},
      proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(), {},
      [on_done](const auto& reply) {
        // A call that lasts until its deadline has received keepalives from that port.
        on_done(!reply.ok() && !absl::IsDeadlineExceeded(reply.status()));
      });
}

}  // namespace

PortProber::PortProber(HostContext& context)
    : context_(context),
      client_(rpc::RpcClient::Create(context.runtime,
                                     {.ping_interval = context.options.heartbeat_interval,
                                      .silence_timeout = context.options.suspicion_timeout})),
      short_timeout_client_(rpc::RpcClient::Create(
          context.runtime, {.ping_interval = context.options.heartbeat_interval / 4,
                            .silence_timeout = context.options.heartbeat_interval})) {}

void PortProber::ProbePort(ServerId server_id, Peer& peer) {
  if (peer.is_suspect() || !probed_server_ids_.insert(server_id).second) return;
  const auto probe = std::make_shared<Probe>();
  const bool needs_retries = context_.GetTime() < retry_period_end_time_;
  StartCall(server_id, probe, needs_retries ? kRetryCount : 0);
  if (!needs_retries && !peer.is_port_blocked()) StartEarlyCheck(server_id, peer, probe);
}

void PortProber::StartCall(ServerId server_id, const std::shared_ptr<Probe>& probe,
                           int retry_count) {
  CallPort(context_, *client_, server_id, [=, this](bool is_blocked) {
    if (is_blocked && retry_count > 0) return StartCall(server_id, probe, retry_count - 1);
    probe->is_finished = true;
    SetPortBlocked(server_id, is_blocked);
    context_.runtime.executor.ScheduleTimer(
        context_.GetTime() + context_.options.heartbeat_interval,
        [this, server_id] { probed_server_ids_.erase(server_id); });
  });
}

void PortProber::StartEarlyCheck(ServerId server_id, Peer& peer,
                                 const std::shared_ptr<Probe>& probe) {
  const auto check_evidence = [this, server_id, probe] {
    if (!probe->is_finished && probe->is_port_silent && probe->has_all_echoes) {
      SetPortBlocked(server_id, true);
    }
  };
  CallPort(context_, *short_timeout_client_, server_id, [=, this](bool is_silent) {
    probe->is_port_silent = is_silent;
    // If the peer connection also ends at that port, it carries no echo and falls silent.
    if (is_silent && !probe->is_finished) context_.transport->AdvanceSuspicion(server_id);
    check_evidence();
  });
  peer.RequestEchoes(kEchoCount, [probe, check_evidence] {
    probe->has_all_echoes = true;
    check_evidence();
  });
}

void PortProber::SetPortBlocked(ServerId server_id, bool is_blocked) {
  Peer* peer = context_.transport->FindPeer(server_id);
  if (peer == nullptr) return;
  peer->SetPortBlocked(is_blocked);
  const MonotonicTime now = context_.GetTime();
  if (peer->is_port_blocked()) {
    block_times_.try_emplace(server_id, now);
  } else if (const auto block = block_times_.extract(server_id)) {
    if (!is_blocked && now - block.mapped() < context_.options.max_suspicion_timeout) {
      retry_period_end_time_ = now + kRetryPeriod;
    }
  }
}

}  // namespace nyala::replication
