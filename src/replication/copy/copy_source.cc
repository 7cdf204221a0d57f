#include "replication/copy/copy_source.h"

#include <algorithm>

#include "absl/container/btree_set.h"
#include "base/check.h"
#include "replication/log/server_state.h"
#include "storage/zero_filling_extent.h"

namespace nyala::replication {
namespace {

// A receiver that has died releases its slot and its pinned extents after this long.
constexpr Duration kIdleCopyTimeout = 10s;
constexpr uint64_t kMaxFetchBytes = 16 * kMiB;
// Both the sources' and the receivers' links are bottlenecks. A shorter queue leaves them idle
// often.
constexpr Duration kMaxTargetDelay = 3ms;

// Null unless `replica` leads, and its learner replaces no voter. A voter may have the bytes that a
// damaged copy lacks.
const raft::Member* FindAddedLearner(const HostedReplica& replica) {
  const raft::Configuration& configuration = replica.group().GetActiveConfiguration();
  return replica.group().is_leader() && !configuration.replaced_server_id
             ? configuration.FindLearner()
             : nullptr;
}

bool CanServeCopy(const HostedReplica& replica, const proto::BeginCopyRequest::Tablet& request) {
  if (replica.group().applied_index() < request.minimum_index()) return false;
  if (!replica.has_failed_read()) return !replica.is_corrupt();
  const raft::Member* learner = FindAddedLearner(replica);
  return request.is_for_join() ||
         (learner != nullptr && learner->id.added_index == request.learner_added_index());
}

uint64_t EstimateCopyBytes(HostedReplica& replica) {
  uint64_t extent_bytes = 0;
  for (const storage::ExtentRef& extent : replica.recovery().extents) {
    extent_bytes += extent->location().size;
  }
  // The checkpoint adds what has not been flushed.
  return std::max(extent_bytes, replica.GetStateMachine().GetDataBytes());
}

struct ServedTablet {
  const proto::BeginCopyRequest::Tablet* request;
  HostedReplica* replica;
  uint64_t byte_count;
};

// In the order of `request`, except that a tablet above `max_bytes_per_copy` comes first if it is
// larger than all others together. One download transfers it, which would otherwise run alone at
// the end of a repair. See journal/decisions/repair-tail.md.
std::vector<ServedTablet> ListServedTablets(ReplicaSet& replicas,
                                            const proto::BeginCopyRequest& request,
                                            uint64_t max_bytes_per_copy) {
  std::vector<ServedTablet> tablets;
  uint64_t total_bytes = 0;
  for (const proto::BeginCopyRequest::Tablet& tablet : request.tablets()) {
    HostedReplica* replica = replicas.FindReplica(TabletId(tablet.tablet_id()));
    if (replica == nullptr || !CanServeCopy(*replica, tablet)) continue;
    tablets.push_back({&tablet, replica, EstimateCopyBytes(*replica)});
    total_bytes += tablets.back().byte_count;
  }
  const auto dominant_tablet = std::ranges::find_if(tablets, [&](const ServedTablet& tablet) {
    return tablet.byte_count > std::max(max_bytes_per_copy, total_bytes / 2);
  });
  if (dominant_tablet != tablets.end()) {
    std::rotate(tablets.begin(), dominant_tablet, dominant_tablet + 1);
  }
  return tablets;
}

// The state of a checkpoint, as a part of the stream.
class StateExtent final : public storage::Extent {
 public:
  explicit StateExtent(std::string state)
      : state_(std::move(state)), location_{.size = state_.size()} {}

  const storage::ExtentLocation& location() const override { return location_; }

  absl::Status Read(uint64_t offset, std::span<char> target, CacheMode /*mode*/) const override {
    state_.copy(target.data(), target.size(), offset);
    return absl::OkStatus();
  }

