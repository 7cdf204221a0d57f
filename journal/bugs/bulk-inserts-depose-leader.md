# Concurrent bulk inserts deposed their leader

**Found** by a model that tested overload and wrote none of the code. 32 clients each inserted 500,000 narrow rows into one
tablet, and all timed out after 60 s.

**Cause.** One evaluation covered a tablet's whole queue, here 64 MB or 3 million rows, in one task of the loop. The leader
was silent for seconds and lost its leadership, and its successor started over.

**Fix.** An evaluation covers about 1 MiB of the queue, and `EvaluationPacer` lets all tablets together evaluate about as
much per iteration of the loop. Requests below 16 KiB never wait. All 32 inserts now succeed, in 35 s on a loaded machine,
or 7 s with 24 tablets. `IsolationTest.BulkInsertsAreEvaluatedInSeveralIterationsAndSeeEachOther` covers it.

**Cost.** Large inserts into one tablet share fewer reads of its segments.
