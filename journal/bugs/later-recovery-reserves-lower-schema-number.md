# A later recovery of the masters reserved a lower schema number

**Found** by a model that reviewed the fix in `second-recovery-repeats-schema-numbers.md` and wrote none of the code. It also proposed the fix.

**Symptom.** A recovery was repeated, and one more from the first copy then lost an alteration. When the omitted range returned, its schema
replaced an acknowledged one, and every scan failed.

**Cause.** The repetition reserved numbers 1,000 s ahead of the time, although no known number was ahead. The first copy has no record of
that, so the next recovery reserved only the time, and the lost schema had the higher version.

**Fix.** A recovery reserves the time in seconds, unless a known number has reached it.

**Test.** `OmittedRangeTest.RecoveryFromTheBackupAfterARepetitionReservesHigherNumbers` fails without it.

**Cost.** The limit of the earlier fix now holds for any copy: if all known numbers are behind the time, a lost alteration that added more
columns than they are behind in seconds can share IDs with later columns. That needs a very wide alteration just after a recovery, whereas
this bug needed one column. `KnownIssueRecoverySoonAfterAnotherReusesIdsOfManyLostColumns` is the expected failure.
And if alterations have passed the time, a recovery still reserves numbers ahead of it, of which an older copy has no record.

**Not tried.** Both need a reservation that outlives the catalog, such as one that the tablet servers store. That is a new format.
Two smaller changes were rejected by arithmetic. Advancing the numbers by 1,000 per second would exhaust their 32 bits within a month.
Making each alteration wait until the time has reached its numbers would delay one of 500 columns by up to 500 s.

**Superseded** by `master-recovery-needs-every-server.md`, which removes the open cases and replaces the tests.
