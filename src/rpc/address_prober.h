// Checks that a server accepts new connections at its advertised address.
#pragma once

#include <map>
#include <memory>

#include "rpc/rpc_client.h"

namespace nyala::rpc {

// Each probe has a connection of its own, because an established one survives a firewall rule and
// the expiry of a certificate. Destroying the prober drops the callbacks.
class AddressProber {
 public:
  explicit AddressProber(const Runtime& runtime) : runtime_(runtime) {}

  // Replaces a probe of `options.server_id` that is in progress.
  void ProbeAddress(const CallOptions& options, absl::AnyInvocable<void(absl::Status)> on_done);

 private:
  const Runtime runtime_;
  std::map<ServerId, std::unique_ptr<RpcClient>> clients_;
};

}  // namespace nyala::rpc