 private:
  const std::string state_;
  const storage::ExtentLocation location_;
};

// Reads [offset, offset + size) of the concatenation of `extents`. Sets `failed_tablet_id` if a
// read fails.
absl::StatusOr<SharedBuffer> ReadExtents(const std::vector<CopiedExtent>& extents, uint64_t offset,
                                         uint64_t size, TabletId& failed_tablet_id) {
  std::string bytes(size, '\0');
  std::span<char> unread(bytes);
  for (const CopiedExtent& copied : extents) {
    const storage::ExtentRef& extent = copied.extent;
    const uint64_t skipped = std::min(offset, extent->location().size);
    const uint64_t count = std::min(unread.size(), extent->location().size - skipped);
    offset -= skipped;
    if (count == 0) continue;
    absl::Status status =
        extent->Read(skipped, unread.first(count), storage::GetSinglePassCacheMode(*extent));
    if (!status.ok()) {
      failed_tablet_id = copied.tablet_id;
      return status;
    }
    unread = unread.subspan(count);
  }
  if (!unread.empty()) return absl::OutOfRangeError("the range ends after the copy's last extent");
  return SharedBuffer(std::move(bytes));
}

}  // namespace

CopySource::CopySource(ReplicaSet& replicas)
    : environment_(replicas.dependencies().environment),
      server_state_(replicas.dependencies().server_state),
      liveness_(replicas.dependencies().liveness),
      replicas_(replicas),
      rate_limiter_(environment_.options.copy_bytes_per_second) {
  rpc::RpcServer& server = environment_.rpc_server;
  server.RegisterMethod<proto::BeginCopyRequest>(proto::METHOD_BEGIN_COPY,
                                                 std::bind_front(&CopySource::BeginCopy, this));
  server.RegisterMethod<proto::FetchCopyRequest>(proto::METHOD_FETCH_COPY,
                                                 std::bind_front(&CopySource::FetchCopy, this));
  server.RegisterMethod<proto::EndCopyRequest>(proto::METHOD_END_COPY,
                                               std::bind_front(&CopySource::EndCopy, this));
}

void CopySource::BeginCopy(const proto::BeginCopyRequest& request, rpc::ServerCallPtr call) {
  if (!liveness_.is_serving()) {
    call->RespondWithError(absl::UnavailableError("the server is not serving"));
    return;
  }
  if (copies_.size() >= environment_.options.max_concurrent_copies) {
    call->RespondWithError(absl::ResourceExhaustedError("all copy slots are in use"));
    return;
  }
  const uint64_t copy_id = environment_.runtime.random.GenerateUint64();
  Copy& copy = copies_.try_emplace(copy_id, environment_.runtime.executor).first->second;
  copy.response.set_copy_id(copy_id);
  ExtendExpiry(copy_id, call->deadline());
  copy.begin_call = std::move(call);
  copy.may_stream_states = request.accepts_streamed_states();

  const uint64_t max_bytes = environment_.options.max_bytes_per_copy;
  uint64_t stored_bytes = 0;
  for (const auto& [tablet_request, replica, byte_count] :
       ListServedTablets(replicas_, request, max_bytes)) {
    const proto::BeginCopyRequest::Tablet& tablet = *tablet_request;
    if (stored_bytes >= max_bytes) {
      copy.response.add_postponed_tablet_ids(tablet.tablet_id());
      continue;
    }
    if (replica->is_corrupt() || tablet.is_for_join()) {
      copy.response.add_damaged_tablet_ids(tablet.tablet_id());
      if (!tablet.fails_on_read_error()) copy.zero_filled_tablet_ids.emplace(tablet.tablet_id());
    }
    stored_bytes += byte_count;
    for (const uint64_t checksum : tablet.held_extent_checksums()) {
      copy.held_extents.emplace(tablet.tablet_id(), checksum);
    }
    ++copy.awaited_checkpoint_count;
    replicas_.checkpointer().RequestCheckpoint(
        replica->GetTabletId(), std::bind_front(&CopySource::OnCheckpoint, this, copy_id));
  }
  if (copy.awaited_checkpoint_count == 0) RespondToBegin(copy);
}

void CopySource::OnCheckpoint(uint64_t copy_id, const StoredCheckpoint* checkpoint) {
  const auto found = copies_.find(copy_id);
  if (found == copies_.end()) return;
  Copy& copy = found->second;
  if (checkpoint != nullptr) {
    proto::Checkpoint& record = *copy.response.add_checkpoints() = checkpoint->record;
    const TabletId tablet_id(record.tablet_id());
    if (copy.may_stream_states) StreamStateIfLarge(copy, record);
    const bool is_zero_filled = copy.zero_filled_tablet_ids.contains(tablet_id);
    for (const storage::ExtentRef& extent : checkpoint->extents) {
      if (!copy.held_extents.contains({record.tablet_id(), extent->location().checksum})) {
        copy.extents.push_back(
            {is_zero_filled ? storage::MakeZeroFillingExtent(extent, environment_.runtime.clock)
                            : extent,
             tablet_id});
      }
    }
  }
  if (--copy.awaited_checkpoint_count == 0) RespondToBegin(copy);
}

// A large response shows no progress, and on a slow link outlasts the copy's expiry.
void CopySource::StreamStateIfLarge(Copy& copy, proto::Checkpoint& record) const {
  const uint64_t byte_count = record.state().size();
  const bool is_streamed =
      copy.inline_state_bytes + byte_count > environment_.options.max_bytes_per_copy / 4;
  copy.response.add_streamed_state_sizes(is_streamed ? byte_count : 0);
  if (!is_streamed) {
    copy.inline_state_bytes += byte_count;
    return;
  }
  copy.extents.push_back({std::make_shared<StateExtent>(std::exchange(*record.mutable_state(), {})),
                          TabletId(record.tablet_id())});
}

void CopySource::RespondToBegin(Copy& copy) {
  proto::BeginCopyResponse response = std::exchange(copy.response, {});
  response.set_shared_state(environment_.delegate->EncodeSharedState());
  absl::btree_set<ServerId> member_ids;
  absl::btree_set<uint64_t> state_ids;
  for (const proto::Checkpoint& checkpoint : response.checkpoints()) {
    const CommonStateRef state =
        server_state_.common_states().FindState(checkpoint.common_state_id());
    if (state && state_ids.insert(state->id).second) response.add_common_states(state->bytes);
    for (const proto::Member& member : checkpoint.configuration().members()) {
      member_ids.insert(ServerId(member.server_id()));
    }
  }
  for (const ServerId server_id : member_ids) {
    *response.add_addresses() = server_state_.EncodeAddress(server_id);
  }
  std::exchange(copy.begin_call, nullptr)->Respond(response);
  ExtendExpiry(response.copy_id(), environment_.GetTime());
}

void CopySource::FetchCopy(const proto::FetchCopyRequest& request, rpc::ServerCallPtr call) {
  const auto found = copies_.find(request.copy_id());
  if (found == copies_.end() || request.size() > kMaxFetchBytes) {
    call->RespondWithError(absl::NotFoundError("the copy has expired, or the range is too large"));
    return;
  }
  call->SetMaxTargetDelay(kMaxTargetDelay);
  const MonotonicTime start_time = rate_limiter_.Reserve(request.size(), environment_.GetTime());
  ExtendExpiry(request.copy_id(), start_time);
  environment_.runtime.executor.ScheduleTimer(start_time, [this, request,
                                                           extents = found->second.extents,
                                                           call = std::move(call)]() mutable {
    const auto failed_tablet_id = std::make_shared<TabletId>();
    auto read_chunk = [request, failed_tablet_id, extents = std::move(extents),

                       &call = *call]() -> absl::StatusOr<rpc::EncodedResponse> {
      NYALA_ASSIGN_OR_RETURN(SharedBuffer bytes, ReadExtents(extents, request.offset(),
                                                             request.size(), *failed_tablet_id));
      return call.PrepareResponse(proto::FetchCopyResponse(), {std::move(bytes)});
    };
    workers_.RunChunk(std::move(read_chunk), [this, failed_tablet_id, call = std::move(call)](
                                                 absl::StatusOr<rpc::EncodedResponse> response) {
      if (absl::IsDataLoss(response.status())) {
        ReportReadError(*failed_tablet_id, response.status());
      }
      if (!response.ok()) return call->RespondWithError(response.status());
      call->SendResponse(*std::move(response), /*is_last=*/true);
    });
  });
}

// The learner may have no other source, and gets a damaged copy only from a corrupt replica.
void CopySource::ReportReadError(TabletId tablet_id, const absl::Status& cause) {
  HostedReplica* replica = replicas_.FindReplica(tablet_id);
  if (replica == nullptr) return;
  if (FindAddedLearner(*replica) != nullptr) replica->ReportCorruption(cause);
}

void CopySource::EndCopy(const proto::EndCopyRequest& request, rpc::ServerCallPtr call) {
  if (const auto ended = copies_.extract(request.copy_id())) {
    const std::vector<CopiedExtent>& copied = ended.mapped().extents;
    for (const uint64_t tablet_id : request.corrupt_tablet_ids()) {
      // A replica that was restored during the copy has none of its extents, and is intact.
      HostedReplica* replica = replicas_.FindReplica(TabletId(tablet_id));
      if (replica != nullptr && std::ranges::find_first_of(copied, replica->recovery().extents, {},
                                                           &CopiedExtent::extent) != copied.end()) {
        replica->ReportCorruption(absl::DataLossError("a copied extent failed its checksum"));
      }
    }
  }
  call->Respond(proto::EndCopyResponse());
}

void CopySource::ExtendExpiry(uint64_t copy_id, MonotonicTime active_until) {
  copies_.at(copy_id).expiry_timer.Start(active_until + kIdleCopyTimeout,
                                         [this, copy_id] { copies_.erase(copy_id); });
}

}  // namespace nyala::replication
