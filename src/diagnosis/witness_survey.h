// Compares each server's actual witnesses with the failures that they could withstand.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/witness_selection.h"
#include "proto/master.pb.h"

namespace nyala::diagnosis {

class WitnessSurvey {
 public:
  // `cluster` must outlive this object.
  explicit WitnessSurvey(const proto::GetClusterStatusResponse& cluster);

  // The live servers that have yet to change their witnesses. They have one that is down or
  // leaving, or would lose a quorum with one server, machine or location although SelectWitnesses()
  // can prevent that.
  std::vector<std::string> ListChangingServers() const;

  // Names a live server that needs the tablet server `witness` as a witness, or is empty. Every
  // server that lists a draining witness needs it. Servers in maintenance mode count as stopped.
  std::string DescribeDependentServer(const proto::ServerStatus& witness) const;

 private:
  enum class FailureDomain : uint8_t { kServer, kMachine, kLocation };
  // Has two bits for each FailureDomain: whether a position quorum, and a confirmation quorum,
  // remain without any one such domain, except that of the witnessed server.
  using Tolerance = uint32_t;

  struct Server {
    const proto::ServerStatus* status = nullptr;
    WitnessCandidate candidate;
    std::string_view machine;
    bool is_usable = false;  // Live, and not leaving.
  };

  static std::string_view GetDomainName(const Server& server, FailureDomain domain);
  bool IsUsable(uint64_t server_id) const;
  bool HasAlternativeWitness(const Server& server) const;
  bool IsChanging(const Server& server, size_t& selection_budget) const;
  // All `witness_ids` must be in `servers_`.
  Tolerance ComputeTolerance(const Server& server, std::span<const uint64_t> witness_ids) const;
  std::vector<uint64_t> SelectBestWitnesses(const Server& server) const;

  std::map<uint64_t, Server> servers_;  // The masters and the tablet servers, by ID.
  // Usable servers: at most kMaxWitnessCount + 1 with the same machine, location and role.
  std::vector<const Server*> candidates_;
  size_t live_count_ = 0;
};

}  // namespace nyala::diagnosis
