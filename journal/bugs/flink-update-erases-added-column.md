# A running Flink job erased a column that was added after its start

The [redesign of the sink](../decisions/flink-retractions.md) has replaced the code and tests below, and closed what they left open.

**Found by.** A model that tested the clients and wrote none of the code. The model that fixed it found the idle case.

**Symptom.** An outer join wrote all columns of a table. A column was added and filled while it ran, and 70 of 100 rows
lost their values. The job succeeded.

**Causes.** The sink sent a `DELETE` at once while it believed that it wrote all columns, and revised that belief only if a
retraction waited. Also, its client learns of an alteration only from a tablet's reply, so after an idle period even an
`UPDATE_BEFORE` was sent as a delete if the timer fired before the new row arrived.

**Fix.** Every retraction waits for the timer. Before the sink releases retractions because it writes all columns, it gets
one of their rows, which makes the client adopt the tablet's schema, also if the row is missing.

**Rejected.** Checking the cached schema more often leaves the idle case. Opening the table again would make deletes
depend on the masters.

**Tests.** `NyalaSinkTest.updateKeepsColumnThatWasAddedToRunningJob` and `timerReleasesDeletesBesideAnInvalidKey`.

**Cost.** A sink that writes all columns and has retractions blocks for one get in each `sink.max-buffer-delay`.

**Limit.** If a column is added, and a retracted row's value is written, between that get and the arrival of the deletes,
the value is erased. Closing that window needs a delete that is conditional on the schema version.

**Review.** A model that tested this fix and wrote none of the code found that a job could not be cancelled while the
get's tablet was unavailable: 57 s instead of 0.05 s, since a native get ignores interrupts. It now runs on a thread of its
own. Test: `jobWithRetractionsIsCancelledWhileItsTabletIsUnavailable`.

**Expected failure.** `knownIssueBufferedDeleteErasesAddedColumn` shows the limit. It uses the release of retractions above the heap
limit, whose deletes stay in the writer for up to `sink.max-buffer-delay` after the get.
