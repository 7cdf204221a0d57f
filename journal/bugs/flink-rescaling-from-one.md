# A Flink sink could not be rescaled from or to parallelism 1

**Found by.** An independent model tester, with `flink_rescaling_from_one_refused`.

**Cause.** The sink of an updating query omitted its shuffle at parallelism 1, and Flink derives operator IDs from the chaining.

**Fix.** It always shuffles. That alone would refuse the savepoints of 0.5.0 at Flink's default parallelism, so `SavepointLayout` reads the savepoint's
metadata, and omits the shuffle if that sink had none. The new graph's sink has a suffix in its name, which the metadata stores.

An independent model tester found that the first version took the sink of another statement on the same table for one of 0.5.0, so an unchanged statement set
could not be restored. A sink with the suffix now decides (`statementSetThatWritesOneTableTwiceIsRestored`).

The same tester found that an application with high availability failed its failover once the savepoint was deleted, because it runs `main()` again. An unreadable
savepoint is now only logged (`graphIsBuiltWithoutItsSavepoint`). A wrong guess makes Flink refuse the restore, and loses nothing.

**Still open.** A job that was submitted with a higher parallelism, and that the adaptive scheduler scaled to 1, has no suffix. Its restore with parallelism 1 is
refused unless `sink.shuffle-serial-input` is true.

**Rejected.** A fixed UID does not help, since the ID of the operator before the sink changes too.

**Cost.** A job with parallelism 1 serializes its rows once more. One that descends from such a savepoint of 0.5.0 still cannot be rescaled.

Savepoints that the jar of 0.5.0 had taken were restored twice: of a copy at parallelism 1 and 2, a `GROUP BY`, and inserts with and without `sink.parallelism`.

**Tests.** `RestoreTest.changelogCopyIsRescaledFromAndToOne` and `changelogCopyWithoutShuffleIsRestored`.
