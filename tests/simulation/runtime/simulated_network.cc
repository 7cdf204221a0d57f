#include "simulation/runtime/simulated_network.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/strings/numbers.h"
#include "base/check.h"

namespace nyala::simulation {
namespace {

std::optional<uint32_t> ParsePort(const std::string& address) {
  const size_t separator_index = address.rfind(':');
  uint32_t port = 0;
  if (separator_index == std::string::npos ||
      !absl::SimpleAtoi(address.substr(separator_index + 1), &port)) {
    return std::nullopt;
  }
  return port;
}

}  // namespace

class SimulatedHost::PortListener final : public Listener {
 public:
  PortListener(SimulatedHost& host, uint32_t port, AcceptCallback on_accept)
      : host_(host),
        port_(port),
        on_accept_(std::make_shared<AcceptCallback>(std::move(on_accept))) {
    host_.accept_callbacks_[port_] = on_accept_;
  }

  ~PortListener() override {
    // After a restart, the port may belong to the next process.
    const auto entry = host_.accept_callbacks_.find(port_);
    if (entry != host_.accept_callbacks_.end() && entry->second.lock() == on_accept_) {
      host_.accept_callbacks_.erase(entry);
    }
  }

  std::string GetAddress() const override { return absl::StrCat(host_.name_, ":", port_); }

