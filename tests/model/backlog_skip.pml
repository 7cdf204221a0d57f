/* The skip of a full follower's backlog, in a group of three voters. See docs/recovery.md.
 *
 * Elections, appends and copies are atomic steps, any of which may never happen, so every pattern of
 * outages and full disks is included. The request for a skip arrives at any later time, also more than
 * once. Every entry is a command. Witnesses and changes of members are not modelled.
 */

#define REPLICA_COUNT 3
#define SLOT_COUNT (ENTRY_COUNT + 1)
#define ENTRY_TERM(replica, slot) entry_terms[(replica) * SLOT_COUNT + (slot)]
#define MATCH(leader, follower) match_indexes[(leader) * REPLICA_COUNT + (follower)]
#define INTACT_INDEX(replica, member) intact_indexes[(replica) * REPLICA_COUNT + (member)]
#define LAST_TERM(replica) ENTRY_TERM(replica, last_index[replica])
#define THIRD(first, second) (REPLICA_COUNT - (first) - (second))

byte term[REPLICA_COUNT];
bool is_leader[REPLICA_COUNT];
byte entry_terms[REPLICA_COUNT * SLOT_COUNT];
byte base_index[REPLICA_COUNT];  /* The log has the entries after it. */
byte last_index[REPLICA_COUNT];
byte commit_index[REPLICA_COUNT];
byte state_index[REPLICA_COUNT]; /* The state machine has the commands up to it. */
bool is_outdated[REPLICA_COUNT];
byte match_indexes[REPLICA_COUNT * REPLICA_COUNT];
byte intact_indexes[REPLICA_COUNT * REPLICA_COUNT]; /* They outlast terms. */

byte committed_terms[SLOT_COUNT]; /* Zero until the entry is committed. */

/* The last SkipBacklogRequest. Its term is zero if there is none. */
byte request_recipient, request_term, request_index, request_entry_term, request_intact_index;

hidden byte slot, peer, holder_count, copy_index, copy_term;
hidden byte has_intact_majority, is_on_majority, is_committed_once, has_committed_entries;

/* An outdated replica applies nothing after its skip. */
#define APPLIED_INDEX(replica) (is_outdated[replica] -> base_index[replica] : commit_index[replica])

inline adopt_term(replica, new_term) {
  if
  :: term[replica] < new_term ->
     term[replica] = new_term;
     is_leader[replica] = false;
     for (peer : 0 .. REPLICA_COUNT - 1) {
       MATCH(replica, peer) = 0
     }
  :: else
  fi
}

inline raise_commit_index(replica, new_index) {
  if
  :: commit_index[replica] < new_index -> commit_index[replica] = new_index
  :: else
  fi;
  if
  :: !is_outdated[replica] -> state_index[replica] = commit_index[replica]
  :: else
  fi
}

/* HostedReplica::UpdateIntactPeer(). */
inline observe_peer(replica, member, held_index) {
  if
  ::
#ifndef WEAKENED_OUTDATED_COUNTS_AS_INTACT
     !is_outdated[member] &&
#endif
     held_index <= commit_index[replica] && held_index > INTACT_INDEX(replica, member) ->
     INTACT_INDEX(replica, member) = held_index
  :: else
  fi
}

/* Group::InstallSnapshot(), which keeps the later entries unless they contradict the position. */
inline install_position(replica, new_index, new_term) {
  if
  :: new_index > last_index[replica] || ENTRY_TERM(replica, new_index) != new_term ->
     for (slot : 1 .. ENTRY_COUNT) { ENTRY_TERM(replica, slot) = 0 }
     ENTRY_TERM(replica, new_index) = new_term;
     last_index[replica] = new_index
  :: else
  fi;
  base_index[replica] = new_index;
  raise_commit_index(replica, new_index)
}

inline check_copies() {
  for (slot : 1 .. ENTRY_COUNT) {
    holder_count = 0;
    for (peer : 0 .. REPLICA_COUNT - 1) {
      holder_count = holder_count +
          (slot <= state_index[peer] ||
           (slot > base_index[peer] && ENTRY_TERM(peer, slot) == committed_terms[slot]))
    }
    is_on_majority = committed_terms[slot] == 0 || holder_count >= 2;
    assert(is_on_majority)
  }
  skip /* A loop must not end a d_step. */
}

/* Whether `at` is the first index at which the follower needs an entry of the leader. */
#define NEEDS_ENTRY(leader, follower, at) \
  ((at) > commit_index[follower] && (at) > base_index[leader] && (at) <= last_index[leader] && \
   ENTRY_TERM(follower, at) != ENTRY_TERM(leader, at) && (at) <= last_index[follower] + 1 && \
   ((at) == commit_index[follower] + 1 || \
    ENTRY_TERM(follower, (at) - 1) == ENTRY_TERM(leader, (at) - 1)))

#define HAS_ENTRY(leader, follower, at) \
  ((at) <= last_index[leader] && \
   ((at) <= commit_index[follower] || \
    ((at) >= base_index[leader] && ENTRY_TERM(follower, at) == ENTRY_TERM(leader, at))))

