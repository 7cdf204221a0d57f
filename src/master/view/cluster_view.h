// What one master has learned from heartbeats: liveness, inventories and leaders. Every master
// keeps it, so a new leader starts with a warm view. Nothing here is durable or needed for safety.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "master/catalog/catalog.h"
#include "master/master_options.h"
#include "master/view/leadership_backoff.h"
#include "master/view/tablet_loads.h"
#include "proto/master.pb.h"
#include "proto/replication.pb.h"

namespace nyala::master {

enum class ServerState {
  kUnknown,  // Not yet live, nor silent for the liveness timeout.
  kLive,     // Active, fully reported, and heard from within the liveness timeout.
  kSilent,   // Not live, for less than the repair delay.
  kDead,     // Not live for the repair delay.
  kLost,     // Another server ID has appeared at its address, or an operator declared it lost.
};

// The progress of the full report of a server's current boot.
enum class ReportState { kMissing, kUnfinished, kComplete };

const char* DescribeServerState(ServerState state);

// A live server reports that it cannot reach another live one.
struct LinkFailure {
  Duration start_time{};
  bool is_past_repair_delay = false;
};

struct ServerView {
  bool IsLive() const { return state == ServerState::kLive; }
  bool IsInService() const { return IsLive() && mode == proto::SERVER_MODE_NORMAL; }
  bool IsDegraded() const { return IsLive() && degradation.reason() != proto::Degradation::NONE; }
  bool IsLowOnSpace() const { return disk && disk->level() != proto::DiskStatus::NORMAL; }
  bool AcceptsReplicas() const { return IsInService() && !IsLowOnSpace(); }
  bool IsFull() const { return disk && disk->level() == proto::DiskStatus::FULL; }
  // A leader stores no more than a follower, so a low disk is no reason to overload the peers.
  bool MayLead() const { return IsInService() && !IsFull(); }
  // The repair planner moves leaderships off a server with a cut link.
  bool MayGainLeaderships(Duration now) const {
    return link_failures.empty() && leadership_backoff.HasEnded(now);
  }

  ServerId id;
  std::string address;
  std::string host;  // GetHostName() of `address`.
  std::string location;
  proto::ServerInfo info;
  uint64_t memory_limit_bytes = 0;
  int64_t wall_time_ms = 0;  // In its last heartbeat.
  proto::ServerMode mode = proto::SERVER_MODE_NORMAL;

  ServerState state = ServerState::kUnknown;
  Duration state_start_time{};
  Duration silence_start_time{};
  Duration heartbeat_time{};  // Of the last one, which an inactive server sends too.
  bool is_active = false;
  absl::btree_map<ServerId, LinkFailure>
      link_failures;  // By the server that this one cannot reach.
  absl::btree_set<TabletId> corrupt_tablet_ids;
  proto::Degradation degradation;
  LeadershipBackoff leadership_backoff;

  BootId boot_id;
  ReportState report_state = ReportState::kMissing;
  uint64_t sequence_number = 0;
  absl::btree_map<TabletId, LogIndex> inventory;  // The added index of each replica.
  // Includes every replica of `inventory` that the catalog does not list as a member.
  absl::btree_set<TabletId> unlisted_ids;
  bool needs_inventory_check = false;  // That set may be incomplete.
  uint32_t leader_count = 0;
  uint64_t directory_counter = 0;
  bool has_moved = false;  // Other servers may know an earlier address.

  int64_t load = 0;          // Of all replicas, as it has measured it.
  uint64_t data_bytes = 0;   // Likewise.
  TabletLoad unlisted_load;  // Of the tablets that it leads, without ClusterView::tablet_loads().
  absl::btree_set<TabletId> inflated_tablet_ids;  // See LoadReport.

  std::optional<proto::DiskStatus> disk;
  // The sizes of the replicas that the catalog's pending changes add and remove.
  uint64_t incoming_bytes = 0;
  uint64_t outgoing_bytes = 0;
};

struct DirectoryEntry {
  ServerId server_id;
  bool has_moved = false;
};

struct TabletLeader {
  Term term;                // The highest in which a leader has reported.
  ServerId server_id;       // Zero once that server has reported that it no longer leads.
  uint64_t data_bytes = 0;  // The tablet's size, as last reported.
};

struct ClusterChanges {
  bool empty() const {
    return tablet_ids.empty() && !first_created_id && server_ids.empty() &&
           inventory_server_ids.empty() && !has_space_changed && !has_newer_configuration;
  }

