// Members with a full disk. They vote, and they log what a quorum needs from their reserve.
#include <algorithm>

#include "raft/group.h"

namespace nyala::raft {

bool Group::CanAppend(const Progress& progress) const {
  return !progress.copy.IsMissingEntries() && environment_.IsReachable(progress.id.server_id);
}

ServerId Group::FindBlockingFullDisk() const {
  if (environment_.IsDiskFull(self_.server_id)) return self_.server_id;
  const Configuration& configuration = GetActiveConfiguration();
  const auto* full_voter = std::ranges::find_if(configuration.members, [&](const Member& member) {
    return member.can_vote() && environment_.IsDiskFull(member.id.server_id);
  });
  if (full_voter == configuration.members.end()) return {};
  const bool has_quorum = configuration.HasQuorum([&](size_t member_index) {
    const Progress& progress = leader_->progress[member_index];
    return CanAppend(progress) && !environment_.IsDiskFull(progress.id.server_id);
  });
  return has_quorum ? ServerId() : full_voter->id.server_id;
}

// Of several full followers, the quorum uses those that lack the fewest entries. The leader ticks
// while a follower lags, so no event is needed to resume.
bool Group::IsWithholdingCommands(const Progress& progress) const {
  if (!environment_.IsDiskFull(progress.id.server_id) || progress.next_index <= log_.base_index() ||
      progress.next_index > log_.last_index() ||
      log_.GetEntry(progress.next_index).type != EntryType::kCommand) {
    return false;
  }
  return GetActiveConfiguration().HasQuorum([&](size_t member_index) {
    const Progress& other = leader_->progress[member_index];
    return other.id == self_ ||
           (CanAppend(other) && (other.match_index > progress.match_index ||
                                 !environment_.IsDiskFull(other.id.server_id)));
  });
}

}  // namespace nyala::raft
