// What a group needs from the server that hosts it.
#pragma once

#include <string_view>

#include "base/units.h"
#include "raft/configuration.h"
#include "raft/log.h"
#include "raft/messages.h"

namespace nyala::raft {

class StragglerTracker;

struct HardState {
  Term term;
  bool has_voted = false;
};

struct GroupOptions {
  // Between the ranks that campaign after a leader is lost.
  Duration election_stagger = 40ms;
  // The same after a start or a reconnection, when the first rank may still be starting.
  Duration startup_stagger = 250ms;
  // Doubles with each failed attempt, up to the maximum.
  Duration election_timeout = 150ms;
  Duration max_election_timeout = 2s;
  // A leader with pending work ticks at this interval, and announces its commit index then.
  Duration leader_tick_interval = 100ms;
  // A follower that makes no progress for this long is probed again.
  Duration probe_interval = 1s;
  // A learner that is unreachable, or whose copy keeps failing, is dropped after this long. A
  // voter whose copy keeps failing is then replaced.
  Duration learner_timeout = 20s;
  // A leader whose log is known to be committed is ready at once, which saves two round trips and
  // syncs of a failover. It is for state machines that log every outcome, since an earlier leader's
  // command can still commit until this one's first entry has. See
  // journal/decisions/failover-steps.md.
  bool is_ready_before_first_commit = false;
};

// No method calls back into the group.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual const GroupOptions& GetOptions() const = 0;
  virtual MonotonicTime GetTime() const = 0;

  // Leaders tick when GetTime() plus this offset is a multiple of their interval.
  virtual Duration GetTickOffset() const { return {}; }

  // Randomizes `mean`, and lengthens it while the disk is slow.
  virtual Duration ScaleElectionTimeout(Duration mean) = 0;

  // Above every timestamp that this server has logged, fenced or received.
  virtual Timestamp IssueTimestamp() = 0;

  // Whether the server is believed to be live. This server itself is not while it may not vote.
  // Every change, and every loss of messages, is reported through Group::OnServerUp() and
  // Group::OnServerDown().
  virtual bool IsReachable(ServerId server_id) const = 0;

  // Whether a handover prefers other voters, because its link to the server may have been cut.
  virtual bool MayMissHandover(ServerId /*server_id*/) const { return false; }

  // Whether the server, which may be this one, has announced that its disk is full.
  virtual bool IsDiskFull(ServerId /*server_id*/) const { return false; }

  // Whether the server, which may be this one, has announced that it should not lead, because an
  // operator may stop it.
  virtual bool IsOutOfService(ServerId /*server_id*/) const { return false; }

  // Writes become durable in call order. Storing an entry with a new term at an existing index also
  // removes the entries after it.
  virtual void StoreHardState(HardState hard_state) = 0;
  virtual void StoreEntry(LogIndex index, Entry& entry) = 0;

  // Keeps this server's clock above `fence` from now on. Returns whether that is already durable.
  virtual bool StoreFence(Timestamp fence) = 0;

  virtual void Send(const ReplicaId& recipient, const Message& message) = 0;

  // Sends `message`, with the current term, once everything stored so far is durable. The recipient
  // may be the group's own replica.
  virtual void SendAfterSync(const ReplicaId& recipient, const Message& message) = 0;

  // The same, once this server's witnesses have also synced its log position, and have accepted
  // its boot after this call.
  virtual void SendAfterWitnessing(const ReplicaId& recipient, const Message& message) = 0;

  virtual StragglerTracker& GetStragglerTracker() = 0;

  // Calls StragglerTracker::BeginWait(). If it expires, Group::OnStragglerWaitExpired() follows.
  virtual uint64_t BeginStragglerWait() = 0;

  // How many more entry bytes may be sent to the server now.
  virtual uint64_t GetSendWindow(ServerId server_id) const = 0;

  // The group has entries for the server, but the window is closed or their payloads are released.
  // Group::ResumeSending() must follow, unless the server goes down or reconnects first.
  virtual void DeferSending(ServerId server_id) = 0;

  virtual void CountEvent(std::string_view name) = 0;
};

}  // namespace nyala::raft