  std::vector<TabletId> tablet_ids;  // Removed, or with a new leader or configuration; may repeat.
  TabletId
      first_created_id;  // Unless zero, tablets from this ID on may have finished their creation.
  absl::btree_set<ServerId>
      server_ids;  // With a new state, mode, address, location or space level.
  absl::btree_set<ServerId> inventory_server_ids;  // Which may hold a replica to delete.
  bool has_server_changed = false;                 // In more than its space level.
  bool has_space_changed = false;      // A server's space level, utilization or inflated tablets.
  bool has_placement_changed = false;  // A tablet was created or removed, or has other members.
  // One was reported. Its tablet is listed only when the catalog has it.
  bool has_newer_configuration = false;
};

// Times are measured in the master's running time, which does not advance while its process is
// paused, so that a resumed master does not find every server silent.
class ClusterView final : public CatalogObserver {
 public:
  ClusterView(const Catalog& catalog, const MasterOptions& options)
      : catalog_(catalog), options_(options) {}

  Duration running_time() const { return running_time_; }

  // The running time in which tablet servers could register, which needs a cluster ID.
  Duration GetRegistrationDuration() const { return running_time_ - registration_start_time_; }
  void ResetRegistrationDuration() { registration_start_time_ = running_time_; }

  // Updates the servers' states. An `elapsed` time of many ticks counts as a pause.
  void AdvanceTime(Duration elapsed);

  // Limits the regular heartbeats to about 1,000 a second, and so an idle master's CPU time.
  int GetHeartbeatIntervalFactor() const {
    const Duration interval = options_.heartbeat_interval;
    return std::max(1, static_cast<int>((std::ssize(servers_) * 1ms + interval / 2) / interval));
  }
  Duration GetHeartbeatInterval() const {
    return GetHeartbeatIntervalFactor() * options_.heartbeat_interval;
  }
  // Outlasts one failed heartbeat.
  Duration GetLivenessTimeout() const {
    return options_.liveness_timeout + 2 * (GetHeartbeatInterval() - options_.heartbeat_interval);
  }

  // Returns false if the heartbeat is outdated or malformed, or if its boot has not started a full
  // report.
  bool ApplyHeartbeat(const proto::HeartbeatRequest& request);

  // From the next AdvanceTime() on, these servers are silent although they send heartbeats.
  void SetUnreachableServers(absl::btree_set<ServerId> ids) { unreachable_ids_ = std::move(ids); }

  // See ClockEstimator::spans_kernels().
  bool spans_kernels() const { return spans_kernels_; }
  void set_spans_kernels(bool spans_kernels) { spans_kernels_ = spans_kernels; }

  const std::map<ServerId, ServerView>& servers() const { return servers_; }
  const ServerView* FindServer(ServerId server_id) const;
  const ServerView* FindServerByAddress(const std::string& address) const;

  // Where commands and clients may go. Empty for an unknown server and, on a relocated master, for
  // one that has sent no heartbeat. See Host::IsRelocated().
  std::string GetRoutingAddress(ServerId server_id) const;
  bool HasHeardAllServers() const;
  void set_is_relocated(bool is_relocated) { is_relocated_ = is_relocated; }
  bool HasLiveServer() const;
  bool IsServerLive(ServerId server_id) const;
  // Whether operators see the server. A lost one is listed until its last replica is replaced.
  bool IsServerListed(const ServerView& server) const;
  bool HasUnknownServer() const { return unknown_server_count_ != 0; }
  size_t CountServersAcceptingReplicas() const;
  size_t CountServersThatMayLead() const;

  // Servers on one host share no tablet, unless the cluster has no other host.
  bool HasSeveralHosts() const;
  // The highest replication factor that can be placed without the server `excluded_id`.
  size_t CountHostsAcceptingReplicas(ServerId excluded_id = {}) const;
  // Says what limits that count, and what the operator can do.
  std::string DescribeAcceptingServers(ServerId excluded_id = {}) const;

  void PrefetchLeader(TabletId tablet_id) const { leaders_.Prefetch(tablet_id); }
  TabletLeader GetLeader(TabletId tablet_id) const;
  ServerId FindLiveLeader(TabletId tablet_id) const;  // Zero if there is none.

  const TabletLoads& tablet_loads() const { return tablet_loads_; }
  TabletLoad GetTabletLoad(TabletId tablet_id) const;  // Zero for a tablet that is not listed.
  // Those with MasterOptions::split_bytes or more.
  const absl::btree_set<TabletId>& large_tablet_ids() const { return large_tablet_ids_; }

  // The server of a voter whose copy keeps failing, according to the last leader. Usually zero.
  ServerId FindFailedVoter(TabletId tablet_id) const;

  // Null unless the tablet's live leader cannot reach the live server `server_id`.
  const LinkFailure* FindLinkFailure(TabletId tablet_id, ServerId server_id) const;

