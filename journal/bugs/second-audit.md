# The second audit

A model that wrote none of the product until then listed the promises again, at e0dc0d7, and compared
them with the checks of the [first audit](audit.md). It read the product's changes since that commit as
they were made, and wrote the fixes of findings 1 to 4.

## Promises that no history checked

| Promise | Source | Now checked by |
|---|---|---|
| It keeps serving while servers and the master fail | Brief | `check_availability`. Every earlier checker accepted a cluster that refused all calls during a fault. |
| Reads and writes go on without masters, also through a failover | Guarantees, C++ manual | `lose_all_masters` |
| A server that stays away is replaced, and does no harm when it returns as a paused leader | Brief | `lose_tserver`. Before, health was checked only after a server had returned. |
| The master fails while a repair is half done | Brief | `fail_master_in_repair`. Its timing is random around the repair delay, so not every injection meets a repair. |
| One SQL statement, DuckDB dataset or Polars frame is one snapshot; a frame has one row order | Commands, Python manual | The analytics workload, through the checkers of ordinary scans |
| An export is one snapshot, and `import --create` restores it | Commands | The same |
| Five masters and five replicas survive two failures | Operations | `--replication-factor 5` |
| A scan up to 10 s ahead runs at once, and one further ahead waits | Guarantees | 2% of the future scans lead by up to 12 s. Their rows are checked, but not their duration. |
| Restored files are detected, even if the only witness is down | README | `roll_back_without_witness` |

Still left to other tests: power loss (except on real machines), full, hanging and failing disks, clock
jumps, the release of dropped data's space, roles, memory limits, text imports, the C++ interface, forced
recovery, and the expiry of retry records. The availability probe allows 20 s, so it does not check the
outage figures.

## Findings

