/* A tablet split, as in journal/decisions/tablet-split.md, for one key and the child that gets it.
 *
 * Raft is abstracted: the parent has one log, whose uncommitted suffix an election may discard. Each
 * of three servers applies it at its own pace, and may restart from its synced records. Every step
 * is optional, which covers pauses, partitions and a master that fails. One client retries one
 * write, and one scan may be served by the parent. The two children are independent of each other.
 *
 * test_tablet_split_model.py sets each WEAKENED_* macro, which removes one rule.
 */
#define SERVER_COUNT 3

/* What a server's log has of its first replica of the child. */
#define NOTHING 0
#define REPLICA 1
#define VOTING_STATE 2 /* Damage has destroyed the checkpoint. */
#define TOMBSTONE 3
#define EVICTED_TOMBSTONE 4 /* Only the highest evicted timestamp. */

typedef Server {
  byte applied_index;
  byte checkpoint_index;
  byte synced_checkpoint_index;
  byte child;
  byte synced_child;
  bool has_lost_parent; /* Or only its rows. */
  bool has_voted /* In the child, at any time. The server does not know this. */
}

Server servers[SERVER_COUNT];
byte leader;
byte last_index;
byte commit_index;
byte ready_index; /* The leader's last entry of an earlier term. */
byte write_index; /* 0 if the log has no such entry. */
byte split_index;
bool is_write_redirected; /* The client has given it a new identity. */
bool is_fence_after_split; /* The scan's timestamp is above that of the split's entry. */
bool is_scan_fenced;
byte fence_index;
bool is_release_allowed;

#define SELF servers[index]
#define HAS_APPLIED(entry_index) (entry_index != 0 && SELF.applied_index >= entry_index)
#define HAS_PROPOSED(entry_index) (entry_index > ready_index)
#define KNOWS(entry_index) (HAS_APPLIED(entry_index) || HAS_PROPOSED(entry_index))
#ifdef WEAKENED_LEADER_SERVES_BEFORE_APPLYING
#define IS_READY_LEADER (index == leader)
#else
#define IS_READY_LEADER (index == leader && SELF.applied_index >= ready_index)
#endif

#if defined(WEAKENED_TOMBSTONE_IGNORED)
#define MAY_CREATE(server) (server.child == NOTHING || server.child == TOMBSTONE)
#elif defined(WEAKENED_EVICTION_FORGOTTEN)
#define MAY_CREATE(server) (server.child == NOTHING || server.child == EVICTED_TOMBSTONE)
#elif defined(WEAKENED_VOTING_STATE_IGNORED)
#define MAY_CREATE(server) (server.child == NOTHING || server.child == VOTING_STATE)
#else
#define MAY_CREATE(server) (server.child == NOTHING)
#endif

#define COUNT(PREDICATE) (PREDICATE(servers[0]) + PREDICATE(servers[1]) + PREDICATE(servers[2]))
#define HAS_VOTED(server) server.has_voted
#define CAN_VOTE(server) (server.has_voted || server.synced_child == REPLICA || !server.has_lost_parent)
#define CHILD_HAS_LEADER (COUNT(HAS_VOTED) > SERVER_COUNT / 2)

inline check(name, condition) {
  name = condition;
  assert(name);
  name = false
}

