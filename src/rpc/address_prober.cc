#include "rpc/address_prober.h"

#include "proto/replication.pb.h"

namespace nyala::rpc {

void AddressProber::ProbeAddress(const CallOptions& options,
                                 absl::AnyInvocable<void(absl::Status)> on_done) {
  using Response = proto::GetServerStatusResponse;
  runtime_.metrics.CountEvent("address_probes_total");
  std::unique_ptr<RpcClient>& client = clients_[options.server_id];
  client = RpcClient::Create(
      runtime_, {.ping_interval = 2 * options.timeout, .silence_timeout = 2 * options.timeout});
  client->Call<Response>(
      options, proto::METHOD_GET_SERVER_STATUS, proto::GetServerStatusRequest(), {},
      [this, server_id = options.server_id,
       on_done = std::move(on_done)](const absl::StatusOr<Reply<Response>>& reply) mutable {
        clients_.erase(server_id);
        on_done(reply.status());
      });
}

}  // namespace nyala::rpc