| # | What happened | How it was found | Fix |
|---|---|---|---|
| 1 | A filter with a field index and a projection returned wrong rows. | [Reading Arrow's source](outside-assumptions.md) | The filter's columns come first. |
| 2 | `nyala sql` returned the wrong one of two columns that differ in case. | The same, for DuckDB | It refuses the statement. |
| 3 | A pyarrow join with `to_dataset()` crashed the process. | The same | It raises an error. |
| 4 | `cluster check --checksum` stayed unhealthy for 107 s and 123 s, at a load average of 90. | `restart_one_by_one`, `lose_tserver` | A tablet that was dropped during the check counted as unhealthy, and every slow check met one. The check now lists the tables of unhealthy tablets again. This may also explain the first audit's 92.7 s. |
| 5 | Restored files lost writes under load, as documented. At 1c7c313, 20 tablets also had unequal replicas, and 49 still had no leader after 4 minutes. | `roll_back_without_witness` | [restored-files.md](../decisions/restored-files.md) |

My first version of that fault stopped one server, copied another, and killed all of them 10 to 200 ms
later. It passed on the faulty code: with five tablet servers, the other peers had witnessed a later
position. It finds the fault only since it leaves two servers running alone.

### A restore just before an acknowledged write

My own script, on three tablet servers with 24 tablets. C is killed, and the running B is copied. A and B
acknowledge a write, and are killed after a delay. B gets the copy back, and starts with C. A get must fail
or show the write, and must show it once A has started.

Each cell is the number of runs that lost the write. "Undetected" restores overwrite only the changed files
without their times, or replace an ext4 image on a loop device. "Files" are `cp -a`, a rename of the copy, or
the changed files with their times. The delay is 0, or 0 and 0.1 s.

| Restore | Masters | 86ad925 | First fix (aaa53df) | f337ab5, a9406f1 and d8a5a43 |
|---|---|---|---|---|
| Files | Running, or killed too | 4 of 4 | 0 of 24 | 0 of 84 |
| Files (`cp -a`) | Paused before the write | | | 0 of 5 |
| Undetected | Running | 4 of 4 | 0 of 8 | 0 of 38 |
| Undetected | Killed too, 0.1 s later | | 0 of 4 | 0 of 10 |
| Undetected | Killed too, at once | 4 of 4 | 4 of 4 | **1 of 28** |
| Undetected | Paused before the write | | | **10 of 10** |

**The last two rows still lose acknowledged writes under default settings.** The guarantees state both. No
running server then has evidence that separates the restore from a power loss after which A never returns.
Closing them takes either acknowledgements that wait for a third witness, or no recovery without A.

## Reviews of changed checks

| Change | Verdict |
|---|---|
| `restored_disk_with_lagging_peer` restarts the witnesses in half of its injections (da8fd71) | Accepted. No assertion changed, and the other half is the old sequence. |
| Its outage of the masters is 10 s again (e0dc0d7) | Correct: the 4 s had weakened it. |
| The catalog's search tries only the first of interchangeable unknown outcomes (b8c7160) | Sound: it only narrows the orders, so it cannot accept a wrong history. |
| An event loop test queues the termination first (a9638d9) | As strict. The loop starts only after the work has, so the termination still meets running work. |
| Shared setup in two recovery tests and two scrub tests (74ef857) | The same steps and assertions |
| ThreadSanitizer leaves out the test of a signal at start | Was too weak, and is undone: c66c8c9 fixed the lost signal in the product. |
| ThreadSanitizer leaves out the demo | Accepted. It fails only for its fixed rate, and the ordinary build runs it. |
| Bit flips skip empty files; `RollBackAcknowledgement` leaves a kill to its callers | Correct. The new stamp file has no bit, and both earlier callers do the kill. |
| Storage, write window and checksum tests follow new signatures | The same assertions |
| The filter test narrows with `NarrowCodesOrFractions` | As strict: that begins with the old `NarrowCodes`. |
| History: a refused creation is recorded as "refused" instead of "exists" | My change, a rename only. Only `AlreadyExists` counts as that. |
| The test of a partitioned voter hangs a disk for 0.5 s (74fbc73) | Stricter: it now fails without the election rule. |
| Benchmark tests expect the `wide` shape and two new fields | Additions only |

I also read every change to the servers and clients, and found no fault. One was there: after 6e07dc4, a
client with a silent master could report that the masters belong to no cluster. The simulator found it, and
a9406f1 fixed it.

## Runs

On one shared 32-core machine, at load averages of 35 to 110. Seconds are those requested for the load. All
12 checkers passed in every run. Each run injected all 32 kinds of fault, except seed 71, which preceded
`roll_back_without_witness`, and seed 97. Runs at one commit ran side by side.

| Commit | Seed | Seconds | Options | Faults | Writes with a result | Longest wait for health |
|---|---|---|---|---|---|---|
| 86ad925 | 71 | 100 | 5 replicas | | 28,008 | 7.0 s |
| fabb54f | 73 | 120 | Servers under AddressSanitizer and UndefinedBehaviorSanitizer, with no report | | | 22.2 s |
| 74fbc73 | 74 | 150 | 300 tablets | | | 4.9 s |
| f337ab5 | 91 | 720 | | 152 | 432,947 | 7.2 s |
| f337ab5 | 92 | 720 | 600 tablets | 184 | 271,608 | 18.1 s |
| f337ab5 | 93 | 720 | TLS | 222 | 348,796 | 28.8 s |
| f337ab5 | 94 | 720 | 5 replicas | 180 | 298,719 | 9.5 s |
| a9406f1 | 95 | 270 | | 95 | 169,528 | 7.1 s |
| a9406f1 | 96 | 270 | 300 tablets, TLS | 100 | 101,912 | 9.8 s |
| a9406f1 | 97 | 270 | Nine faults that hit masters | 100 | 137,343 | 2.1 s |
| d8a5a43 | 98 | 260 | | 87 | 160,154 | 3.6 s |
| d8a5a43 | 99 | 260 | 600 tablets, TLS | 77 | 80,281 | 12.6 s |
| d8a5a43 | 100 | 260 | 5 replicas | 106 | 105,474 | 4.4 s |

d8a5a43 is the last source change. It limits the repairs in progress to 10,000, which these runs never
reach. From f337ab5 on, the slowest availability probe took 1.4 s.

### Real machines

Another model ran this, and reported the result. At f337ab5, 3 masters and 5 tablet servers ran on their own
virtual machines for 270 s, with seed 81. The faults were six power losses (one tablet server twice, all
masters, all tablet servers, everything twice), four partitions, a pause of 15 s, and 30 s of 10% packet
loss. All checkers passed, on 417,073 records. That mode has no availability probe.

## A second model's review of the audit's own fixes

The guard for columns that differ only in case looked at the statement's text, and so missed a third
column: DuckDB renames `VALUE` to `VALUE_1`, which then hides `value_1`. It also did not cover
`to_dataset()`. Both now refuse the whole table. That change came after the last history run, and only
the Python tests cover it. The cluster check's fix and the history test's changes were accepted.
