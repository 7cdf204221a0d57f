# An ordered scan loaded most of a table into the client

**Found** by a model that tested the documented limits and wrote none of the code.

**Symptom.** The first 1,000 rows of a table with 1,000 hash buckets took 709 to 761 MiB in the client.

**Cause.** The client asks each tablet for a share of its buffer, but a page ended only after a whole block of 1 MiB, and the
overlapping blocks of the other segments.

**Fix.** An ordered page stops at twice its requested size. The scan then lists the next keys, measures four rows, and reads as many as fit.
Clients of any release gain from it.

**Rejected by reasoning.** Cutting the page after it is sorted is simpler, but would decode 1 MiB for each 32 KiB that it sends.

**Test.** `MemoryBoundTest.OrderedPageHasAboutItsRequestedSize`.
