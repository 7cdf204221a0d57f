// Replica copies: a leader orders and tracks them, and a member installs one.
#include <algorithm>
#include <utility>

#include "base/check.h"
#include "raft/group.h"

namespace nyala::raft {

// The copy includes what the member has acknowledged, such as the seal of a tablet that it has
// deleted since.
void Group::OrderCopy(const Progress& progress, BootId boot_id) {
  CopyRequest order{
      .boot_id = boot_id,
      .minimum_index = std::max({log_.base_index(), progress.id.added_index, progress.match_index}),
      .preferred_source_id = self_.server_id};
  for (const Progress& source : leader_->progress) {
    if (source.id != self_ && source.id != progress.id && !source.avoids_leadership &&
        IsCaughtUp(source.id.server_id) && !environment_.IsDiskFull(source.id.server_id)) {
      order.preferred_source_id = source.id.server_id;
    }
  }
  environment_.Send(progress.id, order);
}

// A deposed leader must not recreate a replica that was removed and has forgotten its votes. So the
// order names the boot, and waits for a round that starts after that boot is known. A removal
// during that boot leaves a tombstone.
void Group::Handle(const ReplicaId& sender, const MissingReplicaNotice& notice) {
  if (!is_leader()) {
    if (sender.server_id == leader_id_) OnLeaderLost();
    return;
  }
  Progress* progress = FindProgress(sender);
  if (progress == nullptr || sender == self_) return;
  progress->state = Progress::State::kProbeSent;
  progress->copy.OnEntriesMissing();
  progress->copy_boot_id = notice.boot_id;
  progress->copy_round = RequestConfirmation(0);
}

// A copy includes the entry that added its member; see OrderCopy().
std::optional<LogIndex> Group::FindFirstIndexPinnedByCopy() const {
  if (!is_leader()) return std::nullopt;
  std::optional<LogIndex> first_index;
  for (const Progress& progress : leader_->progress) {
    if (!progress.copy.PinsLog() || !environment_.IsReachable(progress.id.server_id)) continue;
    const LogIndex index =
        std::clamp(progress.id.added_index, log_.base_index() + 1, log_.last_index() + 1);
    first_index = std::min(first_index.value_or(index), index);
  }
  return first_index;
}

ServerId Group::FindFailedVoter() const {
  if (!is_leader()) return {};
  for (const Progress& progress : leader_->progress) {
    if (progress.has_copy_failed && GetActiveConfiguration().IsVoter(progress.id)) {
      return progress.id.server_id;
    }
  }
  return {};
}

void Group::Handle(const ReplicaId& sender, const CopyStartNotice& /*notice*/) {
  if (Progress* progress = FindProgress(sender)) {
    progress->copy.OnCopyStarted();
  }
}

void Group::Handle(const ReplicaId& sender, const CopyFailureNotice& /*notice*/) {
  if (Progress* progress = FindProgress(sender)) progress->has_copy_failed = true;
}

void Group::InstallSnapshot(SnapshotPosition position, Term source_term) {
  NYALA_CHECK(position.index >= applied_index_);
  if (source_term > term()) AdoptTerm(source_term);
  if (is_leader()) StepDown();
  election_ = {};

  // Acknowledged entries after the snapshot are kept, unless they contradict it.
  if (position.index <= log_.last_index() && log_.GetTerm(position.index) == position.term) {
    log_.DropThrough(position.index);
    std::erase_if(unapplied_configurations_, [&](const Configuration& configuration) {
      return configuration.index <= position.index;
    });
  } else {
    log_ = Log(position.index, position.term);
    unapplied_configurations_.clear();
  }
  applied_index_ = position.index;
  applied_timestamp_ = position.timestamp;
  commit_index_ = std::max(commit_index_, position.index);
  applied_configuration_ = std::move(position.configuration);
  is_removed_ |= applied_configuration_.Excludes(self_);
  if (!leader_id_) ScheduleElectionRetry();
}

// A leader of this term has every entry that was committed in this term or before.
void Group::AcknowledgeCopy(const ReplicaId& leader) {
  environment_.SendAfterSync(leader, AppendAck{commit_index_});
}

}  // namespace nyala::raft
