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
#include "proto/witness.pb.h"
#include "replication/host_options.h"
#include "replication/hybrid_clock.h"
#include "replication/quarantine.h"
#include "replication/replica.h"
#include "replication/state_machine.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/runtime.h"
#include "storage/extent_store.h"

namespace nyala::replication {

// Used on the loop only. It registers the methods of proto/replication.proto, and keeps
// RpcServer::SetIdentity() up to date.
class Host {
 public:
  // Opens or creates the data directory and reads the log, blocking. An empty directory gets a new
  // server ID. So does one whose log is damaged beyond repair, after its contents are quarantined.
  static absl::StatusOr<std::unique_ptr<Host>> Open(const Runtime& runtime, HostOptions options,
                                                    rpc::RpcServer& rpc_server,
                                                    rpc::RpcClient& rpc_client);

  virtual ~Host() = default;

  // Restores the state machines and connects to peers. Called once, before the loop runs. The host
  // is destroyed before `delegate`, and before whatever the state machines use.
  virtual absl::Status Start(HostDelegate& delegate) = 0;

  virtual ServerId GetServerId() const = 0;
  virtual BootId GetBootId() const = 0;
  virtual ClusterId GetClusterId() const = 0;  // Zero before JoinCluster().
  virtual HybridClock& GetHybridClock() = 0;
  virtual storage::ExtentStore& GetExtentStore() = 0;
  virtual const space::SpaceStatus& GetSpaceStatus() const = 0;
  virtual proto::ServerInfo GetServerInfo() = 0;

  // The cluster's feature level, as far as this server knows. It is durable and never falls, and a
  // program that does not support it refuses to open the data directory.
  virtual FeatureLevel GetFeatureLevel() const = 0;
  virtual void RaiseFeatureLevel(FeatureLevel level) = 0;

  // Records the cluster ID, which never changes. The host accepts no peer before this.
  virtual void JoinCluster(ClusterId cluster_id) = 0;

  // Runs `task` once everything that the host has recorded so far is durable.
  virtual void RunAfterSync(Task task) = 0;

  // Prepares a planned stop: hands every leadership to another replica, and takes no new one.
  // `on_done` runs when other replicas lead, or after one second.
  virtual void HandOverLeaderships(Task on_done) = 0;

  // The server is in maintenance mode or draining. Elections and handovers then prefer other
  // voters.
  virtual void SetOutOfService(bool is_out_of_service) = 0;

  // Replicas.

  virtual Replica* FindReplica(TabletId tablet_id) = 0;
  virtual std::vector<TabletId> ListTablets() const = 0;  // Sorted.
  // The tablets whose replicas were not deleted, but have their checkpoints only in a damaged log.
  virtual std::vector<TabletId> ListAbsentTablets() const = 0;  // Sorted.

  // Creates one of a new tablet's first replicas from a snapshot without extents. Does nothing if
  // the replica exists, or was deleted during this boot. The host itself creates later replicas.
  virtual absl::Status CreateReplica(TabletId tablet_id, const proto::Configuration& configuration,
                                     Snapshot snapshot) = 0;

  // Deletes the replica if the committed `configuration` is newer than the one that added it, and
  // leaves it out.
  virtual void DeleteExcludedReplica(TabletId tablet_id,
                                     const proto::Configuration& configuration) = 0;

  // Deletes the replica of a tablet whose drop is committed and sealed.
  virtual void DeleteDroppedReplica(TabletId tablet_id) = 0;

  // Addresses. The host stores those of its peers, and learns new ones when they connect.

  virtual void SetServerAddress(ServerId server_id, const std::string& address) = 0;
  virtual std::string GetServerAddress(ServerId server_id) const = 0;  // Empty if unknown.

  // The peers that are silent, refuse connections or are degraded. Empty while this server is
  // degraded itself. Cheap enough for every response.
  virtual const std::vector<ServerId>& ListSuspectPeers() = 0;

  // Whether this server or one of its peers runs, but should not lead.
  virtual proto::Degradation GetDegradation(ServerId server_id) const = 0;

  // The least time between two frames to a peer. Zero unless small frames queue on their way.
  virtual Duration GetFrameInterval() const = 0;

  // The rejoin check; see docs/witnesses.md. After a start, a server neither votes nor answers
  // until its witnesses and every reachable peer have accepted its boot history, and the role has
  // called AllowActivation().

  // Called when the other role has confirmed the boot history: a majority of the masters that of a
  // tablet server, and the reachable tablet servers that of a master.
  virtual void AllowActivation() = 0;

  // Until then an unreachable peer may be the only one that knows of a ban, so the server waits for
  // all of its peers.
  virtual void AllowActivationByAllPeers() = 0;
  virtual bool IsActive() const = 0;
  virtual std::string DescribeInactivity() const = 0;  // For the operator. Requires !IsActive().
  virtual proto::BootHistory GetBootHistory() const = 0;

  // From then on a contradiction of the boot history is no reason for RejoinAsNewServer().
  virtual bool IsBootConfirmed() const = 0;

  // Checks that `history` contains the last witnessed position that `server_id` has announced, and
  // if so, remembers the new one.
  virtual proto::HistoryVerdict CheckBootHistory(ServerId server_id,
                                                 const proto::BootHistory& history) = 0;

  // An operator has declared the server lost for good, so this boot does not wait for it as a
  // witness, and bans it. A rollback that only such witnesses could expose then goes unnoticed.
  virtual void DeclareServerLost(ServerId server_id) = 0;

  // These servers may all be stopped for good at once. They are replaced as witnesses, and those
  // without replicas, in `drained_ids`, count as lost while they do not answer.
  virtual void SetDrainingServers(std::vector<ServerId> server_ids,
                                  std::vector<ServerId> drained_ids) = 0;

  // Makes CheckBootHistory() and every handshake refuse `server_id` for good, so that it rejoins as
  // a new server if it returns.
  virtual void BanServer(ServerId server_id) = 0;

  virtual proto::KnownServers ListKnownServers() const = 0;

  // Quarantine and forced recovery.

  virtual Quarantine& GetQuarantine() = 0;
  bool HasQuarantinedData() { return !GetQuarantine().GetDirectories().empty(); }

  // Both describe a current replica, which must exist, with its entries that may never commit.
  virtual proto::QuarantinedReplica SummarizeReplica(TabletId tablet_id) const = 0;
  virtual absl::StatusOr<std::vector<CommittedCommand>> ListUnappliedCommands(
      TabletId tablet_id) const = 0;

  // Creates a group that supersedes that of `origin`, with this server as its only member, from a
  // snapshot without extents. Requires that the tablet has no replica here.
  virtual absl::Status FoundGroup(const proto::QuarantinedReplica& origin, std::string state) = 0;

  // Quarantines all of the server's data, and restarts the process as a new server.
  virtual void RejoinAsNewServer(const std::string& reason) = 0;

  // Every tablet has had a leader and all of its replicas for a repair delay.
  virtual void OnClusterHealthy() {}
};

}  // namespace nyala::replication
