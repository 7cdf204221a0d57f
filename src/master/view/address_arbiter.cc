#include "master/view/address_arbiter.h"

#include "absl/strings/str_format.h"

namespace nyala::master {

absl::Status AddressArbiter::CheckClaim(ServerId server_id, const std::string& address) {
  const ServerView* claimant = context_.view.FindServer(server_id);
  if (claimant != nullptr && claimant->address == address && claimant->IsLive()) {
    return absl::OkStatus();
  }
  const ServerView* holder = context_.view.FindServerByAddress(address);
  if (holder == nullptr || holder->id == server_id) return absl::OkStatus();
  Probe& probe = probes_[address];
  if (!probe.is_running && probe.responder_id == server_id) {
    probes_.erase(address);
    return absl::OkStatus();
  }
  if (!std::exchange(probe.is_running, true)) {
    context_.IdentifyServer(address, [this, address](const auto& reply) {
      probes_[address] = {.responder_id = ServerId(reply.ok() ? reply->message.server_id() : 0)};
    });
  }
  context_.runtime.metrics.CountEvent("master_refused_address_claims_total");
  return absl::AlreadyExistsError(absl::StrFormat(
      "the address %s belongs to tablet server %s until this server answers there; if that does "
      "not happen, correct --advertise",
      address, FormatServerId(holder->id)));
}

}  // namespace nyala::master
