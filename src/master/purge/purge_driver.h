// Takes all tablet servers through the stages of one purge. See journal/decisions/purge.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "master/master_context.h"
#include "proto/purge.pb.h"

namespace nyala::master {

// A *round* polls every server until it has finished the stage. Any server may have had a replica.
//
// A copy can bring old rows to a server that has finished. So REPLICAS is repeated until no server
// has gained an unpurged replica between two rounds. No copy has old rows from then on.
class PurgeDriver {
 public:
  PurgeDriver(MasterContext& context, const proto::PurgeTableRequest& request);

  void RunStep();

  // Zero until CLOCK has ended.
  Timestamp timestamp() const { return request_.timestamp(); }
  const std::optional<absl::Status>& outcome() const { return outcome_; }
  // Never empty. Names the servers that have not finished the round.
  std::string DescribeRemainingWork() const;

 private:
  struct Server {
    std::string address;
    Duration response_time{};  // Of the last one, or the start of the round.
    Duration next_poll_time{};
    bool is_polled = false;       // A call is in progress.
    bool is_unreachable = false;  // Permanently, which fails the purge.
    bool is_finished = false;
    std::string remaining_work;
    uint64_t generation = 0;
    std::optional<uint64_t> previous_generation;  // At the end of the last round of REPLICAS.
    std::vector<std::string> unpurged_paths;
  };

  void UpdateServers();
  bool IsRoundFinished() const;
  bool IsDelayed() const {
    return delay_end_time_ && request_.stage() == proto::PurgeServerRequest::CLOCK;
  }
  void PollServer(ServerId server_id, Server& server);
  void HandleResponse(Server& server, const proto::PurgeServerResponse& response);
  void EndRound();
  void StartRound(proto::PurgeServerRequest::Stage stage);
  void SetOutcome();

  MasterContext& context_;
  const Timestamp max_timestamp_;  // See PurgeTableRequest.timestamp.
  proto::PurgeServerRequest request_;
  Timestamp max_server_timestamp_ = 0;
  std::optional<Duration> delay_end_time_;  // A running time. See MasterOptions::purge_delay.
  std::map<ServerId, Server> servers_;
  bool is_confirming_leadership_ = false;
  std::optional<absl::Status> outcome_;
  CallbackGuard guard_;
};

}  // namespace nyala::master
