# The first table was refused just after `cluster init`

**Found** by a model that tested the system and wrote none of the code: `nyala cluster check --wait` passed right after
`nyala cluster init`, with no tablet server. The model that followed this lead found the refusal.

**Symptom.** Three masters and three tablet servers had run for 2, 15 or 45 s. One client initialized the cluster, got the verdict
`healthy`, and created a table. Each time that failed at once with `start more tablet servers`.

**Cause.** With too few servers, a master answers `Unavailable`, which the client retries, until it has run for the liveness timeout of 2 s.
That time counted from the process's start, although no server can register before the initialization.

**Fix.** It counts from the master's last tick without a cluster ID.

**Rejected.** Failing the check without tablet servers. It promises the health of the masters and of all tablets, and docs/operations.md
runs it "when all masters run". Nor can it know how many servers will join: one run above was refused after the first had.

**Test.** `test_table_creation_waits_for_tservers_after_a_late_initialization` fails without it. All three runs above now create the table.

**Cost.** In the first 2 s after the initialization, a table that really lacks servers is refused only at their end.
