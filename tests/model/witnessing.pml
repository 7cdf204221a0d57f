/* The acknowledgement rule of docs/witnesses.md, for one record (an entry, a vote or a fence).
 *
 * One voter, the victim, may restart from any earlier state of its disk. The other voters keep
 * theirs, so only whether they hold the record matters. Every step is optional and every message
 * may arrive at any later time, which covers crashes, pauses and partitions. An earlier boot keeps
 * collecting answers, as a paused process would.
 *
 * test_witnessing_model.py sets the parameters, and each WEAKENED_* macro, which removes one rule.
 */
#define MAJORITY (VOTER_COUNT / 2 + 1)
#define BLOCKING_COUNT (VOTER_COUNT - MAJORITY + 1) /* Intersects every majority. */

#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1) + ((mask) >> 4 & 1))
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define LOWEST_BIT(mask) ((mask) & ~((mask) - 1))

/* The witnesses in LOSABLE may be lost for good, and each boot may learn that at any time. The
 * quorums are the smallest of witness_quorum.cc, where a lost witness is both replaced and banned.
 * They read the masks that collect_answers() sets. */
#define HAS_ANSWERS(set, count) (COUNT(answer_mask & (set) & ~lost_mask) >= MIN(count, COUNT((set) & ~lost_mask)))
/* PAIR holds the two witnesses of the victim's own role in a small cluster, or is 0. */
#define HAS_PAIR ((PAIR & ~lost_mask) != 0)
#define MEETS_PAIR (!HAS_PAIR || (answer_mask & PAIR) != 0)
/* While another voter has not checked the boot, at most one witness may be missing. */
#define COVERS_SILENT_VOTER(set) (!HAS_SILENT_VOTER || COUNT((set) & ~answer_mask) <= 1)
#ifdef WEAKENED_LOST_WITNESS_NOT_COUNTED
#define CONFIRMATION_COUNT(set) ((COUNT(set) - (((set) & lost_mask) != 0)) / 2 + 1)
#else
#define CONFIRMATION_COUNT(set) (COUNT(set) / 2 + 1)
#endif
#define IS_CONFIRMATION_QUORUM(set) \
  (((HAS_ANSWERS(set, CONFIRMATION_COUNT(set)) && MEETS_PAIR) || \
    (HAS_PAIR && (answer_mask & PAIR) == PAIR)) && COVERS_SILENT_VOTER(set))
#ifdef WEAKENED_PAIR_NOT_REQUIRED
#define IS_POSITION_QUORUM(set) HAS_ANSWERS(set, (COUNT((set) & ~lost_mask) + 1) / 2)
#else
#define IS_POSITION_QUORUM(set) (HAS_ANSWERS(set, (COUNT((set) & ~lost_mask) + 1) / 2) && MEETS_PAIR)
#endif

/* The witness sets that a disk names. */
#define OLD 0
#define JOINT 1
#define NEW 2
#define HAS_QUORUM(IS_QUORUM, stage) \
  ((stage == NEW || IS_QUORUM(OLD_SET)) && (stage == OLD || IS_QUORUM(NEW_SET)))

typedef Disk {
  byte offsets[BOOT_COUNT]; /* The boot history: the last offset of each boot, or 0. */
  byte end_offset;
  byte record_offset; /* 0 if the disk lacks the record. */
  byte joint_offset;
  byte stage
}

typedef Boot {
  Disk disk; /* As this boot last saw it. */
  byte answered_offsets[WITNESS_COUNT];
  byte known_lost;
  bool is_confirmed
}

Boot boots[BOOT_COUNT];
byte current;
Disk snapshot;
bool has_rolled_back;

/* What each witness has synced about the victim. */
byte recorded_boots[WITNESS_COUNT];
byte recorded_offsets[WITNESS_COUNT];
bool has_witness_failed;
/* The witnesses in FAULTY_MACHINE share a machine, whose disks fail together. */
byte outdated_witnesses; /* They were rolled back, and have not heard from the victim since. */
bool is_witness_replaced; /* New servers with empty disks run at their addresses. */
byte lost_witnesses;
bool is_loss_recent; /* The remaining witnesses have not formed a quorum for the victim's position. */

byte other_holder_count;
bool has_victim_acknowledged;
bool is_victim_witnessed;
bool is_acknowledged;
bool is_probed; /* The leader has compared its log with that of the current boot. */

/* One read, which may reach an earlier boot that still runs. */
bool has_read_started;
bool is_read_superseded; /* A later boot was confirmed before the read began. */
byte read_boot;
byte read_answer_mask; /* The witnesses that have answered a call from after that. */

hidden byte loop_index;
hidden byte answer_mask;
hidden byte lost_mask;

