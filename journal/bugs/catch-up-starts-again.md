# An interrupted catch-up started again at the same timestamp

**Found** as the limit of the standby's resume timestamp.

**Cause.** The progress had only the stream's resolved timestamp, which stands still until every tablet has finished a window. A window can be a whole segment.

**Fix.** While the stream is 5 s behind, the progress also has the spans of the last cursor whose rows are written. Rows after the round's target are held, so each position is cut at the target.
A promotion clears the spans, as it does the timestamp.

**Test.** `CatchUpTest.ResumesBeforeAnyTabletHasAdvanced`.

**Cost.** Up to 128 KiB in each report of a catch-up, twice a second. A position within a window has a primary key, as that of the first copy does.

**Not fixed:** a replicator that restarts while its source has no masters still waits for them. It is a new client, and only they know where the tablets are.
