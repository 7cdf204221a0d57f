// Decides which of two tablet servers that advertise one address has it.
#pragma once

#include <string>

#include "absl/container/flat_hash_map.h"
#include "master/master_context.h"

namespace nyala::master {

// A new server at an address means that the old one has lost its disk, which starts repairs and
// retires the old ID for good. A wrong --advertise must not have that effect, so the master first
// asks the address itself.
class AddressArbiter {
 public:
  explicit AddressArbiter(MasterContext& context) : context_(context) {}

  // Returns an error while the server's heartbeats must be refused.
  absl::Status CheckClaim(ServerId server_id, const std::string& address);

 private:
  struct Probe {
    bool is_running = false;
    ServerId responder_id;
  };

  bool IsUncontested(ServerId server_id, const std::string& address) const;

  MasterContext& context_;
  absl::flat_hash_map<std::string, Probe> probes_;
};

}  // namespace nyala::master
