#include "simulation/cluster/network_faults.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace nyala::simulation {

std::vector<Fault> NetworkFaults::ListFaults() {
  return {
      {"partition", 8, [this] { return PartitionRandomSide(Direction::kBoth); }},
      {"outgoing_partition", 3, [this] { return PartitionRandomSide(Direction::kOutgoing); }},
      {"incoming_partition", 3, [this] { return PartitionRandomSide(Direction::kIncoming); }},
      {"partial_partition", 8, [this] { return CutRandomLinks(); }},
      {"cut_master_link", 4, [this] { return CutMasterLinks(); }},
      {"minority_with_client", 6, [this] { return IsolateClientWithMinority(); }},
      {"staggered_partitions", 2, [this] { return IsolateServersInSequence(); }},
      {"joint_partition", 8, [this] { return SplitNextJointConfiguration(); }},
      {"delay", 6, [this] { return DelayLinks(); }},
      {"connection_reset", 8, [this] { return ResetConnections(); }},
  };
}

std::string NetworkFaults::PartitionRandomSide(Direction direction) {
  NameList side;
  for (uint64_t count = environment_.random().GenerateLogUniform(1, 4); count > 0; --count) {
    side.push_back(environment_.ChooseNode().name());
  }
  return absl::StrJoin(side, ",") + BlockLinks(ListLinks(side, direction));
}

std::string NetworkFaults::CutRandomLinks() {
  std::vector<Link> links;
  for (uint64_t count = environment_.random().GenerateLogUniform(1, 6); count > 0; --count) {
    const std::string& source = environment_.ChooseNode().name();
    const std::string& target = environment_.ChooseNode().name();
    links.emplace_back(source, target);
    if (environment_.random().GenerateBool(70)) links.emplace_back(target, source);
  }
  return absl::StrJoin(links, ",", absl::PairFormatter(">")) + BlockLinks(links);
}

std::string NetworkFaults::CutMasterLinks() {
  const SimulatedCluster& cluster = environment_.cluster();
  const std::string& name = environment_.random().ChooseElement(cluster.tservers())->node.name();
  std::vector<Link> links;
  for (const SimulatedServer* master : cluster.masters()) {
    if (environment_.random().GenerateBool(25)) continue;
    links.emplace_back(name, master->node.name());
    links.emplace_back(master->node.name(), name);
  }
  return absl::StrJoin(links, ",", absl::PairFormatter(">")) + BlockLinks(links);
}

std::string NetworkFaults::IsolateClientWithMinority() {
  SeededRandom& random = environment_.random();
  const SimulatedCluster& cluster = environment_.cluster();
  SimulatedClient& client = random.ChooseElement(environment_.clients());
  if (client.isolation_time) return "";
  NameList side = {client.node.name(), random.ChooseElement(cluster.tservers())->node.name()};
  for (size_t count = cluster.masters().size() / 2; count > 0; --count) {
    side.push_back(random.ChooseElement(cluster.masters())->node.name());
  }
  client.isolation_time = environment_.context().now();
  return absl::StrJoin(side, ",") + BlockLinks(ListLinks(side, Direction::kBoth),
                                               [&client] { client.isolation_time.reset(); });
}

// Cuts off several servers one after the other; they return in another order.
std::string NetworkFaults::IsolateServersInSequence() {
  std::string description;
  for (uint64_t count = environment_.random().GenerateInRange(2, 4); count > 0; --count) {
    const std::string& name = environment_.ChooseServer().node.name();
    absl::StrAppend(&description, name, " from ", environment_.context().now() / 1ms, " ms",
                    BlockLinks(ListLinks({name}, Direction::kBoth)), "; ");
    environment_.context().RunFor(environment_.random().GenerateDuration(1ms, 1s)).IgnoreError();
  }
  return description;
}

// Leaves a majority of the new half on one side, and a majority of the old half on the other.
std::string NetworkFaults::SplitNextJointConfiguration() {
  SimulatedCluster& cluster = environment_.cluster();
  cluster.SetJointCallback([this, &cluster](const std::string& node_name,
                                            const raft::Configuration& configuration) {
    NameList side = {node_name,
                     environment_.random().ChooseElement(environment_.clients()).node.name()};
    for (const SimulatedServer* server : cluster.servers()) {
      const replication::Host* host = server->GetHost();
      const raft::Member* member = host ? configuration.FindMember(host->GetServerId()) : nullptr;
      if (member && member->role == raft::Role::kIncoming) side.push_back(server->node.name());
    }
    environment_.context().CountEvent("split_joint_configurations");
    environment_.context().logger().LogInfo("joint partition: %s%s", absl::StrJoin(side, ","),
                                            BlockLinks(ListLinks(side, Direction::kBoth)));
  });
  return "armed" + environment_.ScheduleRecovery([&cluster] { cluster.SetJointCallback(nullptr); });
}

std::string NetworkFaults::DelayLinks() {
  SeededRandom& random = environment_.random();
  const std::string& name = environment_.ChooseNode().name();
  const Duration max_delay = random.GenerateDuration(10ms, 2s);
  std::vector<Link> links = ListLinks({name}, Direction::kBoth);
  std::erase_if(links, [&](const Link&) { return random.GenerateBool(30); });
  for (const auto& [source, target] : links) network_.SetLinkDelay(source, target, max_delay);
  return absl::StrCat(name, " by up to ", max_delay / 1ms, " ms",
                      environment_.ScheduleRecovery([this, links] {
                        for (const auto& [source, target] : links) {
                          network_.SetLinkDelay(source, target, 0s);
                        }
                      }));
}

std::string NetworkFaults::ResetConnections() {
  const std::string& name = environment_.ChooseNode().name();
  network_.ResetConnections(name, environment_.random().GenerateInRange(20, 100));
  return name;
}

std::vector<NetworkFaults::Link> NetworkFaults::ListLinks(const NameList& side,
                                                          Direction direction) const {
  std::vector<Link> links;
  for (const auto& node : environment_.context().world().nodes()) {
    if (std::ranges::count(side, node->name()) > 0) continue;
    for (const std::string& name : side) {
      if (direction != Direction::kIncoming) links.emplace_back(name, node->name());
      if (direction != Direction::kOutgoing) links.emplace_back(node->name(), name);
    }
  }
  return links;
}

std::string NetworkFaults::BlockLinks(std::vector<Link> links, Task on_recovery) {
  for (const Link& link : links) {
    if (++block_counts_[link] == 1) network_.SetLinkBlocked(link.first, link.second, true);
  }
  return environment_.ScheduleRecovery(
      [this, links = std::move(links), on_recovery = std::move(on_recovery)]() mutable {
        for (const Link& link : links) {
          if (--block_counts_[link] == 0) network_.SetLinkBlocked(link.first, link.second, false);
        }
        if (on_recovery) on_recovery();
      });
}

}  // namespace nyala::simulation
