# Bulk file traffic stays out of the page cache

**Problem.** `dense/freight` held 400,000 rows/s for about 30 s and then fell behind, with no fault. The
slowest write of each 3 s of a 45 s run, in ms:

```
104 70 66 68 99 40 58 54 170 238 7209 10224 10879 9830 7733 4850 1901
```

It first showed as a 15 s pause that did not recover in three of six runs, because the victim resumes
23 s into that workload.

**Wrong guesses.** That the catch-up saturates the survivors: pacing it gained nothing, and the control
above has no fault. That the disk is saturated: the run averages 0.73 GB/s, and the disk takes twice that.

**Cause.** The run writes 30 GB, and every byte took a page that the machine had never touched, or had
returned to its host. On a virtual machine, that first touch is a fault in the host.

| `dd`, 1 MiB blocks | Rate |
|---|---|
| Buffered, new file | 0.5 GB/s |
| Buffered, the same file again | 3 GB/s |
| `O_DIRECT` | 1.4 to 1.9 GB/s |

**Options.** Single 45 s runs on one 32-core virtual machine:

| Variant | Rows/s | Write p99 |
|---|---|---|
| Everything buffered | 240,000, with failed requests | |
| Synced log pages are dropped (`POSIX_FADV_DONTNEED`) | 342,000; falls behind at 38 s | |
| Extent pages are dropped too | 401,000 | 2.5 s |
| Extents use `O_DIRECT`, and replicas are flushed once they pin 768 MiB of log | 408,000 | 0.29 s |

**Choice: the last.** Flushes, compactions, copies and the scrub touch each byte once, so they bypass
the cache. Queries read through it, without read-ahead, so it holds only what they use. Log files are
recycled sooner, and so stay on the same pages. The last row's two changes were not measured apart.

**It broke scans of small tablets.** With 4,000 tablets, `scan-flushed-4000-tablets` fell from 51 M to
between 1.7 and 3.7 M rows per CPU-second: each extent is a few KiB, and cost one device request in the
first scan and another in each compaction. Extents below 128 KiB now stay cached, which gives 45 M.

**Transparent huge pages for the heap** (`thp:always`) were meant to make first touches rarer. They gave
149,000 to 249,000 rows/s.
