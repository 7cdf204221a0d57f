# A slow page of a query was restarted until the scan timed out

**Found by** a model that tested under load and wrote none of the code (`stress/slow_scan_page_restarts`).

**Symptom.** A filter of 4,000 substrings over one tablet of 4 million rows timed out on a healthy cluster.

**Cause.** A page ended after 8 million rows or at its size, but at no time. The client repeats a request after 5 s of silence.

**Fix.** The page of a query ends at the first block after 0.5 s. A memtable that is read in write order cannot end a page,
so after another 0.5 s the page is read again in key order.

**Test.** `TabletStoreTest.PageOfASlowSinkEndsInTime`.

**Cost.** A slow query sends more partial results. One block, or one page of an ordered query, is still evaluated whole.
