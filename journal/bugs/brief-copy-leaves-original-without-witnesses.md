# A copy of a disk that ran for seconds leaves the original without witnesses (open)

**Found by** independent model testers, with `brief_duplicate_boot_disables_original` and `late_message_counts_as_rollback`.

**Symptom.** A copy of a server's disk is started, and ends before its boot is confirmed. The original stays a voter, but no witness
accepts it again. Nothing replaces it, and one more failure stops tablets that have two of three replicas. A restart of the original repairs it.

**Cause.** A witness records the copy's boot, and then refuses the earlier one for good, since it cannot know whether the copy has served.
The original treats such a refusal as no answer, and its peers, which have never seen the copy serve, keep accepting it.

If the copy was confirmed, but one peer never heard of it, some tablets also stay under-replicated (`confirmed_copy_blocks_repair`; 6 of 40). Probably that
peer leads them, and refuses to replace a voter that it reaches. That was only read.

**Tried, and undone.** The original quarantined its data and joined as a new server, as its next start would.

| Condition for that | Result |
|---|---|
| Refused for 5 s, all voters reachable, and it has itself refused no confirmed boot (e5897327) | Two originals among twelve servers are rarely each other's witnesses. Both left within 4 ms, and their tablets lost the majority. An intact server also left during a recovery of the masters. |
| Instead, it reports missing witnesses, and then asks each other voter for its own | Two never leave together. In 2 of 24 seeds one left just before the other reported, and their tablets could elect no leader. |
| The same after 15 s | 60 seeds passed. Not kept: a copy that starts during the repair still stops tablets, and a server would still empty an intact disk on its own judgement. |

**Left to try.** The masters could drain such a server, which keeps its data until it is replaced. Or a quorum that has seen the copy only
unconfirmed could ban it and accept the original; that needs a new record and a new rule in the model.

**A healthy verdict (fixed).** Another model tester's copy reached only one of the two other machines (`partly_witnessed_copy_passes_check`). Its servers
refused the original but answered its probes, so it swapped them for each other every 2 s, and no refusal lasted long enough to be reported. The loss
of the third machine then stopped tablets. A server now remembers who has refused its boot. It treats those as silent for good, and reports a
change of witnesses while it has one. `ThreeMachinesTest.VerdictStaysTrueAfterACopyOfADiskHasReachedOneMachine` fails without that.

**The counter (fixed).** `rollbacks_witnessed_total` also rose when a killed process's queued call arrived after the next boot's. A boot that a
later one has superseded has lost nothing, and is no longer counted.

**Tests.** `BriefDuplicateBootTest.KnownIssueOriginalIsNotReplaced` is the expected failure. `BriefDuplicateBootInLargeClusterTest` fails with the first attempt.
