# Open: damage to the last second of a log quarantines intact tablets

**Found by** a model that tested durability and wrote none of the code. `durability/recent_log_damage_stops_other_tablets` is the
expected failure.

**Symptom.** Two servers each lose a record of one table, beyond what the parity restores, and the third is down. Both quarantine
everything, so another table, whose records are intact, waits for `nyala cluster recover`.

**Cause.** Only a later [summary](log-repair.md#wider-damage-summaries) proves which replicas lost nothing, and none follows the last second.

No option was built. Each was weighed on paper.

| Option | Verdict |
|---|---|
| Attribute the gap to the tablet whose indexes skip | Unsafe. The gap may also have held another tablet's last entry or vote, which leaves no skip. That replica would then vote without an acknowledged write. |
| Mark every replica as damaged instead of quarantining | A damaged replica votes by its former log end, which is what is unknown. It would have to abstain, as it does in quarantine. |
| Take the log ends from the witnesses | They store an offset of the server's log, and no tablet's position. |
| A summary with each batch | It is lost with the last batch unless it has a page of its own, which each small sync would pay for. It also changes the format. |
