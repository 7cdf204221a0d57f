#include "simulation/checkers/raft_invariant_checker.h"

#include "absl/strings/str_format.h"
#include "base/checksum.h"

namespace nyala::simulation {

absl::Status RaftInvariantChecker::RecordLeader(const std::string& process_name, TabletId tablet_id,
                                                Term term) {
  const auto entry = leader_names_.try_emplace({tablet_id, term}, process_name).first;
  if (entry->second == process_name) return absl::OkStatus();
  return absl::InternalError(absl::StrFormat("tablet %d elected %s and then %s in term %d",
                                             tablet_id.value(), entry->second, process_name,
                                             term.value()));
}

absl::Status RaftInvariantChecker::RecordAppliedEntry(const std::string& process_name,
                                                      TabletId tablet_id, LogIndex index, Term term,
                                                      Timestamp timestamp,
                                                      std::string_view payload) {
  std::map<LogIndex, AppliedEntry>& entries = applied_entries_[tablet_id];
  const AppliedEntry applied{term, timestamp, ComputeChecksum(payload)};
  const auto entry = entries.try_emplace(index, applied).first;
  const auto make_error = [&](const char* relation, const AppliedEntry& other) {
    return absl::InternalError(absl::StrFormat(
        "%s applied entry %d of tablet %d with term %d, timestamp %d and checksum %x, but %s has "
        "term %d, timestamp %d and checksum %x",
        process_name, index, tablet_id.value(), term.value(), timestamp, applied.payload_checksum,
        relation, other.term.value(), other.timestamp, other.payload_checksum));
  };
  if (entry->second != applied) return make_error("its first application", entry->second);
  if (entry == entries.begin()) return absl::OkStatus();
  const AppliedEntry& previous = std::prev(entry)->second;
  if (previous.term > term || previous.timestamp >= timestamp) {
    return make_error("the previous entry", previous);
  }
  return absl::OkStatus();
}

}  // namespace nyala::simulation