active[SERVER_COUNT] proctype run_server() {
  byte index = _pid;
  bool has_one_owner, is_applied_once, has_all_rows, keeps_votes, is_scan_repeatable, can_elect;
end:
  do
  /* The parent's log. */
  :: d_step { commit_index < last_index -> commit_index++ }
  :: d_step { SELF.applied_index < commit_index -> SELF.applied_index++ }
  :: d_step { !SELF.has_lost_parent -> leader = index; ready_index = last_index; is_scan_fenced = false }
  :: d_step {
       index == leader && ready_index == last_index && commit_index < last_index && !is_scan_fenced ->
       write_index = (write_index == last_index -> 0 : write_index);
       split_index = (split_index == last_index -> 0 : split_index);
       last_index--;
       ready_index--
     }
  :: d_step { IS_READY_LEADER && split_index == 0 -> last_index++; split_index = last_index }
  :: d_step {
#ifdef WEAKENED_WRITE_DURING_SPLIT
       IS_READY_LEADER && write_index == 0 && !HAS_APPLIED(split_index) ->
#else
       IS_READY_LEADER && write_index == 0 && !KNOWS(split_index) ->
#endif
       check(has_one_owner, split_index == 0);
       last_index++;
       write_index = last_index
     }

  /* Any replica answers a retry with TABLET_SPLIT, after which the child applies the write. */
  :: d_step {
#if defined(WEAKENED_NO_DUPLICATE_CHECK)
       HAS_APPLIED(split_index) ->
#elif defined(WEAKENED_REDIRECT_BEFORE_APPLYING)
       split_index != 0 && !HAS_APPLIED(write_index) ->
#else
       HAS_APPLIED(split_index) && !HAS_APPLIED(write_index) ->
#endif
       is_write_redirected = true
     }
  :: d_step { is_write_redirected && CHILD_HAS_LEADER -> check(is_applied_once, write_index == 0) }

  /* The child's timestamps are known to exceed only that of the split's entry. */
  :: d_step {
       IS_READY_LEADER && !is_scan_fenced ->
       is_scan_fenced = true;
       is_fence_after_split = split_index != 0;
#ifdef WEAKENED_SCAN_IGNORES_PROPOSALS
       fence_index = commit_index
#else
       fence_index = last_index
#endif
     }
  :: d_step {
       index == leader && is_scan_fenced && SELF.applied_index >= fence_index && !HAS_APPLIED(split_index) ->
       check(is_scan_repeatable, !is_fence_after_split)
     }

  /* The server's log. */
  :: d_step { SELF.checkpoint_index < SELF.applied_index -> SELF.checkpoint_index = SELF.applied_index }
  :: d_step { SELF.synced_checkpoint_index = SELF.checkpoint_index; SELF.synced_child = SELF.child }
  :: d_step {
       index != leader ->
       SELF.checkpoint_index = SELF.synced_checkpoint_index;
       SELF.applied_index = SELF.checkpoint_index;
       SELF.child = SELF.synced_child
     }

  /* The child's replica: its creation, a copy, a vote, damage, its removal, and an eviction. */
  :: d_step {
#ifdef WEAKENED_CREATION_BEFORE_FLUSH
       HAS_APPLIED(split_index) &&
#else
       split_index != 0 && SELF.checkpoint_index >= split_index &&
#endif
       !SELF.has_lost_parent && MAY_CREATE(SELF) ->
       check(has_all_rows, SELF.checkpoint_index >= write_index);
       check(keeps_votes, !SELF.has_voted);
       SELF.child = REPLICA
     }
  :: d_step { CHILD_HAS_LEADER && (SELF.child == NOTHING || SELF.child == VOTING_STATE) -> SELF.child = REPLICA }
#ifdef WEAKENED_VOTE_BEFORE_SYNC
  :: d_step { SELF.child == REPLICA -> SELF.has_voted = true }
#else
  :: d_step { SELF.child == REPLICA && SELF.synced_child == REPLICA -> SELF.has_voted = true }
#endif
  /* These steps affect no other server, so one server takes them. */
  :: d_step {
       index == 0 && SELF.child == REPLICA && SELF.has_voted ->
       SELF.child = VOTING_STATE;
       SELF.synced_child = VOTING_STATE
     }
  :: d_step {
       index == 0 && CHILD_HAS_LEADER && (SELF.child == REPLICA || SELF.child == VOTING_STATE) ->
       SELF.child = TOMBSTONE
     }
  :: d_step { SELF.child == TOMBSTONE -> SELF.child = EVICTED_TOMBSTONE }

  /* The parent's replica loses its rows to a release, or is replaced. */
#ifdef WEAKENED_RELEASE_AT_PUBLICATION
  :: d_step { SELF.synced_child == REPLICA -> is_release_allowed = true }
#else
  :: d_step { CHILD_HAS_LEADER -> is_release_allowed = true }
#endif
  :: d_step {
#ifdef WEAKENED_MEMBERSHIP_CHANGE_AFTER_SPLIT
       HAS_APPLIED(split_index) ->
#else
       HAS_APPLIED(split_index) && is_release_allowed ->
#endif
       SELF.has_lost_parent = true;
       check(can_elect, COUNT(CAN_VOTE) > SERVER_COUNT / 2)
     }
  od
}