#define LEADS(leader, follower) (is_leader[leader] && term[follower] <= term[leader])

/* The steps between two replicas that concern the entry at `at`. */
proctype replicate(byte self; byte other; byte at) {
end:
  do
  :: d_step { /* An append. */
       LEADS(self, other) && NEEDS_ENTRY(self, other, at);
       adopt_term(other, term[self]);
       for (slot : at .. ENTRY_COUNT) { ENTRY_TERM(other, slot) = 0 }
       ENTRY_TERM(other, at) = ENTRY_TERM(self, at);
       last_index[other] = at;
       check_copies()
     }
  :: d_step { /* An acknowledgement, which may commit the entry. */
       LEADS(self, other) && HAS_ENTRY(self, other, at) && MATCH(self, other) <= at;
       adopt_term(other, term[self]);
       MATCH(self, other) = at;
       if
       :: at > commit_index[self] && ENTRY_TERM(self, at) == term[self] ->
          for (slot : commit_index[self] + 1 .. at) {
            is_committed_once = committed_terms[slot] == 0 ||
                                committed_terms[slot] == ENTRY_TERM(self, slot);
            assert(is_committed_once);
            committed_terms[slot] = ENTRY_TERM(self, slot)
          }
          raise_commit_index(self, at)
       :: else
       fi;
       observe_peer(self, other, at);
       check_copies()
     }
  :: d_step { /* The follower learns of a commit. */
       LEADS(self, other) && HAS_ENTRY(self, other, at) && at <= commit_index[self];
       adopt_term(other, term[self]);
       raise_commit_index(other, at);
       observe_peer(other, self, at)
     }
  od
}

proctype control(byte self; byte other) {
end:
  do
  :: d_step { /* An election with the vote of `other`. */
       term[self] < TERM_COUNT && term[other] <= term[self] &&
       (LAST_TERM(self) > LAST_TERM(other) ||
        (LAST_TERM(self) == LAST_TERM(other) && last_index[self] >= last_index[other]));
       adopt_term(other, term[self] + 1);
       adopt_term(self, term[other]);
       is_leader[self] = true;
       for (slot : 1 .. ENTRY_COUNT) {
         has_committed_entries = committed_terms[slot] == 0 || slot <= base_index[self] ||
                                 ENTRY_TERM(self, slot) == committed_terms[slot] ||
                                 term[self] < term[THIRD(self, other)];
         assert(has_committed_entries)
       }
       skip
     }
  :: d_step { /* A proposal. */
       is_leader[self] && last_index[self] < ENTRY_COUNT;
       last_index[self]++;
       LAST_TERM(self) = term[self]
     }
  :: d_step { /* BacklogSkipper::SendRequest(). */
       is_leader[self] && !is_outdated[self] && last_index[self] > 0;
       request_recipient = other;
       request_term = term[self];
#ifdef WEAKENED_SKIP_TO_LOG_END
       request_index = last_index[self];
#else
       request_index = commit_index[self];
#endif
       request_entry_term = ENTRY_TERM(self, request_index);
       request_intact_index = INTACT_INDEX(self, THIRD(self, other))
     }
  :: d_step { /* BacklogSkipper::OnRequest(). */
       request_term != 0 && request_recipient == self && request_term == term[self] &&
#if defined(WEAKENED_FIRST_SKIP_UNCHECKED)
       (last_index[self] <= APPLIED_INDEX(self) || last_index[self] <= request_intact_index) &&
#elif !defined(WEAKENED_DISCARD_UNCHECKED)
       request_intact_index > last_index[self] &&
#endif
       request_index > last_index[self];
       is_outdated[self] = true;
       install_position(self, request_index, request_entry_term);
       check_copies();
       has_intact_majority = is_outdated[0] + is_outdated[1] + is_outdated[2] <= 1;
       assert(has_intact_majority)
     }
  :: d_step { /* A copy from `other`. */
       !is_outdated[other] &&
       !is_leader[self] && APPLIED_INDEX(other) >= APPLIED_INDEX(self) &&
       (is_outdated[self] || APPLIED_INDEX(other) > last_index[self]);
       adopt_term(self, term[other]);
       copy_index = APPLIED_INDEX(other);
       copy_term = ENTRY_TERM(other, copy_index);
       install_position(self, copy_index, copy_term);
       is_outdated[self] = false;
       state_index[self] = commit_index[self];
       check_copies()
     }
  od
}

init {
  byte self, other, at;
  atomic {
    /* The replicas are symmetric, so the first leader is fixed. */
    term[0] = 1;
    term[1] = 1;
    is_leader[0] = true;
    for (self : 0 .. REPLICA_COUNT - 1) {
      for (other : 0 .. REPLICA_COUNT - 1) {
        if
        :: self != other ->
           run control(self, other);
           for (at : 1 .. ENTRY_COUNT) { run replicate(self, other, at) }
        :: else
        fi
      }
    }
  }
}
