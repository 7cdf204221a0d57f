# An ordered scan loaded most of a table into the client

**Found** by a model that tested the documented limits and wrote none of the code.

**Symptom.** The first 1,000 rows of a table with 1,000 hash buckets took 709 to 761 MiB in the client.

**Cause.** The client asks each tablet for a share of its buffer, but a page ended only after a whole block of 1 MiB, and the
overlapping blocks of the other segments.

**Fix.** An ordered page stops at twice its requested size. The scan then lists the next keys, measures four rows, and reads as many as fit.
Clients of any release gain from it.

**Rejected by reasoning.** Cutting the page after it is sorted is simpler, but would decode 1 MiB for each 32 KiB that it sends.

**Test.** `MemoryBoundTest.OrderedPageHasAboutItsRequestedSize`.

**Result.** The client's peak rises by 12 MiB.

**Cost.** One server with 1 GiB on a busy machine, three alternating runs of each version:

| Ordered scan | Server CPU before, s | After | Time before, s | After |
|---|---|---|---|---|
| 4 tablets, 3 million narrow rows | 0.40 to 0.46 | 0.44 to 0.54 | 0.34 to 0.42 | 0.37 to 0.45 |
| 4 tablets, 150,000 rows of 1 KB | 0.20 to 0.39 | 0.21 to 0.23 | 0.20 to 0.30 | 0.19 to 0.20 |
| 500 tablets, 5 million narrow rows | 0.83 to 0.99 | 1.89 to 2.01 | 1.8 to 2.0 | 2.1 to 2.4 |
| 200 tablets, 300,000 rows of 1 KB | 0.54 to 0.63 | 1.15 to 1.40 | 0.53 to 0.77 | 0.60 to 0.84 |
| The first 1,000 rows of 4 tablets, 50 times | 0.38 to 0.43 | 0.21 to 0.25 | 0.24 to 0.30 | 0.14 to 0.25 |
