# The duration of the history test

`test_history_under_faults` took 599 s on saturated cores, and once exceeded the 600 s that it then had. Its limit is now 1,200 s,
which hides the cause and does not remove it.

## Where the time goes

The 50 kinds of fault run in sequence, with 69 waits for a healthy verdict with checksums. Two clients keep splitting tablets, and all
keep writing, so the cluster has about 400 tablets after one minute and 1,100 after five. Each poll computed the checksums of all
healthy tablets, also when the survey had already failed the verdict. A slow run thus has more rows and tablets, each poll costs more,
and the polls take the cores from the repair that they await. False verdicts during
[leadership transfers](../bugs/cluster-check-reports-a-leadership-transfer-as-an-outage.md) added polls.

One run each, on 8 cores of a 32-core machine with a load average of 55 to 100. The load differed, so the gain is uncertain.

| | Recording | Waits for a verdict | Longest wait |
|---|---|---|---|
| Checksums in every poll, and the false verdicts | 314 s | 161 s | 18.9 s |
| Checksums in the first poll and after each healthy survey | 304 s | 133 s | 9.3 s |

## Options

| Option | Result |
|---|---|
| Poll without checksums until the survey is healthy | Chosen. Each wait still begins and ends with a comparison, and a mismatch is final. |
| Divide the kinds of fault among parallel tests | Not tried. Each part would need its own cores and disk space, and fewer faults would meet the damage that earlier ones left. |
| Limit the number of splits | Rejected, since it shrinks the workload. |
