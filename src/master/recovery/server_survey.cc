#include "master/recovery/server_survey.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"

namespace nyala::master {
namespace {

class Surveyor : public std::enable_shared_from_this<Surveyor> {
 public:
  Surveyor(MasterContext& context, ClusterId cluster_id,
           absl::AnyInvocable<void(absl::StatusOr<ServerSurvey>)> on_done)
      : context_(context), cluster_id_(cluster_id), on_done_(std::move(on_done)) {}

  void StartSurvey(const Catalog& copy) {
    survey_.banned_ids = copy.lost_server_ids();
    for (const auto& [id, record] : copy.servers()) AddServer(id, record.address());
    for (const auto& [id, server] : context_.view.servers()) AddServer(id, server.address);
    for (const auto& [address, id] : context_.unregistered_servers) AddServer(id, address);
    FinishCall();
  }

 private:
  // The successor of a banned server may answer at its address.
  void AddServer(ServerId server_id, const std::string& address) {
    std::set<std::string>& addresses = survey_.addresses[server_id];
    if (address.empty()) return;
    addresses.insert(address);
    if (!called_addresses_.insert(address).second) return;
    ++open_call_count_;
    context_.rpc_client.Call<proto::DescribeTabletsResponse>(
        {.address = address, .cluster_id = cluster_id_, .timeout = context_.options.rpc_timeout},
        proto::METHOD_DESCRIBE_TABLETS, proto::DescribeTabletsRequest(), {},
        [this, self = shared_from_this(), address](const auto& reply) {
          if (reply.ok()) {
            status_.Update(AddDescription(address, reply->message));
          } else {
            survey_.errors[address] = reply.status();
          }
          FinishCall();
        });
  }

  absl::Status AddDescription(const std::string& address,
                              const proto::DescribeTabletsResponse& description) {
    if (!description.has_known_servers()) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "tablet server %s runs a release before 0.5.0; upgrade it, and repeat the command",
          address));
    }
    if (description.is_reading_quarantine()) {
      return absl::UnavailableError(
          absl::StrFormat("tablet server %s is reading its quarantined logs", address));
    }
    context_.host.GetHybridClock().ObserveTimestamp(description.timestamp());
    const ServerId server_id(description.server_id());
    survey_.descriptions[server_id] = description;
    AddServer(server_id, address);
    for (const proto::QuarantinedDirectory& directory : description.quarantined_directories()) {
      if (ClusterId(directory.cluster_id()) != cluster_id_ || directory.replicas().empty())
        continue;
      // An ID that is known may have another address, by which the operator names it.
      if (!survey_.addresses.contains(ServerId(directory.server_id()))) {
        AddServer(ServerId(directory.server_id()), address);
      }
    }
    const proto::KnownServers& known_servers = description.known_servers();
    for (const uint64_t id : known_servers.banned_ids()) survey_.banned_ids.emplace(id);
    for (const auto* servers : {&description.members(), &known_servers.tablet_servers()}) {
      for (const auto& server : *servers) AddServer(ServerId(server.server_id()), server.address());
    }
    return absl::OkStatus();
  }

  void FinishCall() {
    if (--open_call_count_ > 0) return;
    if (!status_.ok()) return on_done_(status_);
    // Their replicas are outdated, and they quarantine them when they reach a master.
    for (const ServerId server_id : survey_.banned_ids) survey_.descriptions.erase(server_id);
    on_done_(std::move(survey_));
  }

  MasterContext& context_;
  const ClusterId cluster_id_;
  absl::AnyInvocable<void(absl::StatusOr<ServerSurvey>)> on_done_;
  ServerSurvey survey_;
  std::set<std::string> called_addresses_;
  size_t open_call_count_ = 1;
  absl::Status status_;
};

// Empty if the server has described all replicas that the recovery needs.
std::string DescribeMissingEvidence(const ServerSurvey& survey, ServerId server_id,
                                    const absl::btree_set<TabletId>& undescribed_ids) {
  const auto description = survey.descriptions.find(server_id);
  if (description == survey.descriptions.end()) {
    const std::set<std::string>& addresses = survey.addresses.at(server_id);
    for (const std::string& address : addresses) {
      if (const auto error = survey.errors.find(address); error != survey.errors.end()) {
        return absl::StrCat("does not answer (", error->second.message(), ")");
      }
    }
    return addresses.empty() ? "has no known address" : "has a successor at its address";
  }
  for (const uint64_t tablet_id : description->second.absent_tablet_ids()) {
    if (!undescribed_ids.contains(TabletId(tablet_id))) continue;
    return absl::StrFormat("has a replica of tablet %d in an unreadable log", tablet_id);
  }
  return "";
}

}  // namespace

void SurveyTabletServers(MasterContext& context, ClusterId cluster_id, const Catalog& copy,
                         absl::AnyInvocable<void(absl::StatusOr<ServerSurvey>)> on_done) {
  std::make_shared<Surveyor>(context, cluster_id, std::move(on_done))->StartSurvey(copy);
}

absl::StatusOr<std::map<ServerId, std::string>> SelectServersToBan(
    const ServerSurvey& survey, const absl::btree_set<TabletId>& undescribed_ids,
    const std::set<std::string>& lost_servers) {
  const auto is_named = [&](const std::string& name) { return lost_servers.contains(name); };
  std::map<ServerId, std::string> findings;
  std::string refusals;
  for (const auto& [server_id, addresses] : survey.addresses) {
    if (survey.banned_ids.contains(server_id)) continue;
    const std::string reason = DescribeMissingEvidence(survey, server_id, undescribed_ids);
    if (reason.empty()) continue;
    const std::string text =
        absl::StrFormat("tablet server %s with ID %s %s", absl::StrJoin(addresses, " or "),
                        FormatServerId(server_id), reason);
    if (is_named(FormatServerId(server_id)) || std::ranges::any_of(addresses, is_named)) {
      findings[server_id] = text + ", and is banned for good";
    } else {
      absl::StrAppend(&refusals, "\n  ", text);
    }
  }
  if (refusals.empty()) return findings;
  return absl::FailedPreconditionError(
      "the recovery needs the replicas of every tablet server. Start these with a readable disk, "
      "or "
      "pass the address or ID of each to --lost, which bans it for good:" +
      refusals);
}

}  // namespace nyala::master
