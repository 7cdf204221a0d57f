# Read errors at a start dropped intact log records for good

**Found by** a model that tested durability and wrote none of the code (`durability/flaky_reads_at_boot_lose_rows`).

**Symptom.** The tablet servers restarted while 80% of their log reads failed. Each rebuilt its log without the blocks that
failed four times. Afterwards no tablet had a leader, and a forced recovery gave a third of the rows.

**Cause.** A rebuild was final. Nothing read `damaged-log-*` again.

## Options

| Option | Result |
|---|---|
| More attempts, with delays | Rejected: a longer outage defeats any number. |
| Never rebuild after a read error | Rejected: one bad sector would stop the server, although its peers have the records. |
| Keep the rebuild, and make it reversible | Built |

While a replica lacks records, each start reads the damaged logs again. If they now give it a longer log, or its checkpoint,
the log is rebuilt once more. That never replaces an entry, so it cannot undo an acknowledgement. A running server also
retries, while such a replica has no leader, and restarts when fewer blocks fail. It keeps all extent files of its start until
then, since an unreadable checkpoint may name them. Real damage together with read errors now ends the process, where it
could cause a quarantine.

A quarantined log was read only once, too. It is now read again until it gives no errors, and a recovery waits 30 s before
they count as damage. An import fails if it reads less than the inspection did.

**Tests.** `SalvageRecoveryTest.LogBlocksThatBecomeReadableAreRestored` and `InspectionWaitsForReadErrorsToPass`. The
simulator has the fault `passing_read_errors`, on all servers at once.

**Cost.** While a replica lacks records, a start reads its logs two more times. A server may restart by itself.
