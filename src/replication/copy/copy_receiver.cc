#include "replication/copy/copy_receiver.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "replication/log/server_state.h"
#include "replication/proto_conversion.h"
#include "replication/replicas/checkpointer.h"
#include "replication/transport/peer_transport.h"

namespace nyala::replication {
namespace {

// Lets the orders of one repair round gather, so that their tablets share a stream and a sync.
constexpr Duration kBatchingDelay = 5ms;
// The second keeps the connection busy while the first begins or ends.
constexpr size_t kMaxDownloadsPerSource = 2;
constexpr Duration kMinRetryDelay = 20ms;
constexpr uint32_t kMaxRetryDelayFactor = 25;
// Each attempt makes the source flush. Jitter separates the tablets of a batch, of which some may
// fit.
constexpr Duration kDiskSpaceRetryDelay = 5s;
// An order that has not been repeated for this many probe intervals has been withdrawn.
constexpr int kOrderLifetimeProbeCount = 5;
// Repair's guaranteed share. Between saturated loops, a copy takes about a second however small it
// is.
constexpr size_t kMinRunningTabletCount = 128;
constexpr size_t kMinTabletsPerCopy = 32;
constexpr double kSaturatedLoopPercent = 57;
constexpr double kIdlePercentPerDoubling = 7;

// However small a tablet is, its copy costs the loops a flush, an installation, a catch-up and two
// configuration changes. So the number in progress follows the idle time of the loop.
size_t ComputeMaxRunningTabletCount(double busy_percent) {
  const double idle_percent = std::max(kSaturatedLoopPercent - busy_percent, 0.0);
  return static_cast<size_t>(kMinRunningTabletCount *
                             std::exp2(idle_percent / kIdlePercentPerDoubling));
}

}  // namespace

CopyReceiver::CopyReceiver(ReplicaSet& replicas, storage::ExtentStore& extent_store)
    : environment_(replicas.dependencies().environment),
      server_state_(replicas.dependencies().server_state),
      replicas_(replicas),
      extent_store_(extent_store),
      download_budget_(environment_),
      start_timer_(environment_.runtime.executor) {}

CopyReceiver::Request& CopyReceiver::GetRequest(TabletId tablet_id, LogIndex added_index) {
  const auto [position, is_new] = requests_.try_emplace(tablet_id);
  Request& request = position->second;
  if (is_new || request.added_index < added_index) {
    request = {.added_index = added_index, .is_running = request.is_running};
    ScheduleStart(environment_.GetTime() + kBatchingDelay);
  }
  return request;
}

void CopyReceiver::OnCopyRequest(const raft::ReplicaId& leader, const MessageHeader& header,
                                 const raft::CopyRequest& order) {
  Request& request = GetRequest(header.tablet_id, header.recipient_added_index);
  if (request.added_index == header.recipient_added_index &&
      (!request.order || request.order->leader.term <= header.term)) {
    request.order = Order{{leader, header.term}, order, environment_.GetTime()};
    // The order may come from a new leader.
    if (request.is_running) NotifyLeader(header.tablet_id, request, raft::CopyStartNotice{});
  }
}

void CopyReceiver::RequestRestoration(const HostedReplica& replica) {
  GetRequest(replica.GetTabletId(), replica.group().self().added_index);
}

bool CopyReceiver::IsWaitingForRetry(TabletId tablet_id) const {
  const auto entry = requests_.find(tablet_id);
  return entry != requests_.end() && entry->second.first_failure_time &&
         !entry->second.is_running && IsNeeded(tablet_id, entry->second);
}

HostedReplica* CopyReceiver::FindReplica(TabletId tablet_id, const Request& request) const {
  HostedReplica* replica = replicas_.FindReplica(tablet_id);
  return replica != nullptr && replica->group().self().added_index == request.added_index ? replica
                                                                                          : nullptr;
}

bool CopyReceiver::IsNeeded(TabletId tablet_id, const Request& request) const {
  const HostedReplica* replica = FindReplica(tablet_id, request);
  if (replica != nullptr && replica->is_corrupt()) return true;
  if (!request.order) return false;
  const raft::CopyRequest& order = request.order->details;
  if (replica != nullptr) return replica->group().commit_index() < order.minimum_index;
  return order.boot_id == server_state_.boot_id() && replicas_.FindReplica(tablet_id) == nullptr &&
         !replicas_.IsDeleted(tablet_id, request.added_index);
}

// The source whose turn it is comes first.
std::vector<ServerId> CopyReceiver::ListSources(TabletId tablet_id, const Request& request) const {
  if (environment_.GetTime() < request.resumption.deadline) return {request.resumption.source_id};
  std::vector<ServerId> source_ids;
  if (request.order) {
    source_ids = {request.order->details.preferred_source_id, request.order->leader.id.server_id};
  }
  if (const HostedReplica* replica = FindReplica(tablet_id, request)) {
    for (const raft::Member& member : replica->group().GetActiveConfiguration().members) {
      if (member.id != replica->group().self()) source_ids.push_back(member.id.server_id);
    }
    if (const auto previous = previous_source_ids_.find(tablet_id);
        previous != previous_source_ids_.end()) {
      std::rotate(source_ids.begin(), std::ranges::find(source_ids, previous->second),
                  source_ids.end());
    }
  }
  std::erase_if(source_ids,
                [&](ServerId server_id) { return server_state_.GetAddress(server_id).empty(); });
  if (!source_ids.empty()) {
    std::rotate(source_ids.begin(),
                source_ids.begin() + request.attempt_count % std::ssize(source_ids),
                source_ids.end());
  }
  return source_ids;
}

void CopyReceiver::ScheduleStart(MonotonicTime time) {
  if (start_timer_.is_pending() && start_timer_.deadline() <= time) return;
  start_timer_.Start(time, [this] { StartDownloads(); });
}

// A tablet that waits for a busy source is also listed last for its leader. So a leader that has
// run out of other copies takes over from a slow follower.
std::map<ServerId, std::deque<TabletId>> CopyReceiver::ListDueTabletsBySource() {
  const MonotonicTime now = environment_.GetTime();
  const Duration order_lifetime =
      kOrderLifetimeProbeCount * environment_.options.group.probe_interval;
  std::map<ServerId, std::deque<TabletId>> tablets_by_source;
  std::vector<std::pair<ServerId, TabletId>> alternatives;
  for (auto position = requests_.begin(); position != requests_.end();) {
    auto& [tablet_id, request] = *position;
    if (!request.is_running) {
      if (request.order && now - request.order->arrival_time > order_lifetime) {
        request.order.reset();
      }
      if (!IsNeeded(tablet_id, request)) {
        position = requests_.erase(position);
        continue;
      }
      if (request.retry_time > now) {
        ScheduleStart(request.retry_time);
      } else if (const std::vector<ServerId> source_ids = ListSources(tablet_id, request);
                 !source_ids.empty() && !environment_.space->is_full()) {
        tablets_by_source[source_ids[0]].push_back(tablet_id);
        if (FindReplica(tablet_id, request) == nullptr && !request.first_failure_time &&
            source_ids.size() > 1 && source_ids[1] != source_ids[0] &&
            active_source_ids_.contains(source_ids[0])) {
          alternatives.emplace_back(source_ids[1], tablet_id);
        }
      } else {
        request.resumption = {};
        RetryLater(tablet_id, request, true);
      }
    }
    ++position;
  }
  for (const auto& [source_id, tablet_id] : alternatives) {
    tablets_by_source[source_id].push_back(tablet_id);
  }
  return tablets_by_source;
}

void CopyReceiver::StartDownloads() {
  const HostOptions& options = environment_.options;
  const uint32_t max_download_count = (options.max_concurrent_copies + 1) / 2;
  const size_t max_running_count =
      ComputeMaxRunningTabletCount(environment_.runtime.executor.GetBusyPercent());
  const auto can_start = [&] {
    return active_source_ids_.size() < max_download_count &&
           running_tablet_count_ <= max_running_count;
  };
  if (!can_start()) return;
  std::map<ServerId, std::deque<TabletId>> tablets_by_source = ListDueTabletsBySource();
  const size_t max_tablet_count =
      std::min<size_t>(std::max(max_running_count / max_download_count, kMinTabletsPerCopy),
                       options.max_tablets_per_copy);
  while (can_start() && !tablets_by_source.empty()) {
    // Ties are broken at random, so that the receivers of one repair do not all choose one source.
    const uint64_t salt = environment_.runtime.random.GenerateUint64();
    const auto source = std::ranges::min_element(tablets_by_source, {}, [&](const auto& entry) {
      return std::pair(active_source_ids_.count(entry.first), entry.first.value() * salt);
    });
    if (active_source_ids_.count(source->first) >= kMaxDownloadsPerSource) return;
    std::deque<TabletId>& waiting = source->second;
    std::vector<TabletId> tablet_ids;
    for (; !waiting.empty() && tablet_ids.size() < max_tablet_count; waiting.pop_front()) {
      if (!requests_.at(waiting.front()).is_running) tablet_ids.push_back(waiting.front());
    }
    if (!tablet_ids.empty()) StartDownload(source->first, std::move(tablet_ids));
    if (waiting.empty()) tablets_by_source.erase(source);
  }
}

void CopyReceiver::StartDownload(ServerId source_id, std::vector<TabletId> tablet_ids) {
  proto::BeginCopyRequest begin_request;
  HeldExtents held_extents;
  for (const TabletId tablet_id : tablet_ids) {
    Request& request = requests_.at(tablet_id);
    request.is_running = true;
    NotifyLeader(tablet_id, request, raft::CopyStartNotice{});
    proto::BeginCopyRequest::Tablet& tablet = *begin_request.add_tablets();
    LogIndex minimum_index = request.order ? request.order->details.minimum_index : 0;
    if (HostedReplica* replica = FindReplica(tablet_id, request)) {
      replica->SetApplyPaused(replica->is_corrupt() && !replica->group().is_leader());
      minimum_index = std::max(minimum_index, replica->group().applied_index());
    }
    for (auto& [key, extent] : ListHeldExtents(tablet_id, request)) {
      tablet.add_held_extent_checksums(key.second);
      held_extents[key] = std::move(extent);
    }
    tablet.set_tablet_id(tablet_id.value());
    tablet.set_minimum_index(minimum_index);
    if (request.first_failure_time) tablet.set_learner_added_index(request.added_index);
  }
  active_source_ids_.insert(source_id);
  running_tablet_count_ += tablet_ids.size();
  environment_.runtime.metrics.CountEvent("copies_started_total");
  const auto copied_ids = std::make_shared<std::vector<TabletId>>(std::move(tablet_ids));
  const auto on_postponed = [this, copied_ids](const std::vector<TabletId>& postponed_ids) {
    for (const TabletId tablet_id : postponed_ids) {
      if (std::erase(*copied_ids, tablet_id) == 0) continue;
      Request& request = requests_.at(tablet_id);
      request.is_running = false;
      // No other download follows if the replica becomes readable again.
      if (HostedReplica* replica = FindReplica(tablet_id, request)) replica->SetApplyPaused(false);
      --running_tablet_count_;
      ScheduleStart(environment_.GetTime());
    }
  };
  const uint64_t number = started_download_count_++;
  running_downloads_.insert(number);
  const auto on_done = [this, source_id, copied_ids, number](absl::StatusOr<DownloadedCopy> copy) {
    running_downloads_.erase(number);
    OnDownloaded(source_id, *copied_ids, std::move(copy));
  };
  DownloadCopy(replicas_.dependencies(), extent_store_, download_budget_, source_id, begin_request,
               std::move(held_extents),
               {on_postponed, std::bind_front(&CopyReceiver::ReportProgress, this),
                std::bind_front(&CopyReceiver::ReportLackOfSpace, this),
                std::bind_front(&CopyReceiver::KeepExtents, this, source_id), on_done});
}

// Those of the local replica make each copy of a tablet that outruns the log shorter than the last.
HeldExtents CopyReceiver::ListHeldExtents(TabletId tablet_id, Request& request) {
  HeldExtents held_extents;
  const auto add_extents = [&](const std::vector<storage::ExtentRef>& extents) {
    for (const storage::ExtentRef& extent : extents) {
      // The checksum of a derived extent does not identify it.
      if (extent->location().IsDerived()) continue;
      held_extents[{tablet_id.value(), extent->location().checksum}] = extent;
    }
  };
  if (HostedReplica* replica = FindReplica(tablet_id, request)) {
    if (!replica->is_corrupt()) {
      add_extents(replica->recovery().extents);
      request.reuses_extents |= !held_extents.empty();
    } else if (std::exchange(request.reuses_extents, false)) {
      request.resumption = {};
    }
  }
  add_extents(request.resumption.extents);
  return held_extents;
}

// Until then, a compaction or a drop may free the space, or the masters may choose another server.
void CopyReceiver::ReportLackOfSpace(TabletId tablet_id, uint64_t copy_bytes) {
  const auto entry = requests_.find(tablet_id);
  if (entry == requests_.end() || !entry->second.first_failure_time) return;
  const Duration duration = environment_.GetTime() - *entry->second.first_failure_time;
  if (duration > environment_.options.group.learner_timeout) space_handler_(tablet_id, copy_bytes);
}

// Another source would have to send everything again. So the request waits for this one as long as
// that would take, but not until the leader gives up the learner.
void CopyReceiver::KeepExtents(ServerId source_id, InterruptedDownload download) {
  for (auto& [tablet_id, tablet_extents] : download.extents) {
    const auto entry = requests_.find(tablet_id);
    if (entry == requests_.end()) continue;
    Request& request = entry->second;
    Resumption& resumption = request.resumption;
    const bool has_progressed = std::ranges::any_of(tablet_extents, [&](const auto& extent) {
      return std::ranges::find(resumption.extents, extent) == resumption.extents.end();
    });
    resumption.extents = std::move(tablet_extents);
    if (!has_progressed) continue;
    if (std::exchange(resumption.source_id, source_id) != source_id) {
      resumption.download_duration = {};
    }
    resumption.download_duration += download.last_chunk_time - download.start_time;
    resumption.deadline =
        download.last_chunk_time +
        std::min(resumption.download_duration, environment_.options.group.learner_timeout / 2);
    request.first_failure_time.reset();
  }
}

// If an earlier copy ended too late for the log, the leader keeps the writes slower than this one.
void CopyReceiver::ReportProgress(TabletId tablet_id, uint32_t byte_count) {
  const auto entry = requests_.find(tablet_id);
  if (entry == requests_.end() || !entry->second.reuses_extents ||
      !previous_source_ids_.contains(tablet_id)) {
    return;
  }
  const std::optional<Leader> leader = FindLeader(tablet_id, entry->second);
  if (!leader) return;
  proto::CopyProgress progress;
  progress.set_tablet_id(tablet_id.value());
  progress.set_byte_count(byte_count);
  replicas_.dependencies().transport.SendControlMessage(leader->id.server_id,
                                                        Channel::kCopyProgress, progress);
}

void CopyReceiver::OnDownloaded(ServerId source_id, const std::vector<TabletId>& tablet_ids,
                                absl::StatusOr<DownloadedCopy> copy) {
  active_source_ids_.erase(active_source_ids_.find(source_id));
  running_tablet_count_ -= tablet_ids.size();
  if (previous_source_ids_.size() > 2 * replicas_.replicas().size()) {
    absl::erase_if(previous_source_ids_, [&](const auto& entry) {
      return replicas_.FindReplica(entry.first) == nullptr;
    });
  }
  ScheduleStart(environment_.GetTime());
  absl::Status status = copy.status();
  if (status.ok() && !copy->checkpoints.empty()) {
    status = environment_.delegate->MergeSharedState(copy->shared_state);
    server_state_.AppendSharedState();
    for (const CommonStateRef& state : copy->common_states) {
      server_state_.common_states().StoreState(state);
    }
  }
  if (!status.ok() && !absl::IsAborted(status)) {
    environment_.runtime.metrics.CountEvent("copy_failures_total");
    environment_.runtime.logger.LogDebug("A copy of %d tablets failed: %s", tablet_ids.size(),
                                         status.ToString());
  }

  for (const TabletId tablet_id : tablet_ids) {
    Request& request = requests_.at(tablet_id);
    request.is_running = false;
    if (HostedReplica* replica = FindReplica(tablet_id, request)) replica->SetApplyPaused(false);
    if (!status.ok()) {
      if (!IsResumable(status)) request.resumption = {};
      RetryLater(tablet_id, request, !absl::IsAborted(status),
                 absl::IsResourceExhausted(status)
                     ? environment_.runtime.random.AddJitter(kDiskSpaceRetryDelay)
                     : Duration());
      continue;
    }
    if (!IsNeeded(tablet_id, request)) continue;
    const auto checkpoint =
        std::ranges::find(copy->checkpoints, tablet_id.value(),
                          [](const StoredCheckpoint& stored) { return stored.record.tablet_id(); });
    if (checkpoint != copy->checkpoints.end() &&
        Install(tablet_id, Request(request), std::move(*checkpoint)).ok()) {
      requests_.erase(tablet_id);
      previous_source_ids_[tablet_id] = source_id;
      if (copy->damaged_tablet_ids.contains(tablet_id)) {
        replicas_.FindReplica(tablet_id)->ReportCorruption(
            absl::DataLossError("the replica is a copy of a corrupt one"));
      }
    } else {
      RetryLater(tablet_id, requests_.at(tablet_id), true);
    }
  }
}

// Waiting for a slot is not a failure, however long it takes.
void CopyReceiver::RetryLater(TabletId tablet_id, Request& request, bool has_failed,
                              Duration extra_delay) {
  const MonotonicTime now = environment_.GetTime();
  ++request.attempt_count;
  request.retry_time =
      now + extra_delay + kMinRetryDelay * std::min(request.attempt_count, kMaxRetryDelayFactor);
  ScheduleStart(request.retry_time);
  if (!has_failed) return;
  request.first_failure_time = request.first_failure_time.value_or(now);
  if (now - *request.first_failure_time > environment_.options.group.learner_timeout) {
    NotifyLeader(tablet_id, request, raft::CopyFailureNotice{});
  }
}

std::optional<CopyReceiver::Leader> CopyReceiver::FindLeader(TabletId tablet_id,
                                                             const Request& request) const {
  if (request.order) return request.order->leader;
  // A corrupt replica is restored without an order.
  const HostedReplica* replica = FindReplica(tablet_id, request);
  if (replica == nullptr || replica->group().is_leader()) return std::nullopt;
  const raft::Member* member = replica->group().FindLeader();
  if (member == nullptr) return std::nullopt;
  return Leader{member->id, replica->group().term()};
}

void CopyReceiver::NotifyLeader(TabletId tablet_id, const Request& request,
                                const raft::Message& message) {
  if (const std::optional<Leader> leader = FindLeader(tablet_id, request)) {
    replicas_.SendMessage(leader->id.server_id,
                          {tablet_id, request.added_index, leader->id.added_index, leader->term},
                          message);
  }
}

absl::Status CopyReceiver::Install(TabletId tablet_id, const Request& request,
                                   StoredCheckpoint checkpoint) {
  NYALA_ASSIGN_OR_RETURN(raft::SnapshotPosition position, GetSnapshotPosition(checkpoint.record));
  HostedReplica* replica = FindReplica(tablet_id, request);
  const bool is_stale =
      replica != nullptr
          ? position.index < replica->group().applied_index()
          : !position.configuration.Contains({server_state_.server_id(), request.added_index});
  if (is_stale) return absl::FailedPreconditionError("the copy is outdated");
  if (replica != nullptr && replica->is_corrupt() && request.reuses_extents) {
    return absl::FailedPreconditionError("the copy reuses extents of a corrupt replica");
  }

  environment_.hybrid_clock.ObserveTimestamp(checkpoint.record.clock());
  const Term term =
      std::max(Term(checkpoint.record.term()), request.order ? request.order->leader.term : Term());
  Snapshot snapshot{std::move(*checkpoint.record.mutable_state()), std::move(checkpoint.extents),
                    server_state_.common_states().FindState(checkpoint.record.common_state_id())};
  if (replica == nullptr) {
    NYALA_ASSIGN_OR_RETURN(
        replica, replicas_.AddReplica(
                     std::make_unique<HostedReplica>(replicas_, tablet_id, request.added_index,
                                                     raft::HardState{term}, std::move(position)),
                     snapshot));
  } else {
    environment_.runtime.metrics.CountEvent("copies_installed_in_place_total");
    NYALA_RETURN_IF_ERROR(replicas_.ReplaceState(*replica, std::move(position), term, snapshot));
  }
  replicas_.checkpointer().StoreInitialCheckpoint(*replica, std::move(snapshot));
  environment_.runtime.metrics.CountEvent("copies_installed_total");

  raft::Group& group = replica->GetGroupForInput();
  if (const std::optional<Leader> leader = FindLeader(tablet_id, request)) {
    group.AcknowledgeCopy(leader->id);
  }
  return absl::OkStatus();
}

}  // namespace nyala::replication