  // Whether the tablet has a live leader, only live members, and no change that is pending or that
  // the catalog has yet to show.
  bool IsTabletStable(TabletId tablet_id, const Configuration& configuration) const;

  // Whether a copy of the tablet could be far larger than it will soon be. See LoadReport.
  bool IsTabletInflated(TabletId tablet_id) const;

  bool HasLearners() const { return !counted_changes_.empty(); }

  // The reported configurations that are newer than the catalog's, and their tablets in order.
  const absl::flat_hash_map<TabletId, Configuration>& newer_configurations() const {
    return newer_configurations_;
  }
  const absl::btree_set<TabletId>& newer_configuration_ids() const {
    return newer_configuration_ids_;
  }

  // The servers whose address this master has heard, keyed by a counter that rises with each
  // change.
  const absl::btree_map<uint64_t, DirectoryEntry>& directory() const { return directory_; }

  TabletId max_reported_tablet_id() const { return max_reported_tablet_id_; }

  // Rises with each addition to ClusterChanges::server_ids.
  uint64_t server_version() const { return server_version_; }

  // Performs a due inventory check, and removes the leading `unlisted_ids` that the catalog has
  // come to list.
  void UpdateUnlistedReplicas(ServerId server_id);

  bool has_changes() const { return !changes_.empty(); }
  ClusterChanges TakeChanges() { return std::exchange(changes_, {}); }

  void OnTabletChanged(TabletId tablet_id, const Configuration& old_configuration,
                       const Configuration* new_configuration) override;
  void OnServerRecordChanged(ServerId server_id) override;
  void OnTabletsCreated(TabletId first_id) override;
  void OnSplitsForgotten() override;
  void OnCatalogRestored() override;

 private:
  // What a pending change has added to ServerView::incoming_bytes and outgoing_bytes.
  struct CountedChange {
    ServerId source_id;
    ServerId target_id;
    uint64_t byte_count = 0;
  };

  ServerView& FindOrAddServer(ServerId server_id);
  void RemoveServer(ServerId server_id);
  void RecordServerChange(ServerId server_id);
  bool IsListedReplica(ServerId server_id, TabletId tablet_id, LogIndex added_index) const;
  void AddToDirectory(ServerView& server);
  void UpdateAddress(ServerView& server, const proto::HeartbeatRequest& request);
  void UpdateDisk(ServerView& server, const proto::DiskStatus& disk);
  void UpdateLoads(ServerView& server, const proto::LoadReport& report);
  void SetDataBytes(TabletId tablet_id, TabletLeader& leader, uint64_t byte_count);
  void UpdateCorruptTablets(ServerView& server);
  void UpdateLinkFailures(ServerView& server);
  void CountPendingChange(TabletId tablet_id, const Configuration& configuration);
  void UncountPendingChange(TabletId tablet_id);
  ServerState ComputeState(const ServerView& server) const;
  void UpdateState(ServerView& server);
  bool ApplyReport(ServerView& server, std::string_view report);
  void ApplyReplicaStatus(ServerView& server, const proto::ReplicaStatus& status);
  void ClearInventory(ServerView& server);
  void ClearLeader(ServerView& server, TabletId tablet_id);
  void SetLeader(TabletId tablet_id, TabletLeader& leader, ServerId server_id);
  void SetFailedVoter(TabletId tablet_id, ServerId server_id);
  void ForgetTablet(TabletId tablet_id);
  void EraseNewerConfiguration(TabletId tablet_id);

  const Catalog& catalog_;
  const MasterOptions& options_;
  bool spans_kernels_ = false;
  bool is_relocated_ = false;
  Duration running_time_{};
  Duration registration_start_time_{};
  std::map<ServerId, ServerView> servers_;
  absl::flat_hash_map<ServerId, ServerView*> server_index_;
  absl::flat_hash_map<std::string, ServerId> address_holders_;  // The last sender from each.
  size_t unknown_server_count_ = 0;
  bool has_link_failures_ = false;
  absl::btree_set<ServerId> unreachable_ids_;
  absl::btree_map<uint64_t, DirectoryEntry> directory_;
  uint64_t directory_counter_ = 0;
  TabletMap<TabletLeader> leaders_;
  TabletLoads tablet_loads_;
  absl::btree_set<TabletId> large_tablet_ids_;
  absl::flat_hash_map<TabletId, ServerId> failed_voter_ids_;
  absl::btree_map<TabletId, CountedChange> counted_changes_;
  absl::flat_hash_map<TabletId, Configuration> newer_configurations_;
  absl::btree_set<TabletId> newer_configuration_ids_;
  ClusterChanges changes_;
  TabletId max_reported_tablet_id_;
  uint64_t server_version_ = 0;
};

}  // namespace nyala::master
