// What every part of a host may use. It gives access to no other part.
#pragma once

#include "replication/host_options.h"
#include "replication/hybrid_clock.h"
#include "replication/round_scheduler.h"
#include "replication/state_machine.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/runtime.h"
#include "space/space_monitor.h"

namespace nyala::replication {

struct HostEnvironment {
  Runtime runtime;
  HostOptions options;
  rpc::RpcServer& rpc_server;
  rpc::RpcClient& rpc_client;
  HybridClock hybrid_clock;
  std::unique_ptr<space::SpaceMonitor> space;  // `runtime` is its log runtime.
  HostDelegate* delegate = nullptr;            // Null before Host::Start().
  bool has_deferred_applies = false;  // See ReplicaSet::DeferApply(). Peers then get no credit.
  RoundScheduler rounds{runtime, options.rounds};

  MonotonicTime GetTime() const { return runtime.clock.GetMonotonicTime(); }
};

}  // namespace nyala::replication
