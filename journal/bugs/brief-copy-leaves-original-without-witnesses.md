# A copy of a disk that ran for seconds left the original without witnesses

**Found by** an independent model tester, with `brief_duplicate_boot_disables_original` and `late_message_counts_as_rollback`.

**Symptom.** A copy of a server's disk was started, and ended before its boot was confirmed. The original stayed a voter, but no witness
accepted it again. Nothing replaced it, and one more failure stopped tablets that had two of three replicas.

**Cause.** A witness records the copy's boot, and then refuses the earlier one for good, since it cannot know whether the copy has served.
The original treated such a refusal as no answer, and its peers, which had never seen the copy serve, kept accepting it.

**Fix.** A server whose other witnesses have been no quorum for 5 s quarantines its data and joins as a new one, as its next start would.
That is the loss of one disk, so no quorum changes, and neither does the model. It keeps its data while a group lacks a voter, or has no
majority without it. It also does while it refuses a confirmed boot itself: otherwise clones of several machines would empty all of them.

**Rejected.** A quorum that has seen the copy only unconfirmed could ban it and accept the original, without moving data. That needs a
new record and a new rule, and would not cover a copy that was confirmed before it stopped.

**The counter.** `rollbacks_witnessed_total` also rose when a killed process's queued call arrived after the next boot's. A boot that a
later one has superseded has lost nothing, and is no longer counted.

**What remains.** After copies of several machines, or with a sole replica, the verdict has `missing_witnesses` until an operator restarts
those servers one at a time.

**Tests.** The four of `BriefDuplicateBootTest`. Each condition was removed in turn, and each removal fails one of them.
