# A later write landed inside a snapshot

Found by a model that checked histories and wrote none of the code, with `snapshot_timestamp_not_fenced`.

**Symptom.** With 5 ms of clock skew, a write that began after `get_snapshot_timestamp()` had returned got a lower
timestamp, so `scan_changes` never gave it.

**Cause.** A scan's timestamp can exceed the fence that one of its tablets reported. Only a page request fenced that
tablet again, and a scan with `limit=0`, with deferred reading or for tokens sends none.

**Fix.** The planner repeats `GetTimestamp` on every tablet whose fence is below the timestamp, also for a timestamp
that the user chose. It does so for all scans, because one opens with the first page of any tablet. The request's
header carries the timestamp, so the protocol is unchanged. The planner keeps the timestamp while a server refuses
it: a new one would be just as far ahead under continuous writes. An SQL statement fences its other tables at the
highest of their timestamps. Spark and backups do that by creating their tokens.

**Tests.** `ClockSkewTest.WriteAfterAScanHasOpenedIsAboveItsTimestamp`, `test_statement_fences_every_table_at_its_timestamp`.

**Cost.** One more round trip from the client for a scan of several leaders' tablets under writes, in place of the
round that those leaders ran before their first page.
