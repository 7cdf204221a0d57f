# jemalloc in nyalad

**Problem.** Under `dense/freight`, `perf` put glibc's malloc and free at about 23% of the event loop,
most of it in `_int_malloc`. A tablet write allocates a few buffers of 0.5 to 4 KiB, which is above
glibc's per-thread cache, so each one searches the bins.

Single runs at 250,000 rows/s on a machine shared with other work (load average 75 to 120):

| Allocator | Rows per server CPU-second | Peak RSS, MiB | Allocator's share of the process |
|---|---|---|---|
| glibc, four arenas | 55,900 | 557 | about 16% |
| jemalloc 5.3, preloaded, defaults | 71,300 | 634 | 5.2% |
| tcmalloc (gperftools), preloaded | 77,900 | 692 | 4.8% |
| jemalloc, linked, two arenas, 2 s decay | 55,700 | 554 | not in the top 15 symbols |

The first column of figures is mostly noise, as the last row shows: a busier machine forms larger
batches, which cost less per row. An earlier comparison (63,300 and 69,200 against 63,800 and 59,900)
could not tell the allocators apart either. The profile share was the only stable signal, and it
decided the matter.

**Choice: jemalloc.** It matches tcmalloc in the profile and returns free pages by itself. mimalloc was
not tried, because Debian ships no static archive of it. The same commit keeps four slots in an idle
Raft log, and builds frames from 28 KiB pieces instead of one growing string; their gains were not
measured separately.

Free pages are now kept for 10 s: see compaction-pacing.md. Transparent huge pages failed: see page-cache.md.

## Larger thread caches

jemalloc is 6.5% of the servers' samples under `dense/freight` at 250,000 rows/s. With
`tcache_gc_incr_bytes:2097152,tcache_nslots_small_max:1024,tcache_nslots_small_min:64,tcache_nslots_large:32`
it was 4.8%, and the peak RSS rose from 561 to 595 MiB (one run each). That was not adopted: the setting is
fixed before `--memory-limit` is parsed, and a server with 64 MiB has no room for it.
