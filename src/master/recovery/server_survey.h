// Asks every tablet server for its replicas, for a recovery of the catalog.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "master/master_context.h"
#include "proto/quarantine.pb.h"

namespace nyala::master {

struct ServerSurvey {
  // Every server that the copy of the catalog, a heartbeat or another server names. A server that
  // has moved has several addresses.
  std::map<ServerId, std::set<std::string>> addresses;
  std::map<ServerId, proto::DescribeTabletsResponse> descriptions;  // Without banned servers.
  std::map<std::string, absl::Status> errors;                       // By address.
  absl::btree_set<ServerId> banned_ids;  // According to the copy or to any server.
};

// Follows the servers' references to each other until no new address appears. Succeeds also if
// servers do not answer.
void SurveyTabletServers(MasterContext& context, ClusterId cluster_id, const Catalog& copy,
                         absl::AnyInvocable<void(absl::StatusOr<ServerSurvey>)> on_done);

// Returns the servers that the recovery must ban, with a finding for each: those that do not
// answer, and those with an absent replica of one of `undescribed_ids`. Fails with
// FailedPrecondition unless `lost_servers` has the address or the ID of each.
absl::StatusOr<std::map<ServerId, std::string>> SelectServersToBan(
    const ServerSurvey& survey, const absl::btree_set<TabletId>& undescribed_ids,
    const std::set<std::string>& lost_servers);

}  // namespace nyala::master
