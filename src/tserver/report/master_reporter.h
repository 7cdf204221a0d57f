// Sends heartbeats and replica reports to every master. Their answers make the server join the
// cluster. Each side is a witness in the other's rejoin check.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/status/statusor.h"
#include "proto/master.pb.h"
#include "replication/host.h"
#include "rpc/cluster_vote.h"
#include "rpc/relay.h"
#include "rpc/rpc_client.h"
#include "runtime/runtime.h"
#include "tserver/access/tablet_authorizer.h"
#include "tserver/activity/load_meter.h"
#include "tserver/report/omitted_tablet_store.h"
#include "tserver/report/quarantine_cleaner.h"
#include "tserver/report/replica_report_queue.h"
#include "tserver/suspect_list.h"
#include "tserver/tablet_directory.h"
#include "tserver/tablet_server_options.h"

namespace nyala::tserver {

// Used on the loop only.
class MasterReporter {
 public:
  // The arguments outlive the reporter.
  MasterReporter(const Runtime& runtime, const TabletServerOptions& options,
                 replication::Host& host, SuspectList& suspects, TabletDirectory& tablets,
                 LoadMeter& load_meter);

  TabletAuthorizer& authorizer() { return authorizer_; }
  const TabletAuthorizer& authorizer() const { return authorizer_; }

  // Applies what the masters told an earlier boot. Blocks, and precedes Start().
  absl::Status RestoreOmittedTablets();

  void Start();

  // Reports the replica's status, or its deletion, with the next heartbeat and brings that forward.
  void OnReplicaChanged(TabletId tablet_id);

  std::string FindReachableMaster() const;  // Empty if there is none.
  std::vector<std::string> ListReachableMasters() const;
  proto::MasterList GetMasterList() const;  // The latest one of the current master epoch.

 private:
  // The connection to one master address.
  struct Link {
    enum class State : uint8_t { kUntried, kConfirmed, kFailed };

    std::string address;
    State state = State::kUntried;
    bool is_in_another_cluster = false;
    bool has_been_confirmed = false;
    bool is_in_flight = false;
    bool is_heartbeat_due = true;
    bool has_reported_active = false;
    bool is_out_of_service = false;    // According to its last response.
    uint64_t rolled_back_boot_id = 0;  // A boot of the master that failed the rejoin check.
    ReplicaReportQueue reports;
    uint32_t interval_factor = 1;
    proto::DirectoryVersion directory_version;
    std::vector<std::string> listed_addresses;  // The masters in its last response.
    std::vector<uint64_t> suspect_server_ids;   // Likewise.
  };
  using LinkRef = std::shared_ptr<Link>;

  void OnHeartbeatTimer();
  bool SendExtraHeartbeats();  // Returns whether any master is reachable.
  void ScheduleCreditRequest();
  void ScheduleReport();
  void PauseReports(MonotonicTime send_time);
  void SendHeartbeats();
  bool HasPendingReport(const Link& link) const;
  bool IsAlias(const Link& link) const;
  void SendHeartbeat(const LinkRef& link);
  std::string SelectRelay(uint32_t attempt_index) const;
  void RecordClusterVote(Link& link, const proto::HeartbeatResponse& response);
  void OnResponse(Link& link, const proto::HeartbeatResponse& response);
  void OnFailure(Link& link, const absl::Status& status);
  void CheckConfiguredMasters();
  void UpdateLinks();
  void UpdateSuspects();
  void UpdateActivation();

  Runtime runtime_;
  const TabletServerOptions& options_;
  replication::Host& host_;
  std::unique_ptr<rpc::RpcClient> rpc_client_;
  rpc::RelayingClient relaying_client_;
  SuspectList& suspects_;
  TabletDirectory& tablets_;
  LoadMeter& load_meter_;
  OmittedTabletStore omitted_tablets_;
  TabletAuthorizer authorizer_;
  std::vector<LinkRef> links_;  // The configured addresses come first.
  QuarantineCleaner quarantine_cleaner_{runtime_, host_, *rpc_client_};
  absl::btree_set<uint64_t> banned_master_ids_;
  rpc::ClusterVote cluster_vote_{options_.master_addresses};  // Until the server has a cluster.
  proto::MasterList master_list_;
  Timestamp master_list_epoch_ = 0;
  const MonotonicTime start_time_ = runtime_.clock.GetMonotonicTime();
  Timer heartbeat_timer_;
  Timer report_timer_;
  MonotonicTime report_pause_end_time_;
  Timer credit_timer_{runtime_.executor};
  uint64_t sequence_number_ = 0;
  bool has_been_confirmed_ = false;  // By any master, since the start.
  bool is_activation_allowed_ = false;
  bool is_waiting_for_peers_ = false;
};

}  // namespace nyala::tserver
