// Production masters and tablet servers on simulated nodes.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/status.h"
#include "replication/host.h"
#include "simulation/checkers/key_ownership_checker.h"
#include "simulation/checkers/raft_invariant_checker.h"
#include "simulation/cluster/durability_checker.h"
#include "simulation/cluster/scenario.h"
#include "simulation/cluster/simulation_context.h"

namespace nyala::simulation {

inline constexpr const char* kDataDirectory = "/data";
inline constexpr const char* kStateDirectory = "/data/current";

struct SimulatedServer {
  // Null while the process is down.
  replication::Host* GetHost() const { return node.is_running() ? last_host : nullptr; }

  SimulatedNode& node;
  bool is_master = false;
  std::string address;
  replication::Host* last_host = nullptr;
  int restart_block_count = 0;  // A process that is down is restarted once this is zero.
  bool is_lost = false;         // The machine never returns.
  // A disk error was injected since the process started, so it may terminate or fail to start.
  bool may_see_disk_error = false;
  int active_disk_fault_count = 0;
  // A fault has destroyed data, so the server may find corruption or become a new server.
  bool has_lost_data = false;
  int64_t checked_copy_count = 0;    // Copies and split children at the last durability check.
  ServerId durable_server_id;        // Zero until the first boot's log has been synced.
  std::set<ServerId> server_ids;     // All that the machine has had.
  std::set<ServerId> recovered_ids;  // Those that a forced recovery has named.
  std::optional<Duration> blocked_start_time;  // See AssistBlockedStart().
  std::vector<ServerId> lost_witness_ids;      // For the next start only.

  std::optional<Duration> witness_silence_time;  // See AssistActiveServer().
};

// Restarts the processes that end, and reports those that end or lose data without a cause. Checks
// Raft's invariants as the servers run.
class SimulatedCluster {
 public:
  SimulatedCluster(SimulationContext& context, const Scenario& scenario);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;
  ~SimulatedCluster();

  const Scenario& scenario() const { return scenario_; }
  const std::vector<SimulatedServer*>& servers() const { return servers_; }
  const std::vector<SimulatedServer*>& masters() const { return masters_; }
  const std::vector<SimulatedServer*>& tservers() const { return tservers_; }
  std::vector<std::string> GetMasterAddresses() const;

  // Such a tablet's creation is complete.
  bool HasAppliedCommand(TabletId tablet_id) const { return used_tablet_ids_.contains(tablet_id); }

  // `callback` runs inside the next task in which a server applies a joint configuration. A null
  // `callback` cancels the previous one.
  using JointCallback =
      std::function<void(const std::string& node_name, const raft::Configuration&)>;
  void SetJointCallback(JointCallback callback) { joint_callback_ = std::move(callback); }

  // `callback` runs before any server handles a Raft message, until it returns true. A null
  // `callback` cancels the previous one.
  using MessageCallback = std::function<bool(ServerId sender_id, const raft::Message&)>;
  void SetMessageCallback(MessageCallback callback) { message_callback_ = std::move(callback); }

  // Inspects the hosts directly. Succeeds if each tablet that has a replica anywhere, the catalog
  // included, has a leader and exactly its full number of voters, all on active servers. A split
  // tablet is never repaired, so it is left out.
  absl::Status CheckFullyReplicated() const;
  bool HasSplit(TabletId tablet_id) const { return ownership_checker_.HasSplit(tablet_id); }

  // The highest applied index of each tablet, and whether all replicas have reached such indexes.
  using IndexMap = std::map<TabletId, LogIndex>;
  IndexMap GetAppliedIndexes() const;
  absl::Status CheckApplied(const IndexMap& indexes) const;

  // Passes the IDs of `victims`, and of the machines that were lost before, in --lost-witnesses.
  void AddLostWitnesses(const std::vector<SimulatedServer*>& victims);

  // From now on, a server that waits for lost machines is restarted with --lost-witnesses.
  void ExpectLostWitnessQuorum() { may_lack_witness_quorum_ = true; }

  // Whether every configuration, and the one that its pending change leads to, certainly keeps a
  // majority on the servers other than `victim`.
  bool CanLoseServer(const SimulatedServer& victim) const;

  // Succeeds if no running server holds a user tablet's replica, or data outside its log.
  absl::Status CheckEmpty() const;

  // Logs each server's replicas and files.
  void LogState() const;

 private:
  class RaftObserver;

  void AddServer(const std::string& name, bool is_master);
  absl::Status StartProcess(SimulatedServer& server, size_t location_index);
  void SuperviseProcesses();
  void AssistBlockedStart(SimulatedServer& server);
  void AssistActiveServer(SimulatedServer& server);
  void CheckDataIsIntact(SimulatedServer& server);
  void CheckDurability(SimulatedServer& server);

  SimulationContext& context_;
  const Scenario& scenario_;
  RaftInvariantChecker raft_checker_;
  DurabilityChecker durability_checker_;
  KeyOwnershipChecker ownership_checker_;
  MessageCallback message_callback_;
  std::set<TabletId> used_tablet_ids_;
  std::vector<ServerId> lost_witness_ids_;
  bool may_lack_witness_quorum_ = false;
  JointCallback joint_callback_;
  std::vector<std::unique_ptr<SimulatedServer>> owned_servers_;
  std::vector<SimulatedServer*> servers_;
  std::vector<SimulatedServer*> masters_;
  std::vector<SimulatedServer*> tservers_;
};

}  // namespace nyala::simulation
