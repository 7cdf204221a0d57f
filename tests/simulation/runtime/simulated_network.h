// The network between the nodes, and its faults.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "simulation/runtime/event_queue.h"
#include "simulation/runtime/seeded_random.h"
#include "simulation/runtime/simulated_connection.h"
#include "simulation/runtime/simulated_executor.h"

namespace nyala::simulation {

struct NetworkOptions {
  Duration min_latency = 50us;  // One way.
  Duration max_latency = 500us;
  // The bytes that one end can write before the other reads. Applies to new connections.
  size_t socket_buffer_bytes = 256 * kKiB;
  // The share of reads that fill a random prefix of the read buffer.
  uint64_t short_read_percent = 10;
  // The upper bound of the delay until bytes that a partition held back are retransmitted.
  Duration max_retransmission_delay = 200ms;
};

// What makes a link degraded rather than blocked.
struct LinkImpairment {
  Duration delay{0};
  // A lost segment, and every later one of its connection, waits for the retransmission.
  uint64_t loss_percent = 0;
  bool drops_new_connections = false;  // Those that the source opens. Established ones work.
};

// One node's side of the network. Listen() ignores the host part of its address.
class SimulatedHost final : public Network {
 public:
  SimulatedHost(SimulatedNetwork& network, std::string name, SimulatedExecutor& executor);

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address,
                                                   AcceptCallback on_accept) override;
  std::unique_ptr<Stream> Connect(const std::string& address) override;

  bool IsListening(uint32_t port) const { return accept_callbacks_.contains(port); }
  void Accept(uint32_t port, std::unique_ptr<Stream> stream);

  // Closes all listeners and connections, as the end of a process does.
  void CloseSockets();
  // A host without power is silent: it neither refuses nor resets connections.
  void SetPowered(bool is_powered);

  void SetCapacity(const MachineCapacity& capacity);
  void ChargeSocketCall(uint64_t byte_count) {
    executor_.ChargeTime(socket_call_cost_.ComputeDuration(byte_count));
  }
  // Queues a segment on the links of both hosts. Returns the simulation time when it has passed
  // them.
  Duration ReserveLinks(SimulatedHost& target, uint64_t byte_count);

  const std::string& name() const { return name_; }
  size_t index() const { return index_; }
  bool is_powered() const { return is_powered_; }
  SimulatedExecutor& executor() { return executor_; }

 private:
  class PortListener;

  SimulatedNetwork& network_;
  std::string name_;
  SimulatedExecutor& executor_;
  size_t index_;
  ResourceCost socket_call_cost_;
  SerialResource outgoing_link_;
  SerialResource incoming_link_;
  bool is_powered_ = true;
  uint32_t next_ephemeral_port_ = 32768;
  std::map<uint32_t, std::weak_ptr<AcceptCallback>> accept_callbacks_;
};

// Faults name hosts by their node's name.
class SimulatedNetwork {
 public:
  SimulatedNetwork(EventQueue& events, SeededRandom& random) : events_(events), random_(random) {}

  NetworkOptions& options() { return options_; }

  // Holds back what `source` sends to `target`. A new connection needs both directions.
  void SetLinkBlocked(const std::string& source, const std::string& target, bool is_blocked);
  // Blocks both directions between each of `names` and every other host.
  void Partition(const std::vector<std::string>& names);
  // Adds a random delay of up to `max_delay` to what `source` sends to `target`.
  void SetLinkDelay(const std::string& source, const std::string& target, Duration max_delay);
  // Applies to what `source` sends to `target`, and replaces the link's previous impairment.
  void SetLinkImpairment(const std::string& source, const std::string& target,
                         LinkImpairment impairment);
  // Removes all blocks, delays and impairments.
  void Heal();
  // Resets each connection of `name` with a probability of `percent` / 100.
  void ResetConnections(const std::string& name, uint64_t percent = 100);

  bool IsReachable(const SimulatedHost& source, const SimulatedHost& target) const {
    return target.is_powered() && !links_[source.index()][target.index()].is_blocked;
  }

  bool CanConnect(const SimulatedHost& client, const SimulatedHost& server) const;

 private:
  friend class SimulatedConnection;
  friend class SimulatedHost;

  struct Link {
    bool is_blocked = false;
    Duration max_extra_delay{0};
    LinkImpairment impairment;
  };

  EventQueue& events() { return events_; }
  SeededRandom& random() { return random_; }

  // Returns the index of `host`.
  size_t AddHost(SimulatedHost& host);
  SimulatedHost* FindHost(const std::string& name) const;
  SimulatedHost& GetHost(const std::string& name) const;
  void AddConnection(const std::shared_ptr<SimulatedConnection>& connection);
  std::vector<std::shared_ptr<SimulatedConnection>> GetConnections(const SimulatedHost& host) const;
  Duration GenerateLatency(const SimulatedHost& source, const SimulatedHost& target);
  Duration GenerateRetransmissionDelay(uint64_t loss_percent);
  void RetryAfterTopologyChange(Task task) { blocked_tasks_.push_back(std::move(task)); }
  void RetryBlockedTasks();

  EventQueue& events_;
  SeededRandom& random_;
  NetworkOptions options_;
  std::map<std::string, SimulatedHost*> hosts_;
  std::vector<std::vector<Link>> links_;  // By source index, then by target index.
  std::vector<std::weak_ptr<SimulatedConnection>> connections_;
  std::vector<Task> blocked_tasks_;
};

}  // namespace nyala::simulation