 private:
  SimulatedHost& host_;
  uint32_t port_;
  std::shared_ptr<AcceptCallback> on_accept_;
};

SimulatedHost::SimulatedHost(SimulatedNetwork& network, std::string name,
                             SimulatedExecutor& executor)
    : network_(network),
      name_(std::move(name)),
      executor_(executor),
      index_(network.AddHost(*this)) {}

absl::StatusOr<std::unique_ptr<Listener>> SimulatedHost::Listen(const std::string& address,
                                                                AcceptCallback on_accept) {
  if (!executor_.is_running()) return absl::AbortedError("the simulated process has ended");
  const std::optional<uint32_t> port = ParsePort(address);
  if (!port) return absl::InvalidArgumentError(absl::StrCat(address, " is not HOST:PORT"));
  if (IsListening(*port)) return absl::AlreadyExistsError(absl::StrCat(address, " is in use"));
  return std::make_unique<PortListener>(*this, *port == 0 ? next_ephemeral_port_++ : *port,
                                        std::move(on_accept));
}

std::unique_ptr<Stream> SimulatedHost::Connect(const std::string& address) {
  const std::optional<uint32_t> port = ParsePort(address);
  SimulatedHost* server = port ? network_.FindHost(address.substr(0, address.rfind(':'))) : nullptr;
  return SimulatedConnection::Connect(network_, *this, server, address, port.value_or(0));
}

void SimulatedHost::Accept(uint32_t port, std::unique_ptr<Stream> stream) {
  executor_.PostIoEvent(
      [callback = accept_callbacks_.at(port), stream = std::move(stream)]() mutable {
        if (const auto on_accept = callback.lock()) (*on_accept)(std::move(stream));
      });
}

void SimulatedHost::CloseSockets() {
  accept_callbacks_.clear();
  for (const auto& connection : network_.GetConnections(*this)) {
    connection->CloseEndsOn(*this, /*notify_peer=*/is_powered_);
  }
}

void SimulatedHost::SetCapacity(const MachineCapacity& capacity) {
  socket_call_cost_ = capacity.socket_call;
  outgoing_link_.SetCost(capacity.link);
  incoming_link_.SetCost(capacity.link);
}

Duration SimulatedHost::ReserveLinks(SimulatedHost& target, uint64_t byte_count) {
  const Duration now = network_.events().now();
  return std::max({executor_.GetSimulationTime(), outgoing_link_.Reserve(now, byte_count),
                   target.incoming_link_.Reserve(now, byte_count)});
}

void SimulatedHost::SetPowered(bool is_powered) {
  if (std::exchange(is_powered_, is_powered) != is_powered) network_.RetryBlockedTasks();
}

void SimulatedNetwork::SetLinkBlocked(const std::string& source, const std::string& target,
                                      bool is_blocked) {
  links_[GetHost(source).index()][GetHost(target).index()].is_blocked = is_blocked;
  if (!is_blocked) RetryBlockedTasks();
}

void SimulatedNetwork::Partition(const std::vector<std::string>& names) {
  for (const auto& [other_name, host] : hosts_) {
    if (std::ranges::find(names, other_name) != names.end()) continue;
    for (const std::string& name : names) {
      SetLinkBlocked(name, other_name, true);
      SetLinkBlocked(other_name, name, true);
    }
  }
}

void SimulatedNetwork::SetLinkDelay(const std::string& source, const std::string& target,
                                    Duration max_delay) {
  links_[GetHost(source).index()][GetHost(target).index()].max_extra_delay = max_delay;
}

void SimulatedNetwork::SetLinkImpairment(const std::string& source, const std::string& target,
                                         LinkImpairment impairment) {
  links_[GetHost(source).index()][GetHost(target).index()].impairment = impairment;
  RetryBlockedTasks();
}

bool SimulatedNetwork::CanConnect(const SimulatedHost& client, const SimulatedHost& server) const {
  return IsReachable(client, server) && IsReachable(server, client) &&
         !links_[client.index()][server.index()].impairment.drops_new_connections;
}

void SimulatedNetwork::Heal() {
  for (std::vector<Link>& links : links_) std::ranges::fill(links, Link{});
  RetryBlockedTasks();
}

void SimulatedNetwork::ResetConnections(const std::string& name, uint64_t percent) {
  for (const auto& connection : GetConnections(GetHost(name))) {
    if (random_.GenerateBool(percent)) connection->Reset();
  }
}

size_t SimulatedNetwork::AddHost(SimulatedHost& host) {
  NYALA_CHECK(hosts_.emplace(host.name(), &host).second, "duplicate node name ", host.name());
  links_.resize(hosts_.size());
  for (std::vector<Link>& links : links_) links.resize(hosts_.size());
  return hosts_.size() - 1;
}

SimulatedHost* SimulatedNetwork::FindHost(const std::string& name) const {
  const auto entry = hosts_.find(name);
  return entry == hosts_.end() ? nullptr : entry->second;
}

SimulatedHost& SimulatedNetwork::GetHost(const std::string& name) const {
  SimulatedHost* host = FindHost(name);
  NYALA_CHECK(host != nullptr, "unknown node name ", name);
  return *host;
}

void SimulatedNetwork::AddConnection(const std::shared_ptr<SimulatedConnection>& connection) {
  if (connections_.size() == connections_.capacity()) {
    std::erase_if(connections_, [](const auto& entry) { return entry.expired(); });
    connections_.reserve(2 * connections_.size());
  }
  connections_.push_back(connection);
}

std::vector<std::shared_ptr<SimulatedConnection>> SimulatedNetwork::GetConnections(
    const SimulatedHost& host) const {
  std::vector<std::shared_ptr<SimulatedConnection>> connections;
  for (const auto& entry : connections_) {
    auto connection = entry.lock();
    if (connection && connection->HasEndOn(host)) connections.push_back(std::move(connection));
  }
  return connections;
}

Duration SimulatedNetwork::GenerateLatency(const SimulatedHost& source,
                                           const SimulatedHost& target) {
  const Link& link = links_[source.index()][target.index()];
  const Duration latency(random_.GenerateInRange(
      options_.min_latency.count(), (options_.max_latency + link.max_extra_delay).count()));
  return latency + link.impairment.delay +
         GenerateRetransmissionDelay(link.impairment.loss_percent);
}

// As in Linux, duplicate acknowledgements or a tail loss probe repair most first losses. The others
// wait for the retransmission timeout, which doubles.
Duration SimulatedNetwork::GenerateRetransmissionDelay(uint64_t loss_percent) {
  constexpr uint64_t kFastRetransmissionPercent = 75;
  constexpr Duration kFastRetransmissionDelay = 10ms;
  constexpr Duration kMaxTimeout = 10s;
  Duration delay{0};
  Duration timeout = 200ms;
  while (loss_percent > 0 && timeout < kMaxTimeout && random_.GenerateBool(loss_percent)) {
    const bool is_fast = delay == 0s && random_.GenerateBool(kFastRetransmissionPercent);
    delay += is_fast ? kFastRetransmissionDelay : std::exchange(timeout, 2 * timeout);
  }
  return delay;
}

void SimulatedNetwork::RetryBlockedTasks() {
  for (Task& task : std::exchange(blocked_tasks_, {})) {
    events_.ScheduleAfter(random_.GenerateDuration(1us, options_.max_retransmission_delay),
                          std::move(task));
  }
}

}  // namespace nyala::simulation
