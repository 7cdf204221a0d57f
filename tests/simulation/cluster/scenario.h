// The cluster's shape and settings for one seed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "client/core_options.h"
#include "master/master_options.h"
#include "simulation/runtime/machine_capacity.h"
#include "simulation/runtime/seeded_random.h"
#include "simulation/runtime/simulated_network.h"
#include "tserver/tablet_server_options.h"

namespace nyala::simulation {

// Each limit keeps its default or shrinks, independently of the others, so that flush, compaction,
// log truncation, record expiry and copy run constantly and in every combination.
struct Scenario {
  static Scenario Generate(SeededRandom& random);

  std::string Format() const;

  size_t master_count = 3;
  size_t tserver_count = 4;
  size_t location_count = 1;
  size_t client_count = 2;
  size_t table_count = 1;
  uint32_t replication_factor = 3;
  Duration fault_phase_duration = 20s;
  Duration max_fault_interval = 2s;
  Duration max_work_delay = 2ms;
  NetworkOptions network;
  // These two are not random, but come from SimulationOptions.
  MachineCapacity server_capacity = MachineCapacity::CreateTypical();
  std::optional<uint64_t> page_cache_bytes;
  // Whether data may be destroyed before the servers have replaced the witnesses that are lost.
  bool can_lose_witness_quorum = false;
  std::optional<Duration> max_split_interval;  // Of each client. Without it, no tablet is split.
  bool has_purges = false;

  // Without addresses and directories.
  master::MasterOptions master;
  tserver::TabletServerOptions tserver;
  client::CoreOptions client;
};

}  // namespace nyala::simulation