inline copy_disk(target, source) {
  for (loop_index : 0 .. BOOT_COUNT - 1) { target.offsets[loop_index] = source.offsets[loop_index] }
  target.end_offset = source.end_offset;
  target.record_offset = source.record_offset;
  target.joint_offset = source.joint_offset;
  target.stage = source.stage
}

inline sync_record() {
  boots[current].disk.end_offset++;
  boots[current].disk.offsets[current] = boots[current].disk.end_offset
}

/* Sets `answer_mask` to the witnesses that have answered `boot` for `offset`. */
inline collect_answers(boot, offset) {
  lost_mask = boots[boot].known_lost;
  answer_mask = 0;
  for (loop_index : 0 .. WITNESS_COUNT - 1) {
    answer_mask = answer_mask | (boots[boot].answered_offsets[loop_index] >= offset) << loop_index
  }
}

inline count_answers(boot) {
  collect_answers(boot, 1);
  boots[boot].is_confirmed =
      boots[boot].is_confirmed || HAS_QUORUM(IS_CONFIRMATION_QUORUM, boots[boot].disk.stage);
  collect_answers(boot, boots[boot].disk.record_offset);
  is_victim_witnessed = is_victim_witnessed ||
      (boots[boot].is_confirmed && boots[boot].disk.record_offset != 0 &&
       HAS_QUORUM(IS_POSITION_QUORUM, boots[boot].disk.stage))
}

#define CONTAINS_RECORDED_POSITION(boot, witness) \
  (boots[boot].disk.offsets[recorded_boots[witness]] >= recorded_offsets[witness])
/* A confirmed boot overrides a position that no quorum had, unless a later boot descends from it. */
#ifdef WEAKENED_EARLIER_BOOT_ACCEPTED
#define OVERRIDES(boot, witness) boots[boot].is_confirmed
#else
#define OVERRIDES(boot, witness) \
  (boots[boot].is_confirmed && boots[recorded_boots[witness]].disk.offsets[boot] == 0)
#endif
#if defined(WEAKENED_REPLACEMENT_ANSWERS) || defined(WEAKENED_LOST_WITNESS_RETURNS)
#define ANSWERS(witness) true
#else
#define ANSWERS(witness) (((FAULTY_MACHINE >> witness & 1) == 0 || !is_witness_replaced) && (lost_witnesses >> witness & 1) == 0)
#endif

inline call_witness(boot, witness) {
  d_step {
    boot <= current && witness < WITNESS_COUNT && ANSWERS(witness) &&
        (CONTAINS_RECORDED_POSITION(boot, witness) || OVERRIDES(boot, witness));
    recorded_boots[witness] = boot;
    recorded_offsets[witness] = boots[boot].disk.end_offset;
    boots[boot].answered_offsets[witness] = boots[boot].disk.end_offset;
    outdated_witnesses = outdated_witnesses & ~((boot == current) << witness);
    read_answer_mask = read_answer_mask | (has_read_started && boot == read_boot) << witness;
    count_answers(boot)
  }
}

inline call_any_witness(boot) {
  if
  :: call_witness(boot, 0)
  :: call_witness(boot, 1)
  :: call_witness(boot, 2)
  :: call_witness(boot, 3)
  :: call_witness(boot, 4)
  fi
}

inline start_boot(source) {
  copy_disk(boots[current + 1].disk, source);
  current++;
  is_probed = false;
  sync_record()
}

inline erase_witness_record() {
  for (loop_index : 0 .. WITNESS_COUNT - 1) {
    if
    :: FAULTY_MACHINE >> loop_index & 1 -> recorded_boots[loop_index] = 0; recorded_offsets[loop_index] = 0
    :: else
    fi
  }
  loop_index = 0
}

inline start_read(boot) {
  d_step {
    !has_read_started && boot <= current && boots[boot].is_confirmed;
    has_read_started = true;
    for (loop_index : 0 .. BOOT_COUNT - 1) {
      is_read_superseded = is_read_superseded || (loop_index > boot && boots[loop_index].is_confirmed)
    }
#ifdef WEAKENED_READ_USES_EARLIER_ANSWERS
    collect_answers(boot, boots[boot].disk.end_offset);
    read_answer_mask = answer_mask;
#endif
    read_boot = boot
  }
}

#define HAS_RECORD (boots[current].disk.record_offset != 0)
#define IS_CONTRADICTED_BY(witness) (witness < WITNESS_COUNT && !CONTAINS_RECORDED_POSITION(current, witness))

