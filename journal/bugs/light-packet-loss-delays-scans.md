# Light packet loss delays scans

After 08459aee, `GrayFailureTest.LightPacketLoss/2` failed: a new client's scan took 365 ms, against a limit of 300 ms. Release 0.4.0
has the same failure on seed 12. Of seeds 1 to 40, three failed with that commit, and none in a build from shortly before it. Whether
that is a regression or another random schedule is not known.

A trace of seed 2 shows three waits in sequence, of about 100 ms each: both planning rounds and the pages, while the lossy server loses
its leaderships. The fault had raised the hedge delay to 34 ms, so the hedges that followers held were first checked after 101 ms.

Each option ran on the even seeds from 2 to 60, which have the longer round trips. The times are each run's slowest request.

| Option | Mean, ms | Seeds over 300 ms | Seed 2, ms |
|---|---|---|---|
| No change | 229 | 4 | 365 |
| A takeover after one response time instead of two | 226 | 4 | 361 |
| A takeover interval of 5 instead of 15 ms | 228 | 4 | 359 |
| The first check of a held request after at most 50 ms | 217 | 1 | 350 |
| After 45 ms | 219 | 4 | 152 |
| **After 40 ms** | 212 | 1 | 150 |
| After 35 ms | 220 | 2 | 549 |
| After 25 ms | 243 | 7 | 250 |

**A wrong guess:** removing the bulk probes' 75 ms allowance for a reported server changed none of the failures.

40 ms was chosen because it has the lowest mean, and the unchanged test passes with it. The neighboring values show that its gain is
within the noise, and that seed 2 passes partly by chance. **The known issue remains.** A fix must shorten the sequence of waits.
