#include "client/admin/checksum_verifier.h"

#include <algorithm>
#include <deque>
#include <map>

#include "absl/strings/str_cat.h"
#include "proto/tserver_admin.pb.h"
#include "proto/tserver_read.pb.h"

namespace nyala::client {
namespace {

using ChecksumResult = proto::ChecksumReplicasResponse::TabletResult;

// Each round takes a new timestamp for the tablets that have no verdict yet, since their leader may
// have moved, or their schema changed.
constexpr int kMaxRoundCount = 4;
constexpr Duration kRoundDelay = 200ms;
// These bound the cluster's load, whatever its size. A leader has one batch in progress.
constexpr size_t kMaxBatchTabletCount = 1024;
constexpr size_t kMaxRunningBatchCount = 32;

class ChecksumVerifier : public std::enable_shared_from_this<ChecksumVerifier> {
 public:
  ChecksumVerifier(CoreContext& context, const ReplicaSurvey& survey,
                   std::vector<ChecksumTarget> targets, Duration batch_timeout,
                   absl::AnyInvocable<void(std::vector<ChecksumOutcome>)> on_done)
      : context_(context),
        survey_(survey),
        batch_timeout_(batch_timeout),
        on_done_(std::move(on_done)),
        target_count_(targets.size()) {
    for (ChecksumTarget& target : targets) {
      tablets_.push_back({.target = std::move(target), .outcome_index = tablets_.size()});
    }
  }

  void StartRound() {
    std::map<ServerId, std::vector<TabletState*>> led_tablets;
    for (TabletState& tablet : tablets_) {
      if (tablet.NeedsRound()) led_tablets[tablet.target.servers.front()].push_back(&tablet);
    }
    for (auto& [leader_id, tablets] : led_tablets) {
      queue_.push_back({leader_id, std::move(tablets)});
    }
    ++round_count_;
    StartBatches();
  }

 private:
  struct TabletState {
    bool HasVerdict() const {
      return outcome.is_mismatch || agreeing_count == target.servers.size();
    }
    bool NeedsRound() const { return !HasVerdict() && !has_timed_out; }

    ChecksumTarget target;
    size_t outcome_index = 0;
    uint32_t agreeing_count = 0;
    bool has_timed_out = false;
    uint64_t row_count = 0;  // The leader's.
    uint64_t checksum = 0;
    ChecksumOutcome outcome;
  };

  struct LeaderWork {
    ServerId leader_id;
    std::vector<TabletState*> tablets;
  };

  struct ServerRequest {
    proto::ChecksumReplicasRequest message;
    std::string_view previous_schema;  // Valid while the leader's response is.
  };
  using Requests = std::map<ServerId, ServerRequest>;

  struct Batch {
    LeaderWork remaining_work;
    MonotonicTime deadline;
    Timestamp timestamp = 0;
    absl::flat_hash_map<TabletId, TabletState*> tablets;
    size_t pending_call_count = 0;
  };
  using BatchRef = std::shared_ptr<Batch>;

  void StartBatches() {
    for (; !queue_.empty() && running_batch_count_ < kMaxRunningBatchCount; queue_.pop_front()) {
      StartBatch(std::move(queue_.front()));
    }
    if (running_batch_count_ == 0) EndRound();
  }

  void StartBatch(LeaderWork work) {
    ++running_batch_count_;
    const auto batch = std::make_shared<Batch>(
        Batch{std::move(work), context_.scheduler().ComputeDeadline(batch_timeout_)});
    const ServerId leader_id = batch->remaining_work.leader_id;
    std::vector<TabletState*>& tablets = batch->remaining_work.tablets;
    Requests requests;
    for (; !tablets.empty() && batch->tablets.size() < kMaxBatchTabletCount; tablets.pop_back()) {
      TabletState& tablet = *tablets.back();
      tablet.agreeing_count = 0;
      batch->tablets[tablet.target.tablet_id] = &tablet;
      requests[leader_id].message.add_replicas()->set_tablet_id(tablet.target.tablet_id.value());
    }
    context_.rpc_client().Call<proto::GetTimestampResponse>(
        MakeCallOptions(*batch, leader_id), proto::METHOD_GET_TIMESTAMP,
        proto::GetTimestampRequest(), {},
        [self = shared_from_this(), batch, leader_id,
         requests = std::move(requests)](const auto& reply) mutable {
          if (!reply.ok()) {
            self->HandleFailure(*batch, leader_id, requests[leader_id].message, reply.status());
            return self->FinishBatch(*batch);
          }
          if (!reply->is_last) return;
          batch->timestamp =
              std::max(self->context_.observed_timestamp(), reply->message.server_timestamp());
          self->SendRequests(batch, std::move(requests), /*is_for_leader=*/true);
        });
  }

