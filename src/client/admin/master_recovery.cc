#include "client/admin/master_recovery.h"

#include <algorithm>
#include <optional>
#include <set>

#include "absl/strings/str_cat.h"
#include "proto/quarantine.pb.h"

namespace nyala::client {
namespace {

using Request = proto::RecoverCatalogRequest;
using Response = proto::RecoverCatalogResponse;

// Every round starts with a survey of all masters, and takes the one step that their state calls
// for. So an interrupted recovery continues where it stopped.
class MasterRecovery : public std::enable_shared_from_this<MasterRecovery> {
 public:
  MasterRecovery(CoreContext& context, std::vector<std::string> lost_servers, bool is_dry_run,
                 MonotonicTime deadline, ResultCallback<MasterRecoveryResult> on_done)
      : context_(context),
        addresses_(context.options().master_addresses),
        lost_servers_(std::move(lost_servers)),
        is_dry_run_(is_dry_run),
        deadline_(deadline),
        on_done_(std::move(on_done)) {}

  void SurveyNextMaster() {
    if (surveys_.size() == addresses_.size()) return TakeNextStep();
    SendStep(surveys_.size(), Request::SURVEY, [this](const Response& survey) {
      surveys_.push_back(survey);
      SurveyNextMaster();
    });
  }

 private:
  void SendStep(size_t index, Request::Step step, std::function<void(const Response&)> on_done) {
    Request request;
    request.set_step(step);
    request.mutable_lost_servers()->Assign(lost_servers_.begin(), lost_servers_.end());
    for (const Response& survey : surveys_) {
      request.add_listed_master_ids(survey.server_id());
      request.mutable_former_master_ids()->MergeFrom(survey.former_master_ids());
    }
    context_.rpc_client().Call<Response>(
        {.address = addresses_[index],
         .server_id = ServerId(index < surveys_.size() ? surveys_[index].server_id() : 0),
         .timeout = std::max<Duration>(deadline_ - context_.scheduler().GetTime(), 1ms)},
        proto::METHOD_RECOVER_CATALOG, request, {},
        [this, self = shared_from_this(), index, on_done = std::move(on_done)](const auto& reply) {
          if (reply.ok()) return on_done(reply->message);
          const absl::Status status(
              reply.status().code(),
              "master " + AddAddress(addresses_[index], reply.status().message()));
          IsTransient(status) ? ScheduleRound(status.message()) : on_done_(status);
        });
  }

  void ScheduleRound(absl::string_view reason) {
    if (context_.scheduler().GetTime() >= deadline_) {
      return on_done_(absl::UnavailableError(
          absl::StrCat("the recovery needs every master in --masters to run; ", reason)));
    }
    surveys_.clear();
    context_.scheduler().RecordFailure(retry_);
    context_.scheduler().ScheduleRetry(retry_,
                                       [self = shared_from_this()] { self->SurveyNextMaster(); });
  }

  // In a joint configuration, both halves need one.
  bool HasMajority(const proto::Configuration& configuration) const {
    for (const auto role : {proto::Member::OUTGOING, proto::Member::INCOMING}) {
      int surplus = 0;
      for (const proto::Member& member : configuration.members()) {
        if (member.role() != proto::Member::VOTER && member.role() != role) continue;
        const bool has_replica = std::ranges::any_of(surveys_, [&](const Response& survey) {
          return survey.server_id() == member.server_id() && survey.has_configuration();
        });
        surplus += has_replica ? 1 : -1;
      }
      if (surplus <= 0) return false;
    }
    return true;
  }

  // Returns the index of a member of a recovered group that has only some of the listed masters,
  // and no other.
  std::optional<size_t> FindUnfinishedGroup() const {
    const auto is_listed = [this](const proto::Member& member) {
      return std::ranges::count(surveys_, member.server_id(), &Response::server_id) != 0;
    };
    for (size_t index = 0; index < surveys_.size(); ++index) {
      const Response& survey = surveys_[index];
      const auto& members = survey.configuration().members();
      const size_t voter_count =
          std::ranges::count(members, proto::Member::VOTER, &proto::Member::role);
      if (survey.is_recovered() && HasMajority(survey.configuration()) &&
          voter_count < surveys_.size() && std::ranges::all_of(members, is_listed)) {
        return index;
      }
    }
    return std::nullopt;
  }

  absl::StatusOr<size_t> ChooseSource() const {
    std::set<uint64_t> cluster_ids;
    for (const Response& survey : surveys_) {
      if (!survey.requires_all_servers()) {
        return absl::FailedPreconditionError(
            "a master runs a release before 0.5.0; upgrade all servers, and repeat the command");
      }
      if (survey.cluster_id() != 0) cluster_ids.insert(survey.cluster_id());
      if (survey.has_leader() || HasMajority(survey.configuration())) {
        return absl::FailedPreconditionError(
            "the master group has its majority, and needs no recovery; see 'nyala master add'");
      }
    }
    if (cluster_ids.size() > 1) {
      return absl::FailedPreconditionError("the masters hold data of different clusters");
    }
    const auto best = std::ranges::max_element(surveys_, {}, [](const Response& survey) {
      return std::tuple(survey.has_copy(), survey.copy().last_term(), survey.copy().last_index());
    });
    if (best != surveys_.end() && best->has_copy()) return best - surveys_.begin();
    return absl::FailedPreconditionError(
        "no master has a copy of the catalog; start one on a backup of any age of its directory");
  }

  void TakeNextStep() {
    if (const std::optional<size_t> index = FindUnfinishedGroup()) {
      return on_done_(MasterRecoveryResult{
          addresses_[*index],
          surveys_[*index].copy().commit_timestamp(),
          {"an earlier run has already rebuilt the group, so the other masters only remain to be "
           "added; the findings of that run are in the log of the master that it chose"}});
    }
    const absl::StatusOr<size_t> source = ChooseSource();
    if (!source.ok()) return on_done_(source.status());
    const auto finish = [this, index = *source](const Response& response) {
      on_done_(MasterRecoveryResult{addresses_[index],
                                    // A master of release 0.3.0 sends only the last timestamp.
                                    response.copy().has_commit_timestamp()
                                        ? response.copy().commit_timestamp()
                                        : response.copy().last_timestamp(),
                                    {response.findings().begin(), response.findings().end()}});
    };
    if (is_dry_run_) return SendStep(*source, Request::PLAN, finish);
    const size_t member_index =
        std::ranges::find_if(surveys_, &Response::has_configuration) - surveys_.begin();
    if (member_index == surveys_.size()) return SendStep(*source, Request::FOUND, finish);
    // Nothing changes unless the rebuild would succeed.
    SendStep(*source, Request::PLAN, [this, member_index](const Response& /*plan*/) {
      SendStep(member_index, Request::QUARANTINE,
               [this](const Response& /*survey*/) { ScheduleRound("a master is restarting"); });
    });
  }

  CoreContext& context_;
  const std::vector<std::string> addresses_;
  const std::vector<std::string> lost_servers_;
  const bool is_dry_run_;
  const MonotonicTime deadline_;
  ResultCallback<MasterRecoveryResult> on_done_;
  std::vector<Response> surveys_;  // In the order of `addresses_`.
  RetryState retry_;
};

}  // namespace

void RecoverMasters(CoreContext& context, std::vector<std::string> lost_servers, bool is_dry_run,
                    MonotonicTime deadline, ResultCallback<MasterRecoveryResult> on_done) {
  std::make_shared<MasterRecovery>(context, std::move(lost_servers), is_dry_run, deadline,
                                   std::move(on_done))
      ->SurveyNextMaster();
}

}  // namespace nyala::client
