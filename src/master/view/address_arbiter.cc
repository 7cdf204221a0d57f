#include "master/view/address_arbiter.h"

#include <algorithm>

#include "absl/strings/str_format.h"

namespace nyala::master {

bool AddressArbiter::IsUncontested(ServerId server_id, const std::string& address) const {
  const ServerView* claimant = context_.view.FindServer(server_id);
  const bool has_had_address = claimant != nullptr && claimant->address == address;
  if (has_had_address && claimant->IsLive()) return true;
  if (const ServerView* holder = context_.view.FindServerByAddress(address)) {
    return holder->id == server_id;
  }
  // After a start of this master, the owner's first heartbeat may still be on its way.
  return has_had_address ||
         (context_.FindCatalogReplica() != nullptr &&
          std::ranges::none_of(context_.catalog.servers(), [&](const auto& entry) {
            return entry.second.address() == address;
          }));
}

absl::Status AddressArbiter::CheckClaim(ServerId server_id, const std::string& address) {
  if (IsUncontested(server_id, address)) return absl::OkStatus();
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
      "the address %s may belong to another tablet server until this one answers there; if that "
      "does not happen, correct --advertise",
      address));
}

}  // namespace nyala::master
