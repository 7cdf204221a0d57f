# CI on 8 cores

CI moved from 32 cores to 8, with the same limit of 90 minutes. That is 43,200 CPU seconds if no core is ever idle, and the checks took 49,000.

## Options

| Option | CPU, s | Result |
|---|---|---|
| Leave `test-sanitized` and `test-threads` to a larger machine | -25,000 | Chosen. From 16 cores on, `.ci/run` still runs them. |
| clang-tidy 22 instead of 14, since it skips system headers | 8,500 to 4,000, with the other linters | Chosen. It has all 75 former checks, which found 20 more cases, now fixed. Of its 46 new checks, 14 are off, most because they flag deliberate code. |
| clang-tidy only on `src/` | | Rejected: all code is to be checked. |
| Every test of real processes beside the compilers | | Only `test-java`, which passed on a starved machine. The history test has failed beside such load. |

## Questions for one 32-core machine

1. Do the two sanitized targets, which no longer fit, pass on the code that lands?
2. Does a sweep of fresh simulator seeds pass? 15,000 seeds take 8 CPU hours.
3. Does a recorded history hold under overload, and with more data than memory?

The sweep and the histories ran shortly before the [last change of the compaction policy](../bugs/merges-take-the-space-of-relocation.md).

**The sweep.** 2 of 12,000 seeds from 7300000 failed, against 19 of 15,000 before the fixes of [false lost history](../bugs/stream-reports-lost-history-after-split.md) and of leader balancing.
Seed 7310925 is [an open bug](../bugs/mixed-directory-stops-start.md). Seed 7303640 is the simulator's own: a start is one task, so all of its disk operations were charged at the rate of an
overload by a factor of 4,340 that lasted 79 ms, and the server stayed busy for 184 s.

**The histories.** An independent model tester's load and checker ran for 7 minutes each on five simulated machines in network namespaces, with kills, pauses, power losses, partitions, full disks, wipes, rollbacks and damage.
The checker had caught each of 11 planted violations. No purge finished in time.

| Load | Calls | Faults | Violations |
|---|---|---|---|
| Conditional and atomic writes, gets, scans, change streams, splits and DDL | 612,525 | 133 | 0 |
| Four times `--memory-limit` on each server | 199,240 | 98 | 0 |
| Unpaced writers against servers on two cores | 357,022 | 85 | 0 |

The history test's router did not answer ARP requests on that machine until each of its interfaces had the router's address.