  void FinishBatch(Batch& batch) {
    if (context_.scheduler().GetTime() >= batch.deadline) {
      for (const auto& [tablet_id, tablet] : batch.tablets) tablet->has_timed_out = true;
    }
    if (!batch.remaining_work.tablets.empty()) queue_.push_back(std::move(batch.remaining_work));
    --running_batch_count_;
    StartBatches();
  }

  rpc::CallOptions MakeCallOptions(const Batch& batch, ServerId server_id) const {
    return {.address = survey_.GetAddress(server_id),
            .cluster_id = context_.cluster_id(),
            .server_id = server_id,
            .timeout = std::max<Duration>(batch.deadline - context_.scheduler().GetTime(), 1ms),
            .lane = rpc::Lane::kBackground};
  }

  // Later rounds repeat each schema, as servers of release 0.1 require.
  bool OmitsRepeatedSchemas() const { return round_count_ == 1; }

  void SendRequests(const BatchRef& batch, Requests requests, bool is_for_leader) {
    for (auto& [server_id, server_request] : requests) {
      const auto request =
          std::make_shared<proto::ChecksumReplicasRequest>(std::move(server_request.message));
      request->set_timestamp(batch->timestamp);
      request->set_omits_repeated_schemas(OmitsRepeatedSchemas());
      ++batch->pending_call_count;
      context_.rpc_client().Call<proto::ChecksumReplicasResponse>(
          MakeCallOptions(*batch, server_id), proto::METHOD_CHECKSUM_REPLICAS, *request, {},
          [self = shared_from_this(), batch, server_id = server_id, request,
           is_for_leader](const auto& reply) {
            if (reply.ok()) {
              self->HandleResponse(batch, server_id, reply->message, is_for_leader);
            } else {
              self->HandleFailure(*batch, server_id, *request, reply.status());
            }
            if ((!reply.ok() || reply->is_last) && --batch->pending_call_count == 0) {
              self->FinishBatch(*batch);
            }
          });
    }
  }

  void HandleFailure(Batch& batch, ServerId server_id,
                     const proto::ChecksumReplicasRequest& request, const absl::Status& status) {
    for (const auto& replica : request.replicas()) {
      TabletState& tablet = *batch.tablets.at(TabletId(replica.tablet_id()));
      RecordProblem(tablet, server_id, status.message());
      // A failed handshake with one server may be the fault of that server's certificate.
      if (absl::IsUnauthenticated(status) && !IsConnectionFailure(status)) {
        tablet.outcome.refusal = status;
      }
    }
  }

  void RecordProblem(TabletState& tablet, ServerId server_id, absl::string_view cause) {
    if (tablet.HasVerdict()) return;
    tablet.outcome.problem =
        absl::StrCat(survey_.GetAddress(server_id), " gave no checksum: ", cause);
  }

  void HandleResponse(const BatchRef& batch, ServerId server_id,
                      const proto::ChecksumReplicasResponse& response, bool is_from_leader) {
    Requests follower_requests;
    std::string_view schema;
    for (const ChecksumResult& result : response.results()) {
      if (!result.schema().empty()) schema = result.schema();
      const auto entry = batch->tablets.find(TabletId(result.tablet_id()));
      if (entry == batch->tablets.end()) continue;
      TabletState& tablet = *entry->second;
      if (result.has_error()) {
        HandleError(tablet, server_id, result.error(), is_from_leader);
      } else if (is_from_leader) {
        HandleLeaderChecksum(tablet, result, schema, follower_requests);
      } else {
        CompareChecksum(tablet, server_id, result, batch->timestamp);
      }
    }
    SendRequests(batch, std::move(follower_requests), /*is_for_leader=*/false);
  }

