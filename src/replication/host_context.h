// The parts of a host, through which they reach each other. The host owns them all.
#pragma once

#include "replication/host_options.h"
#include "replication/hybrid_clock.h"
#include "replication/state_machine.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/runtime.h"
#include "storage/extent_store.h"

namespace nyala::replication {

class CatchUpSender;
class Checkpointer;
class CopyReceiver;
class Host;
class Outbox;
class PeerTransport;
class ReplicaSet;
class ServerState;
class SharedLog;

struct HostContext {
  Runtime runtime;
  HostOptions options;
  rpc::RpcServer& rpc_server;
  rpc::RpcClient& rpc_client;
  HybridClock hybrid_clock;

  Host* host = nullptr;
  HostDelegate* delegate = nullptr;
  storage::ExtentStore* extent_store = nullptr;
  SharedLog* log = nullptr;
  ServerState* server_state = nullptr;
  PeerTransport* transport = nullptr;
  Outbox* outbox = nullptr;
  ReplicaSet* replicas = nullptr;
  Checkpointer* checkpointer = nullptr;
  CatchUpSender* catch_up_sender = nullptr;
  CopyReceiver* copy_receiver = nullptr;

  MonotonicTime GetTime() const { return runtime.clock.GetMonotonicTime(); }
};

}  // namespace nyala::replication
