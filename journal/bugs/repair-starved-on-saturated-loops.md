# Repair had no guaranteed share on saturated loops

Found by a model that tested the system under stress and wrote none of the code, with `overload_demotes_servers`.

**Symptom.** With six servers on four processors, 2,000 small replicas were not replaced within 30 s.

**Cause.** A receiver whose loop was 85% busy had 8 tablets in progress. Between saturated loops a copy takes a second
or more however small it is, since it needs a flush and several round trips.

**Fix.** At least 128 tablets are in progress, in copies of 32. The limit below 57% busy is unchanged.

**Test.** `CopyTest.SaturatedServerWithLongRoundTripsKeepsItsShareOfCopies`. The script's repair took 18 s in 113 copies,
although other programs left the cluster under three of its four processors. With still fewer, two runs did not recover
within 30 s; the script also counts writes that time out.

**Cost.** Writes on a saturated server compete with more copies; see [repair-latency.md](../decisions/repair-latency.md).
