// Hosts all Raft groups of one server: the shared log, peer liveness, elections, read confirmation,
// membership changes, replica copy and the rejoin check. Masters and tablet servers both use it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/release.h"
#include "proto/common.pb.h"
#include "proto/health.pb.h"
#include "replication/boot_validator.h"
#include "replication/data_eraser.h"
#include "replication/host_options.h"
#include "replication/hybrid_clock.h"
#include "replication/recovery_service.h"
#include "replication/replica_registry.h"
#include "replication/round_scheduler.h"
#include "replication/state_machine.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/runtime.h"
#include "storage/extent_store.h"

namespace nyala::replication {

// Used on the loop only. It registers the methods of proto/replication.proto, and keeps
// RpcServer::SetIdentity() up to date.
class Host : public ReplicaRegistry, public BootValidator, public RecoveryService {
 public:
  // Opens or creates the data directory and reads the log, blocking. An empty directory gets a new
  // server ID. So does one whose log is damaged beyond repair, after its contents are quarantined.
  static absl::StatusOr<std::unique_ptr<Host>> Open(const Runtime& runtime, HostOptions options,
                                                    rpc::RpcServer& rpc_server,
                                                    rpc::RpcClient& rpc_client);

  // Restores the state machines and connects to peers. Called once, before the loop runs. The host
  // is destroyed before `delegate`, and before whatever the state machines use.
  virtual absl::Status Start(HostDelegate& delegate) = 0;

  virtual ServerId GetServerId() const = 0;
  virtual BootId GetBootId() const = 0;
  virtual ClusterId GetClusterId() const = 0;  // Zero before JoinCluster().
  virtual HybridClock& GetHybridClock() = 0;
  virtual RoundScheduler& GetRoundScheduler() = 0;
  virtual storage::ExtentStore& GetExtentStore() = 0;
  virtual DataEraser& GetDataEraser() = 0;
  virtual const space::SpaceStatus& GetSpaceStatus() const = 0;
  virtual proto::ServerInfo GetServerInfo() = 0;

  // The cluster's feature level, as far as this server knows. It is durable and never falls, and a
  // program that does not support it refuses to open the data directory.
  virtual FeatureLevel GetFeatureLevel() const = 0;
  virtual void RaiseFeatureLevel(FeatureLevel level) = 0;

  // Returns the time from which `retention` is counted back: the physical `time`, minus the jumps
  // of the clocks and this server's downtime within that retention. See ClockGaps.
  virtual Timestamp SubtractClockGaps(Timestamp time, Duration retention) = 0;

  // Records the cluster ID, which never changes. The host accepts no peer before this.
  virtual void JoinCluster(ClusterId cluster_id) = 0;

  // The timestamp of the last recovery of the masters that this server knows of, or zero. It is
  // durable and never falls. The host refuses the commands of masters with a lower epoch.
  virtual Timestamp GetMasterEpoch() const = 0;
  virtual void RaiseMasterEpoch(Timestamp epoch) = 0;

  // A server that starts with another address and wholly other master addresses may run on a copy
  // of a disk, beside the original cluster. It forgets the stored addresses of other servers. A
  // master, whose catalog has more of them, counts as relocated until FinishRelocation(), also
  // across restarts.
  virtual bool IsRelocated() const = 0;
  virtual void FinishRelocation() = 0;
  // The last address that a master has forgotten in this way, or empty. It must not be dialed.
  virtual std::string GetFormerAddress(ServerId server_id) const = 0;

  // Runs `task` once everything that the host has recorded so far is durable.
  virtual void RunAfterSync(Task task) = 0;

  // Prepares a planned stop: hands every leadership to another replica, and takes no new one.
  // `on_done` runs when other replicas lead, or after one second.
  virtual void HandOverLeaderships(Task on_done) = 0;

  // The server is in maintenance mode or draining. Elections and handovers then prefer other
  // voters.
  virtual void SetOutOfService(bool is_out_of_service) = 0;

  // Addresses. The host stores those of its peers, and learns new ones when they connect.

  virtual void SetServerAddress(ServerId server_id, const std::string& address) = 0;
  virtual std::string GetServerAddress(ServerId server_id) const = 0;  // Empty if unknown.

  // The peers that are silent, refuse connections or are degraded. Empty while this server is
  // degraded itself. Cheap enough for every response.
  virtual const std::vector<ServerId>& ListSuspectPeers() = 0;

  // Whether this server or one of its peers runs, but should not lead.
  virtual proto::Degradation GetDegradation(ServerId server_id) const = 0;

  virtual size_t GetPeerCount() const = 0;

  // The least time between two frames to a peer. Zero unless small frames queue on their way.
  virtual Duration GetFrameInterval() const = 0;
};

}  // namespace nyala::replication
