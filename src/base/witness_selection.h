// Chooses a server's witnesses among the servers that it knows.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace nyala {

inline constexpr size_t kMaxWitnessCount = 5;
// A witness that has failed to answer for this long is replaced, if another server can take over.
inline constexpr Duration kWitnessReplacementDelay = 3s;

struct WitnessCandidate {
  ServerId server_id;
  std::string address;
  std::string location;
  std::string machine_id;  // See HostOptions.
  bool is_master = false;
  bool is_leaving = false;
  bool is_witness = false;
  Duration failure_duration{};  // Since its first unanswered call.
  // Only read for `self`. Release 0.5.0 has at most one witness on each of two other machines.
  bool takes_second_witnesses = true;
};

// Returns up to kMaxWitnessCount of `candidates`, sorted by ID. Servers share a machine if their
// addresses have one host or, unless `self` has none, if they have one `machine_id`. They are on
// other machines than `self` if there are any, and on distinct ones if there are three. Two
// machines supply two each if both can, and otherwise one. They have the role of `self` as far as
// possible, and are spread over the locations.
std::vector<WitnessCandidate> SelectWitnesses(const WitnessCandidate& self,
                                              std::vector<WitnessCandidate> candidates,
                                              const std::vector<std::string>& peer_addresses);

}  // namespace nyala
