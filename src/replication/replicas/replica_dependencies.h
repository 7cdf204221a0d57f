// The lower parts of a host on which its replicas run.
#pragma once

#include "replication/host_environment.h"
#include "replication/liveness/liveness.h"
#include "replication/log/server_state.h"
#include "replication/log/shared_log.h"
#include "replication/transport/peer_transport.h"
#include "replication/witness/position_publisher.h"
#include "replication/witness/witness_service.h"

namespace nyala::replication {

struct ReplicaDependencies {
  HostEnvironment& environment;
  SharedLog& log;
  ServerState& server_state;
  PeerTransport& transport;
  Liveness& liveness;
  HistoryChecker& history_checker;
  WitnessService& witness_service;
  PositionPublisher& publisher;
};

}  // namespace nyala::replication
