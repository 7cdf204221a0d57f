# Without masters, a scan lacked a range whose drop a restore had undone

**Found** by an independent model tester, as a regression of [the fix for rolling tables](rolling-scan-needs-masters.md).

**Symptom.** A client knew the drop of a range. All disks were restored from earlier copies, and the client reached only the tablet servers. Its scans succeeded without the rows of that range.

**Cause.** The tablets of the last ranges prove that no range was added after the client's version. Nothing proved that this version was still part of the table's history.

**Fix.** A restore of all disks restarts every process. If the scan may match a dropped range, it asks those tablets' leaders for their uptime. One of them must have run since the start of the
client's last request that the leader master has answered. Otherwise the scan waits for a master, and gives `Unavailable`. Only durations are compared, so no clocks need to agree.
The client takes the longer of its monotonic and its wall time, since the first stops in a suspended machine.

| Rejected without a trial | Why |
|---|---|
| Log each drop in one tablet, and require that record | The record's tablet can leave the last ranges or be dropped, and an expiry would wait for it. |
| Require the cached version in the tablet servers' descriptions | Each addition would go to every server of the table, and rewrite its file. |
| Require a server that is older than the drop | After a rolling restart, scans would need the masters until the next expiry. |
| Always report the uptime | It adds bytes for each tablet of every scan. |

**Tests.** `UndoneDropTest`. `ScanWithoutMastersMissesNoRange` fails without the fix; the others show that a lost master, or earlier restarts, cost nothing.

**Cost.** If the leaders of all those tablets have restarted since the client's last answer from a master, as after a power loss from which no master returns, such a scan fails although nothing was restored.
`GetTimestamp` has two new fields, which are used only from feature level 5.

**Remains.** Machines that resume from old memory images keep their uptime. That is a design limit.