  void HandleError(TabletState& tablet, ServerId server_id, const proto::TabletError& error,
                   bool is_from_leader) {
    ServerIds& servers = tablet.target.servers;
    if (error.code() == proto::TabletError::TABLET_DROPPED) servers.resize(tablet.agreeing_count);
    if (error.code() == proto::TabletError::TABLET_SPLIT && !tablet.HasVerdict()) {
      // The children start on the parent's servers, and their outcomes become the parent's.
      for (const uint64_t id : {error.split().left_tablet_id(), error.split().right_tablet_id()}) {
        tablets_.push_back(
            {.target = {TabletId(id), servers}, .outcome_index = tablet.outcome_index});
      }
      servers.resize(tablet.agreeing_count);
      last_round_number_ = round_count_ + kMaxRoundCount;
    }
    RecordProblem(tablet, server_id,
                  absl::StrCat(proto::TabletError::Code_Name(error.code()), " ", error.message()));
    const auto leader = std::ranges::find(servers, ServerId(error.hint().leader_id()));
    if (is_from_leader && leader != servers.end()) std::iter_swap(servers.begin(), leader);
  }

  void HandleLeaderChecksum(TabletState& tablet, const ChecksumResult& result,
                            std::string_view schema, Requests& follower_requests) const {
    tablet.agreeing_count = 1;
    tablet.row_count = result.row_count();
    tablet.checksum = result.checksum();
    for (size_t index = 1; index < tablet.target.servers.size(); ++index) {
      ServerRequest& request = follower_requests[tablet.target.servers[index]];
      auto& replica = *request.message.add_replicas();
      replica.set_tablet_id(result.tablet_id());
      replica.set_fence_index(result.fence_index());
      if (std::exchange(request.previous_schema, schema) != schema || !OmitsRepeatedSchemas()) {
        replica.set_schema(std::string(schema));
      }
    }
  }

  void CompareChecksum(TabletState& tablet, ServerId server_id, const ChecksumResult& result,
                       Timestamp timestamp) {
    if (tablet.HasVerdict()) return;
    if (result.row_count() == tablet.row_count && result.checksum() == tablet.checksum) {
      ++tablet.agreeing_count;
      return;
    }
    tablet.outcome = {
        true, absl::StrCat("at timestamp ", timestamp, " the leader ",
                           survey_.GetAddress(tablet.target.servers.front()), " has ",
                           tablet.row_count, " rows with checksum ", absl::Hex(tablet.checksum),
                           ", but ", survey_.GetAddress(server_id), " has ", result.row_count(),
                           " rows with checksum ", absl::Hex(result.checksum()))};
  }

  void EndRound() {
    if (round_count_ == last_round_number_ ||
        std::ranges::none_of(tablets_, &TabletState::NeedsRound)) {
      return Finish();
    }
    context_.scheduler().ScheduleTimer(context_.scheduler().ComputeDeadline(kRoundDelay),
                                       [self = shared_from_this()] { self->StartRound(); });
  }

  void Finish() {
    std::vector<ChecksumOutcome> outcomes(target_count_);
    for (TabletState& tablet : tablets_) {
      ChecksumOutcome& outcome = outcomes[tablet.outcome_index];
      if (outcome.is_mismatch || (tablet.HasVerdict() && !tablet.outcome.is_mismatch)) continue;
      outcome = std::move(tablet.outcome);
      if (outcome.problem.empty()) outcome.problem = "a replica gave no checksum";
    }
    on_done_(std::move(outcomes));
  }

  CoreContext& context_;
  const ReplicaSurvey& survey_;
  const Duration batch_timeout_;
  absl::AnyInvocable<void(std::vector<ChecksumOutcome>)> on_done_;
  const size_t target_count_;
  std::deque<TabletState> tablets_;  // The targets, and then the children of those that split.
  std::deque<LeaderWork> queue_;
  size_t running_batch_count_ = 0;
  int round_count_ = 0;
  int last_round_number_ = kMaxRoundCount;
};

}  // namespace

void VerifyChecksums(CoreContext& context, const ReplicaSurvey& survey,
                     std::vector<ChecksumTarget> targets, Duration batch_timeout,
                     absl::AnyInvocable<void(std::vector<ChecksumOutcome>)> on_done) {
  std::make_shared<ChecksumVerifier>(context, survey, std::move(targets), batch_timeout,
                                     std::move(on_done))
      ->StartRound();
}

}  // namespace nyala::client
