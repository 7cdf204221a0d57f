#include "client/admin/checksum_verifier.h"

#include <algorithm>
#include <map>
#include <set>

#include "absl/strings/str_cat.h"
#include "proto/tserver.pb.h"

namespace nyala::client {
namespace {

using ChecksumResult = proto::ChecksumReplicasResponse::TabletResult;
using Requests = std::map<ServerId, proto::ChecksumReplicasRequest>;

// Each round takes a new timestamp for the tablets that have no verdict yet, since their leader may
// have moved, or their schema changed.
constexpr int kMaxRoundCount = 4;
constexpr Duration kRoundDelay = 200ms;

class ChecksumVerifier : public std::enable_shared_from_this<ChecksumVerifier> {
 public:
  ChecksumVerifier(CoreContext& context, const ReplicaSurvey& survey,
                   std::vector<ChecksumTarget> targets, MonotonicTime deadline,
                   absl::AnyInvocable<void(std::vector<ChecksumOutcome>)> on_done)
      : context_(context), survey_(survey), deadline_(deadline), on_done_(std::move(on_done)) {
    for (ChecksumTarget& target : targets) {
      indexes_[target.tablet_id] = tablets_.size();
      tablets_.push_back({.target = std::move(target)});
    }
  }

  void StartRound() {
    std::set<ServerId> leaders;
    for (const TabletState& tablet : tablets_) {
      if (!tablet.HasVerdict()) leaders.insert(tablet.target.servers.front());
    }
    if (leaders.empty() || ++round_count_ > kMaxRoundCount ||
        context_.scheduler().GetTime() >= deadline_) {
      return Finish();
    }
    timestamp_ = context_.observed_timestamp();
    pending_call_count_ = leaders.size();
    for (const ServerId server_id : leaders) {
      context_.rpc_client().Call<proto::GetTimestampResponse>(
          MakeCallOptions(server_id), proto::METHOD_GET_TIMESTAMP, proto::GetTimestampRequest(), {},
          [self = shared_from_this()](const auto& reply) {
            if (reply.ok()) {
              self->timestamp_ = std::max(self->timestamp_, reply->message.server_timestamp());
            }
            if ((!reply.ok() || reply->is_last) && --self->pending_call_count_ == 0) {
              self->AskLeaders();
            }
          });
    }
  }

 private:
  struct TabletState {
    bool HasVerdict() const {
      return outcome.is_mismatch || agreeing_count == target.servers.size();
    }

    ChecksumTarget target;
    size_t agreeing_count = 0;
    uint64_t row_count = 0;  // The leader's.
    uint64_t checksum = 0;
    ChecksumOutcome outcome = {.problem = "the checksum timed out"};
  };

  rpc::CallOptions MakeCallOptions(ServerId server_id) const {
    return {.address = survey_.GetAddress(server_id),
            .cluster_id = context_.cluster_id(),
            .server_id = server_id,
            .timeout = std::max<Duration>(deadline_ - context_.scheduler().GetTime(), 1ms),
            .lane = rpc::Lane::kBulk};
  }

  void AskLeaders() {
    Requests requests;
    for (TabletState& tablet : tablets_) {
      if (tablet.HasVerdict()) continue;
      tablet.agreeing_count = 0;
      requests[tablet.target.servers.front()].add_replicas()->set_tablet_id(
          tablet.target.tablet_id.value());
    }
    SendRequests(requests, /*is_for_leaders=*/true);
  }

  void SendRequests(Requests& requests, bool is_for_leaders) {
    for (auto& [server_id, request] : requests) {
      request.set_timestamp(timestamp_);
      ++pending_call_count_;
      context_.rpc_client().Call<proto::ChecksumReplicasResponse>(
          MakeCallOptions(server_id), proto::METHOD_CHECKSUM_REPLICAS, request, {},
          [self = shared_from_this(), server_id = server_id, request = request,
           is_for_leaders](const auto& reply) {
            if (reply.ok()) {
              self->HandleResponse(server_id, reply->message, is_for_leaders);
            } else {
              self->HandleFailure(server_id, request, reply.status());
            }
            if ((!reply.ok() || reply->is_last) && --self->pending_call_count_ == 0)
              self->EndRound();
          });
    }
  }

  void HandleFailure(ServerId server_id, const proto::ChecksumReplicasRequest& request,
                     const absl::Status& status) {
    for (const auto& replica : request.replicas()) {
      RecordProblem(tablets_[indexes_[TabletId(replica.tablet_id())]], server_id, status.message());
    }
  }

