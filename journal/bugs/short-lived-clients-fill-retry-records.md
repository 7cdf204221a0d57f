# Short-lived clients cut everybody's retry records to 30 s

**Found** by models that tested clients and consensus and wrote none of the code. After 44 jobs with one client each had
written to 2,000 tablets, new clients were refused for 30 s. A write behind a network outage of 45 s lost its outcome.

**Cause.** Only a later write carried a writer's watermark, so each client left a record on every replica of its last
write for 10 minutes. Over the budget, the server raised its one retry floor, which expires the writes of all writers.

**Fix.**

- When its last write is resolved, a client sends its watermark to each server that holds 32 of its records or more.
  `WriteTest.ResolvedWriteToManyTabletsLeavesNoRetryRecords` fails without it, and
  `ExactlyOnceTest.WatermarkWithoutAWriteReplacesTheRecordDurably` checks that a late duplicate is still refused.
- For clients that do not, a server over its budget raises the watermarks of the largest holders instead of the floor.
  `ExactlyOnceTest.RecordsOverTheBudgetExpireOnlyForTheLargestWriters`.

**Rejected.** Sending the watermark in `Close()`: that call would have to wait for servers, and worker processes often
end without it.

**Cost.** One small request per server after a synchronous write to many tablets.

**Remaining.** The watermark is not in the tablets' logs, so a log replay brings back the records since the last
checkpoint, and a server that was down never gets it. The second rule frees those once they are 30 s old.

**Packing.** Killed clients, old clients and replays still filled the budget. A server over it now first packs each tablet's
records into three varints: a small writer number, a timestamp difference and the sequence number. By calculation that is
7 to 9 bytes instead of 80. Outcomes stay exact, and no stored format changes.
`ExactlyOnceTest.RecordsOfVanishedWritersArePackedAndLastTheirLifetime` holds four times the budget for 6 minutes, through a
replay and a checkpoint. Without packing, its writers are refused. No seed of the simulator reaches the budget, so those with
a small memory limit always pack.

| Rejected by reasoning | Reason |
|---|---|
| Never expire early, and only refuse new writers | A burst of killed clients would stop every new client for up to 10 minutes, which is worse than an unknown outcome |
| A set of applied sequence numbers per writer, in the shared state | That state is logged with each summary and checkpoint, so megabytes would be written every second |
| One bit per write | A retry would get another timestamp than the write's |
| Watermarks in the tablets' logs | One more entry in every tablet for each synchronous write, and killed clients send none |
| Records on disk | Unbounded, but a duplicate check and a snapshot would have to read files. Not built. |

So the early expiry remains, as the limit at about ten times as many records. Many clients with one record each gain nothing.

**A seed that the new requests shifted.** Seed 114 then failed, because the simulator's damage to a master caused no
quarantine. `DestroyLastSummary` erased the log from the last record on, which in a padded batch includes the sync marker,
so recovery rightly saw a torn write. It now keeps the marker. A first guess, a kill during the sync, was not this seed's
cause, but has the same effect and is handled too.