init {
  d_step { sync_record(); boots[0].is_confirmed = true }
  do
  /* Replication. */
  :: d_step { other_holder_count < VOTER_COUNT - 1; other_holder_count++ }
  :: d_step {
       boots[current].is_confirmed && !HAS_RECORD && !has_victim_acknowledged;
       sync_record();
       boots[current].disk.record_offset = boots[current].disk.end_offset;
       has_victim_acknowledged = true
     }
  :: d_step {
#ifdef WEAKENED_PLAIN_MAJORITY
       other_holder_count + has_victim_acknowledged >= MAJORITY;
#else
       other_holder_count + has_victim_acknowledged > BLOCKING_COUNT ||
           other_holder_count + is_victim_witnessed >= MAJORITY;
#endif
       is_acknowledged = true
     }
  :: d_step {
       boots[current].is_confirmed && has_rolled_back;
#ifndef WEAKENED_MATCH_INDEX_KEPT
       has_victim_acknowledged = HAS_RECORD;
#endif
       is_probed = true
     }

#if READS
  /* Reads: a superseded boot never counts in a witnessed majority. */
  :: start_read(0)
  :: start_read(1)
  :: d_step {
       is_read_superseded;
       lost_mask = boots[read_boot].known_lost;
       answer_mask = read_answer_mask;
       assert(!(is_read_superseded && HAS_QUORUM(IS_POSITION_QUORUM, boots[read_boot].disk.stage)))
     }
#endif

  /* Witnessing. */
  :: call_any_witness(0)
  :: call_any_witness(1)
  :: call_any_witness(2)
  :: d_step {
       OLD_SET != NEW_SET && boots[current].is_confirmed && boots[current].disk.stage == OLD;
       sync_record();
       boots[current].disk.joint_offset = boots[current].disk.end_offset;
       boots[current].disk.stage = JOINT
     }
  :: d_step {
       boots[current].is_confirmed && boots[current].disk.stage == JOINT;
       collect_answers(current, boots[current].disk.joint_offset);
#ifdef WEAKENED_OLD_SET_NOT_INFORMED
       answer_mask = answer_mask | OLD_SET;
#endif
       if
       :: HAS_QUORUM(IS_POSITION_QUORUM, JOINT) -> sync_record(); boots[current].disk.stage = NEW
       :: else
       fi
     }

  /* Faults. The victim is rolled back only once an earlier rollback of a witness is repaired. */
  :: d_step { snapshot.end_offset == 0; copy_disk(snapshot, boots[current].disk) }
  :: d_step { current + 1 < BOOT_COUNT; start_boot(boots[current].disk) }
  :: d_step {
       current + 1 < BOOT_COUNT && snapshot.end_offset != 0 && outdated_witnesses == 0 && !is_loss_recent;
#if WITNESS_SHARES_ROLLBACK || defined(WEAKENED_WITNESS_ON_SAME_MACHINE) || defined(WEAKENED_ANSWER_BEFORE_SYNC)
       /* The witness shares the rollback, or loses power with the position still in memory. */
       erase_witness_record();
#endif
       has_rolled_back = true;
       start_boot(snapshot)
     }
#if WITNESS_FAULTS
  :: d_step {
       !has_witness_failed && !has_rolled_back;
       has_witness_failed = true;
#ifndef WEAKENED_POSITION_NOT_RESENT
       outdated_witnesses = FAULTY_MACHINE;
#endif
       erase_witness_record()
     }
  :: d_step {
       !has_witness_failed;
       has_witness_failed = true;
       is_witness_replaced = true;
       erase_witness_record()
     }
#endif
#if LOSABLE
  :: d_step {
       lost_witnesses != LOSABLE && !(SEPARATES_FAULTS && has_rolled_back);
       lost_witnesses = lost_witnesses | LOWEST_BIT(LOSABLE & ~lost_witnesses);
       is_loss_recent = SEPARATES_FAULTS
     }
  :: d_step {
       boots[current].known_lost != lost_witnesses;
       boots[current].known_lost = boots[current].known_lost | LOWEST_BIT(lost_witnesses & ~boots[current].known_lost);
       count_answers(current)
     }
  :: d_step {
       is_loss_recent && boots[current].is_confirmed && boots[current].known_lost == lost_witnesses;
       collect_answers(current, boots[current].disk.end_offset);
       is_loss_recent = !HAS_QUORUM(IS_POSITION_QUORUM, boots[current].disk.stage)
     }
#endif

  :: d_step {
       /* Durability: every majority of voters that may vote includes a holder of the record. */
       assert(!is_acknowledged || !boots[current].is_confirmed ||
              other_holder_count + HAS_RECORD >= BLOCKING_COUNT);
       /* Repair: the leader sends the record again to a voter that has forgotten it. */
       assert(!is_probed || HAS_RECORD == has_victim_acknowledged);
       /* Recovery: no witness contradicts an intact disk, so any quorum of them confirms it. */
       assert(has_rolled_back || !(IS_CONTRADICTED_BY(0) || IS_CONTRADICTED_BY(1) ||
              IS_CONTRADICTED_BY(2) || IS_CONTRADICTED_BY(3) || IS_CONTRADICTED_BY(4)))
     }
  od
}
