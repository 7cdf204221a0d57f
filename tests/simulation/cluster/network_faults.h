// Partitions, delays and connection resets.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "simulation/cluster/fault_environment.h"

namespace nyala::simulation {

class NetworkFaults {
 public:
  explicit NetworkFaults(FaultEnvironment& environment)
      : environment_(environment), network_(environment.context().world().network()) {}

  std::vector<Fault> ListFaults();

 private:
  using NameList = std::vector<std::string>;
  using Link = std::pair<std::string, std::string>;  // From the first node to the second.

  enum class Direction { kBoth, kOutgoing, kIncoming };

  std::string PartitionRandomSide(Direction direction);
  std::string CutRandomLinks();
  std::string CutMasterLinks();
  std::string IsolateClientWithMinority();
  std::string IsolateServersInSequence();
  std::string SplitNextJointConfiguration();
  std::string DelayLinks();
  std::string ResetConnections();

  // The links between `side` and all other nodes.
  std::vector<Link> ListLinks(const NameList& side, Direction direction) const;
  // A link stays blocked until every fault that blocks it has ended.
  std::string BlockLinks(std::vector<Link> links, Task on_recovery = nullptr);

  FaultEnvironment& environment_;
  SimulatedNetwork& network_;
  std::map<Link, int> block_counts_;
};

}  // namespace nyala::simulation
