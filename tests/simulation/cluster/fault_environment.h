// What every kind of fault needs: victims, durations and a scheduled recovery.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "simulation/cluster/client_session.h"
#include "simulation/cluster/simulated_cluster.h"

namespace nyala::simulation {

struct Fault {
  const char* name;
  uint64_t weight;  // The relative frequency.
  // Returns a description of what it did, or nothing if the fault is not possible now.
  std::function<std::string()> inject;
};

enum class MasterFaultKind { kRemoval, kDataLoss };

class FaultEnvironment {
 public:
  FaultEnvironment(SimulationContext& context, SimulatedCluster& cluster,
                   std::deque<SimulatedClient>& clients)
      : context_(context), cluster_(cluster), clients_(clients) {}

  SimulationContext& context() { return context_; }
  SeededRandom& random() { return context_.random(); }
  SimulatedCluster& cluster() { return cluster_; }
  std::deque<SimulatedClient>& clients() { return clients_; }

  // Favors the leader master.
  SimulatedServer& ChooseServer();
  // A server, or less often a client.
  SimulatedNode& ChooseNode();

  // Returns whether `kind` is the first kind that this run has asked for.
  bool ReserveMasters(MasterFaultKind kind) {
    master_fault_kind_ = master_fault_kind_.value_or(kind);
    return master_fault_kind_ == kind;
  }

  // Runs `recover` exactly once: after a random duration, or in RecoverFromAllFaults(). Returns
  // " for <duration>".
  std::string ScheduleRecovery(Task recover);
  void RecoverFromAllFaults();

 private:
  void Recover(uint64_t recovery_id);

  SimulationContext& context_;
  SimulatedCluster& cluster_;
  std::deque<SimulatedClient>& clients_;
  std::map<uint64_t, Task> pending_recoveries_;
  std::optional<MasterFaultKind> master_fault_kind_;
};

}  // namespace nyala::simulation
