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
| 5 | Restored files lost writes under load, as documented. At 1c7c313, 20 tablets also had unequal replicas, and 49 still had no leader after 4 minutes. | `roll_back_without_witness` | [restored-files.md](restored-files.md) |

My first version of that fault stopped one server, copied another, and killed all of them 10 to 200 ms
later. It passed on the faulty code: with five tablet servers, the other peers had witnessed a later
position. It finds the fault only since it leaves two servers running alone.

### A restore just before an acknowledged write

My own script, on three tablet servers with 24 tablets. C is killed, and the running B is copied. A and B
acknowledge a write, and are killed after a delay. B gets the copy back, and starts with C. A get must fail
or show the write, and must show it once A has started.

| Restore | Masters | Lost at 86ad925, delay 0 | Lost after the fix, delay 0 | The same, 0.1 s |
|---|---|---|---|---|
| `cp -a` of all files | Either | 4 of 4 | 0 of 4 | 0 of 4 |
| Rename of the copy; or only changed files, with their times | Either | | 0 of 8 | 0 of 8 |
| Only changed files, without their times; or an ext4 image on a loop device | Running | 4 of 4 | 0 of 4 | 0 of 4 |
| The same | Killed too | 4 of 4 | **4 of 4** | 0 of 4 |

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