  void RecordProblem(TabletState& tablet, ServerId server_id, absl::string_view cause) {
    if (tablet.HasVerdict()) return;
    tablet.outcome.problem =
        absl::StrCat(survey_.GetAddress(server_id), " gave no checksum: ", cause);
  }

  void HandleResponse(ServerId server_id, const proto::ChecksumReplicasResponse& response,
                      bool is_from_leader) {
    Requests follower_requests;
    for (const ChecksumResult& result : response.results()) {
      const auto index = indexes_.find(TabletId(result.tablet_id()));
      if (index == indexes_.end()) continue;
      TabletState& tablet = tablets_[index->second];
      if (result.has_error()) {
        HandleError(tablet, server_id, result.error(), is_from_leader);
      } else if (is_from_leader) {
        HandleLeaderChecksum(tablet, result, follower_requests);
      } else {
        CompareChecksum(tablet, server_id, result);
      }
    }
    SendRequests(follower_requests, /*is_for_leaders=*/false);
  }

  void HandleError(TabletState& tablet, ServerId server_id, const proto::TabletError& error,
                   bool is_from_leader) {
    std::vector<ServerId>& servers = tablet.target.servers;
    if (error.code() == proto::TabletError::TABLET_DROPPED) servers.resize(tablet.agreeing_count);
    RecordProblem(tablet, server_id,
                  absl::StrCat(proto::TabletError::Code_Name(error.code()), " ", error.message()));
    const auto leader = std::ranges::find(servers, ServerId(error.hint().leader_id()));
    if (is_from_leader && leader != servers.end()) std::iter_swap(servers.begin(), leader);
  }

  static void HandleLeaderChecksum(TabletState& tablet, const ChecksumResult& result,
                                   Requests& follower_requests) {
    tablet.agreeing_count = 1;
    tablet.row_count = result.row_count();
    tablet.checksum = result.checksum();
    for (size_t index = 1; index < tablet.target.servers.size(); ++index) {
      auto& replica = *follower_requests[tablet.target.servers[index]].add_replicas();
      replica.set_tablet_id(result.tablet_id());
      replica.set_fence_index(result.fence_index());
      replica.set_schema(result.schema());
    }
  }

  void CompareChecksum(TabletState& tablet, ServerId server_id, const ChecksumResult& result) {
    if (tablet.HasVerdict()) return;
    if (result.row_count() == tablet.row_count && result.checksum() == tablet.checksum) {
      ++tablet.agreeing_count;
      return;
    }
    tablet.outcome = {
        true, absl::StrCat("at timestamp ", timestamp_, " the leader ",
                           survey_.GetAddress(tablet.target.servers.front()), " has ",
                           tablet.row_count, " rows with checksum ", absl::Hex(tablet.checksum),
                           ", but ", survey_.GetAddress(server_id), " has ", result.row_count(),
                           " rows with checksum ", absl::Hex(result.checksum()))};
  }

  void EndRound() {
    if (std::ranges::all_of(tablets_, &TabletState::HasVerdict)) return Finish();
    context_.scheduler().ScheduleTimer(context_.scheduler().ComputeDeadline(kRoundDelay),
                                       [self = shared_from_this()] { self->StartRound(); });
  }

  void Finish() {
    std::vector<ChecksumOutcome> outcomes;
    for (const TabletState& tablet : tablets_) {
      const bool is_verified = tablet.HasVerdict() && !tablet.outcome.is_mismatch;
      outcomes.push_back(is_verified ? ChecksumOutcome{} : tablet.outcome);
    }
    on_done_(std::move(outcomes));
  }

  CoreContext& context_;
  const ReplicaSurvey& survey_;
  const MonotonicTime deadline_;
  absl::AnyInvocable<void(std::vector<ChecksumOutcome>)> on_done_;
  std::vector<TabletState> tablets_;
  absl::flat_hash_map<TabletId, size_t> indexes_;
  int round_count_ = 0;
  Timestamp timestamp_ = 0;
  size_t pending_call_count_ = 0;
};

}  // namespace

void VerifyChecksums(CoreContext& context, const ReplicaSurvey& survey,
                     std::vector<ChecksumTarget> targets, MonotonicTime deadline,
                     absl::AnyInvocable<void(std::vector<ChecksumOutcome>)> on_done) {
  std::make_shared<ChecksumVerifier>(context, survey, std::move(targets), deadline,
                                     std::move(on_done))
      ->StartRound();
}

}  // namespace nyala::client
