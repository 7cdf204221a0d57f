// Receives tablet servers' heartbeats, on every master.
#pragma once

#include <optional>
#include <vector>

#include "master/master_context.h"
#include "master/view/address_arbiter.h"
#include "master/view/report_credit.h"
#include "rpc/rpc_server.h"

namespace nyala::master {

// The cost of a heartbeat follows the size of its report, never the number of tablets.
class HeartbeatService {
 public:
  HeartbeatService(MasterContext& context, rpc::RpcServer& rpc_server);

  // The tablet servers' part of this master's rejoin check: whether each reachable one has had the
  // time to contradict its boot history.
  bool HaveWitnessesAnswered() const;

  // Called with each tick. Lost and draining servers must be replaced as witnesses.
  void UpdateLeavingServers();

 private:
  void QueueHeartbeat(std::string_view encoded_request, rpc::ServerCallPtr call);
  void AnswerHeartbeat(std::string_view encoded_request, rpc::ServerCall& call);
  absl::StatusOr<proto::HeartbeatResponse> HandleHeartbeat(const proto::HeartbeatRequest& request);
  proto::ClockEstimate UpdateClockEstimate(const proto::HeartbeatRequest& request);
  size_t CountMachines();
  bool HasClusterStayedHealthy(const ServerView& server) const;
  void AddLeavingServers(const proto::DirectoryVersion& known_version,
                         proto::HeartbeatResponse& response) const;
  void AddAccessPolicy(Timestamp known_version, proto::HeartbeatResponse& response);
  void AddSuspectServers(proto::HeartbeatResponse& response);
  void AddDirectoryChanges(ServerId recipient_id, const proto::DirectoryVersion& known_version,
                           proto::HeartbeatResponse& response) const;

  MasterContext& context_;
  proto::AccessPolicy access_policy_;  // As last sent.
  AddressArbiter address_arbiter_{context_};
  // After a start of this master, all servers have a full report for it.
  ReportCredit credit_{context_.options.GetTabletsPerCatalogCommand()};
  uint64_t queued_report_bytes_ = 0;
  // The running time at which a tablet server first confirmed this boot's history.
  std::optional<Duration> first_confirmation_time_;
  std::vector<ServerId> draining_server_ids_;
  std::vector<ServerId> drained_server_ids_;
  size_t declared_lost_count_ = 0;
  size_t machine_count_ = 0;
  size_t counted_address_count_ = 0;  // From which `machine_count_` was computed.
  Duration next_count_time_{};
  std::vector<ServerId> suspect_server_ids_;
  Duration suspect_list_time_{-1};  // The running time at which that list was made.
};

}  // namespace nyala::master
