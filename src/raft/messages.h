// The messages between the replicas of a group. Each travels with its sender, its recipient and the
// sender's term. GetFields() lists what goes on the wire.
#pragma once

#include <span>
#include <tuple>
#include <variant>

#include "base/ids.h"
#include "raft/log.h"

namespace nyala::raft {

// A refusal has no reply. A pre-vote carries the sender's current term, not the next one.
struct VoteRequest {
  bool is_pre_vote = false;
  LogIndex last_index = 0;
  Term last_term;
  bool expects_all_votes = false;  // Then no vote needs witnesses.
  auto GetFields() { return std::tie(is_pre_vote, last_index, last_term, expects_all_votes); }
};

// A vote is sent twice: once it is synced, and once it is witnessed.
struct VoteGrant {
  bool is_pre_vote = false;
  bool is_witnessed = false;
  bool has_shorter_log = false;  // Than the candidate.
  auto GetFields() { return std::tie(is_pre_vote, is_witnessed, has_shorter_log); }
};

// The sender has no leader now, so it would grant a pre-vote that it has refused or missed, unless
// its log is longer.
struct ElectionPrompt {
  LogIndex last_index = 0;
  Term last_term;
  auto GetFields() { return std::tie(last_index, last_term); }
};

// Without entries, it is acknowledged only if `is_probe`.
struct AppendRequest {
  LogIndex previous_index = 0;
  Term previous_term;
  LogIndex commit_index = 0;
  LogIndex replicated_index = 0;  // Every member has the entries up to here.
  bool is_probe = false;
  std::span<const Entry> entries;
  auto GetFields() {
    return std::tie(previous_index, previous_term, commit_index, replicated_index, is_probe);
  }
};

// The sender's log is durable, and equal to the leader's, up to `match_index`.
struct AppendAck {
  LogIndex match_index = 0;
  bool avoids_leadership = false;
  auto GetFields() { return std::tie(match_index, avoids_leadership); }
};

struct AppendRejection {
  LogIndex previous_index = 0;  // Of the rejected request.
  LogIndex hint_index = 0;      // The previous_index to try next.
  auto GetFields() { return std::tie(previous_index, hint_index); }
};

// A round of leadership confirmation. The recipient first makes sure that its clock stays above
// `fence`, across restarts too.
struct ConfirmRequest {
  uint64_t round = 0;  // Rises within a term.
  Timestamp fence = 0;
  auto GetFields() { return std::tie(round, fence); }
};

struct ConfirmAck {
  uint64_t round = 0;
  auto GetFields() { return std::tie(round); }
};

// The sender has stepped down in favor of the recipient, which skips the pre-vote.
struct TimeoutNow {};

// The sender does not lead in its term.
struct StepDownNotice {};

// Asks whether the recipient still leads. If it does, there is no reply.
struct LeaderCheck {};

// Tells a replica with a lower term the current one.
struct TermNotice {};

// A committed configuration has removed the recipient.
struct RemovalNotice {};

// From a server that does not hold the addressed replica. It repeats the request's term.
struct MissingReplicaNotice {
  BootId boot_id;
  auto GetFields() { return std::tie(boot_id); }
};

// The recipient needs a copy that reaches at least `minimum_index`. It may create the replica only
// during boot `boot_id`, which the leader learned before its last confirmation round.
struct CopyRequest {
  BootId boot_id;
  LogIndex minimum_index = 0;
  ServerId preferred_source_id;
  auto GetFields() { return std::tie(boot_id, minimum_index, preferred_source_id); }
};

// The sender has begun a copy, and will need the entries after it.
struct CopyStartNotice {};

// The sender's copy has failed repeatedly.
struct CopyFailureNotice {};

// Acts as a ConfirmRequest, and asks for an answer once the recipient's whole log is witnessed.
struct WitnessRequest {
  uint64_t round = 0;
  Timestamp fence = 0;
  auto GetFields() { return std::tie(round, fence); }
};

// An AppendAck and a ConfirmAck that no rollback of the sender's disk can undo unnoticed.
struct WitnessAck {
  LogIndex match_index = 0;
  uint64_t round = 0;
  auto GetFields() { return std::tie(match_index, round); }
};

// The position of a type in this list is its wire tag.
using Message =
    std::variant<VoteRequest, VoteGrant, ElectionPrompt, AppendRequest, AppendAck, AppendRejection,
                 ConfirmRequest, ConfirmAck, TimeoutNow, StepDownNotice, LeaderCheck, TermNotice,
                 RemovalNotice, MissingReplicaNotice, CopyRequest, CopyFailureNotice,
                 CopyStartNotice, WitnessRequest, WitnessAck>;

}  // namespace nyala::raft
