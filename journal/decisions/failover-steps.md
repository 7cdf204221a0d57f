# Serving before the term's first entry commits

**Problem.** With witnesses, a failover and its first write took 6.5 serial round trips and 7 syncs: the prompt, the
candidate's sync, and then the vote, the term's first entry and the write, each with a witness call. On saturated
machines a round trip takes 15 ms or more.

| Option | Saves | Verdict |
|---|---|---|
| Lead with votes that are synced, but not yet witnessed | 1 round trip, 1 sync | Unsafe: a rolled-back voter could elect a second leader in the term. |
| Witnesses answer the leader instead of the follower | 0.5 round trips in each step | Not built. It changes the modelled protocol. |
| Do not wait for the first entry if the log is known to be committed | 2 round trips, 2 syncs | Chosen. That leaves 4.5 and 5. |

**When the log is known to be committed.** Either the old leader has said so, which covers idle tablets. Or the
voters' logs equal the candidate's, they form the same durable quorum that an entry needs, and the last entry is of
the term just before the new one. Raft forbids committing an old entry by counting because a log that ends in a term
between the two could win later. Here no such term exists. A log with an unapplied configuration, or a voter with a
shorter log, takes the old path. Membership changes and fences always wait for the first entry.

**What is given up.** Until the first entry commits, an entry that only the old leader has can still commit, if the new
leader fails too. A tablet logs every outcome, row errors included, so that is just a write with an unknown result. The
catalog refuses DDL without logging it, so masters keep waiting.

The simulator's check that no leader commits an entry of an earlier term failed at once, as it should. It now compares
the voters' real logs, and allows only this case.

**Transfers** need no witnesses, since all three voters answer. They made up most elections, each with about 15 witness
calls unless it shared them, and with messages that bypassed the pacer. If a vote is missing after all, the next attempt is witnessed.

The gain of this change by itself was not measured. [packets-per-row.md](packets-per-row.md) has the outages with it.
