#include "replication/copy/catch_up_sender.h"

#include <algorithm>
#include <utility>

#include "replication/log/log_record.h"
#include "replication/log/shared_log.h"
#include "replication/transport/peer_transport.h"
#include "runtime/file_errors.h"
#include "runtime/scheduler.h"

namespace nyala::replication {
namespace {

// A round is one burst on the link.
constexpr uint64_t kRoundsPerSecond = 80;
constexpr uint64_t kMinRoundBytes = 256 * kKiB;
constexpr uint64_t kMaxRoundBytes = 2 * kMiB;
constexpr Duration kReorderingInterval = 50ms;
// A learner that stalls holds writes back for no longer than this.
constexpr Duration kThrottleTimeout = 200ms;
// Shared among all tablets, slow reads of the log might gain on none of them.
constexpr Duration kMaxTurnDuration = 2s;
constexpr Duration kReadRetryDelay = 100ms;
constexpr LogIndex kSampledEntryCount = 64;

}  // namespace

CatchUpSender::CatchUpSender(ReplicaSet& replicas)
    : environment_(replicas.dependencies().environment),
      log_(replicas.dependencies().log),
      transport_(replicas.dependencies().transport),
      replicas_(replicas) {
  transport_.SetControlHandler<proto::CopyProgress>(
      Channel::kCopyProgress, std::bind_front(&CatchUpSender::OnCopyProgress, this));
}

void CatchUpSender::AddTablet(ServerId server_id, TabletId tablet_id) {
  PeerQueue& queue = queues_[server_id];
  if (tablet_id == queue.unfinished_tablet_id && environment_.GetTime() < queue.turn_end_time) {
    queue.tablet_ids.push_front(tablet_id);
  } else {
    queue.tablet_ids.push_back(tablet_id);
  }
  Resume(server_id);
}

void CatchUpSender::Resume(ServerId server_id) {
  const auto found = queues_.find(server_id);
  if (found == queues_.end() || found->second.is_busy) return;
  if (found->second.tablet_ids.empty()) {
    queues_.erase(found);
    absl::erase_if(throttles_, [now = environment_.GetTime()](const auto& entry) {
      return entry.second.IsExpired(now);
    });
  } else if (transport_.GetSendWindow(server_id) > 0) {
    found->second.is_busy = true;
    environment_.runtime.scheduler.Post(SchedulingGroup::kRepair,
                                        [this, server_id] { StartRound(server_id); });
  }
}

void CatchUpSender::Cancel(ServerId server_id) {
  const auto found = queues_.find(server_id);
  if (found != queues_.end()) found->second.tablet_ids.clear();
  Resume(server_id);
}

bool CatchUpSender::IsNeededForQuorum(ServerId server_id, TabletId tablet_id) const {
  const HostedReplica* replica = replicas_.FindReplica(tablet_id);
  if (replica == nullptr || !replica->group().is_leader()) return false;
  const raft::Configuration& configuration = replica->group().GetActiveConfiguration();
  const raft::Member* member = configuration.FindMember(server_id);
  return member != nullptr && member->can_vote() && !configuration.HasQuorum([&](size_t index) {
    return replica->group().IsCaughtUp(configuration.members[index].id.server_id);
  });
}

// Moves the tablets that cannot commit without the peer to the front. Returns whether there are
// any.
bool CatchUpSender::PrioritizeQuorums(ServerId server_id, PeerQueue& queue) {
  const auto is_needed = std::bind_front(&CatchUpSender::IsNeededForQuorum, this, server_id);
  if (const MonotonicTime now = environment_.GetTime(); now >= queue.next_reordering_time) {
    queue.next_reordering_time = now + kReorderingInterval;
    std::stable_partition(queue.tablet_ids.begin(), queue.tablet_ids.end(), is_needed);
  }
  return !queue.tablet_ids.empty() && is_needed(queue.tablet_ids.front());
}

void CatchUpSender::StartRound(ServerId server_id) {
  PeerQueue& queue = queues_.at(server_id);
  Scheduler& scheduler = environment_.runtime.scheduler;
  const bool is_paced = !PrioritizeQuorums(server_id, queue);
  if (is_paced && environment_.GetTime() < queue.next_round_time) {
    environment_.runtime.executor.ScheduleTimer(
        std::min(queue.next_round_time, queue.next_reordering_time),
        [this, server_id] { StartRound(server_id); });
    return;
  }
  const uint64_t paced_bytes =
      std::clamp(scheduler.GetBytesPerSecond(PacedResource::kPeerLinks) / kRoundsPerSecond,
                 kMinRoundBytes, kMaxRoundBytes);
  const uint64_t budget =
      std::min(transport_.GetSendWindow(server_id), is_paced ? paced_bytes : kMaxRoundBytes);
  std::deque<TabletId>& tablet_ids = queue.tablet_ids;
  std::vector<Batch> batches;
  std::vector<wal::RecordLocation> locations;
  uint64_t bytes = 0;
  for (; bytes < budget && !tablet_ids.empty(); tablet_ids.pop_front()) {
    const HostedReplica* replica = replicas_.FindReplica(tablet_ids.front());
    if (replica == nullptr || !replica->group().is_leader()) continue;
    const raft::Group& group = replica->group();
    Batch& batch = batches.emplace_back(Batch{tablet_ids.front(), group.term()});
    const std::optional<LogIndex> first_index = group.GetDeferredIndex(server_id);
    if (!first_index) continue;
    batch.first_index = *first_index;
    for (const raft::Entry& entry : group.log().GetEntriesFrom(*first_index)) {
      batch.entries.push_back(entry);
      if (entry.is_payload_released) locations.push_back({entry.stored_offset, entry.stored_size});
      bytes += entry.stored_size;
      if (bytes >= budget) break;
    }
  }
  if (locations.empty()) {
    queue.unfinished_tablet_id = {};
    FinishRound(server_id, std::move(batches), {});
    return;
  }
  PrepareForLogRead(queue, batches);

  // Entries that are still in memory only waited for the window, and writes may wait for them.
  if (is_paced) queue.next_round_time = scheduler.ReserveBytes(PacedResource::kPeerLinks, bytes);
  environment_.runtime.metrics.GetMetric("entries_read_from_log_total")
      .Add(static_cast<int64_t>(locations.size()));
  log_.file_log().ReadRecords(
      std::move(locations), [this, server_id, batches = std::move(batches)](
                                const absl::StatusOr<std::vector<SharedBuffer>>& records) mutable {
        if (records.ok()) {
          FinishRound(server_id, std::move(batches), *records);
        } else if (IsResourceShortage(records.status())) {
          RetryRound(server_id, std::move(batches));
        } else {
          AbandonRound(server_id, std::move(batches), records.status());
        }
      });
}

// What a tablet applies during the read would otherwise need another one, and so on.
void CatchUpSender::PrepareForLogRead(PeerQueue& queue, std::vector<Batch>& batches) {
  const TabletId previous_id = std::exchange(queue.unfinished_tablet_id, {});
  for (Batch& batch : batches) {
    if (batch.entries.empty()) continue;
    raft::Group& group = replicas_.FindReplica(batch.tablet_id)->GetGroupForInput();
    if (batch.first_index + batch.entries.size() > group.applied_index()) {
      batch.first_retained_index = group.applied_index() + 1;
      group.RetainPayloads(environment_.options.peer_window_bytes);
      continue;
    }
    queue.unfinished_tablet_id = batch.tablet_id;
    if (batch.tablet_id != previous_id) {
      queue.turn_end_time = environment_.GetTime() + kMaxTurnDuration;
    }
  }
}

// The groups defer their entries again when the round ends without them.
void CatchUpSender::RetryRound(ServerId server_id, std::vector<Batch> batches) {
  environment_.runtime.metrics.CountEvent("log_read_retries_total");
  for (Batch& batch : batches) batch.entries.clear();
  environment_.runtime.executor.ScheduleTimer(
      environment_.GetTime() + kReadRetryDelay,
      [this, server_id, batches = std::move(batches)]() mutable {
        FinishRound(server_id, std::move(batches), {});
      });
}

// The replicas' state is intact in memory, so checkpoints can replace the damaged records.
void CatchUpSender::AbandonRound(ServerId server_id, std::vector<Batch> batches,
                                 const absl::Status& cause) {
  environment_.runtime.metrics.CountEvent("damaged_log_reads_total");
  environment_.runtime.logger.LogError("Replacing the log by checkpoints: %s", cause.ToString());
  for (Batch& batch : batches) {
    batch.entries.clear();
    if (HostedReplica* replica = replicas_.FindReplica(batch.tablet_id)) {
      replica->GetGroupForInput().DropEntriesStoredBefore(log_.file_log().GetAppendedOffset());
    }
  }
  replicas_.checkpointer().ReleaseDamagedLog();
  FinishRound(server_id, std::move(batches), {});
}

void CatchUpSender::FinishRound(ServerId server_id, std::vector<Batch> batches,
                                const std::vector<SharedBuffer>& records) {
  auto record = records.begin();
  for (Batch& batch : batches) {
    for (raft::Entry& entry : batch.entries) {
      if (!entry.is_payload_released) continue;
      ByteReader reader(record->view().substr(sizeof(RecordType)));
      entry.payload = record->Slice(EntryRecord::Decode(reader).payload);
      ++record;
    }
    HostedReplica* replica = replicas_.FindReplica(batch.tablet_id);
    if (replica != nullptr && replica->group().is_leader() && replica->GetTerm() == batch.term) {
      replica->GetGroupForInput().ResumeSending(server_id, batch.first_index, batch.entries);
      if (!batch.entries.empty()) {
        ThrottleWrites(server_id, *replica, batch.first_index + batch.entries.size() - 1);
      }
    }
    if (replica != nullptr && batch.first_retained_index != 0) {
      replica->GetGroupForInput().ReleasePayloads(batch.first_retained_index);
    }
  }
  queues_.at(server_id).is_busy = false;
  Resume(server_id);
}

void CatchUpSender::ThrottleWrites(ServerId server_id, HostedReplica& replica,
                                   LogIndex sent_index) {
  const raft::Member* member = replica.group().GetActiveConfiguration().FindMember(server_id);
  if (member == nullptr || member->role != raft::Role::kLearner) return;
  const LogIndex last_index = replica.group().log().last_index();
  const MonotonicTime now = environment_.GetTime();
  if (sent_index >= last_index) {
    throttles_.erase(replica.GetTabletId());
    replica.ThrottleProposals(0, now);
  } else if (const auto max_index =
                 throttles_[replica.GetTabletId()].RecordRound(sent_index, last_index, now)) {
    environment_.runtime.metrics.CountEvent("catch_up_throttled_rounds_total");
    replica.ThrottleProposals(*max_index, now + kThrottleTimeout);
  }
}

void CatchUpSender::OnCopyProgress(ServerId /*sender_id*/, const proto::CopyProgress& progress) {
  HostedReplica* replica = replicas_.FindReplica(TabletId(progress.tablet_id()));
  if (replica == nullptr || !replica->group().HasCopyInProgress()) return;
  const raft::Log& log = replica->group().log();
  const LogIndex sampled_count = std::min<LogIndex>(log.size(), kSampledEntryCount);
  uint64_t sampled_bytes = 0;
  for (const raft::Entry& entry : log.GetEntriesFrom(log.last_index() + 1 - sampled_count)) {
    sampled_bytes += entry.stored_size;
  }
  if (sampled_bytes == 0) return;
  // The next copy would be at most half as large. Compactions may replace every extent meanwhile,
  // so the writes during a copy of the whole tablet must also fit in the log.
  const double log_bytes_per_copied_byte =
      std::min(0.5, static_cast<double>(environment_.options.max_log_bytes) /
                        static_cast<double>(replica->GetStateMachine().GetDataBytes() + 1));
  const double entry_count = log_bytes_per_copied_byte *
                             static_cast<double>(progress.byte_count() * sampled_count) /
                             static_cast<double>(sampled_bytes);
  const MonotonicTime now = environment_.GetTime();
  environment_.runtime.metrics.CountEvent("copy_throttled_chunks_total");
  replica->ThrottleProposals(
      throttles_[replica->GetTabletId()].RecordCopyProgress(entry_count, log.last_index(), now),
      now + kThrottleTimeout);
}

}  // namespace nyala::replication
