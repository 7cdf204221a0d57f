# A damaged log delayed a start by minutes, and SIGTERM did not end it

**Found by** `test_history_under_faults`. `damage_log` flipped one bit per 20,000 bytes of 361 MB of log. The start corrected
them for 119 s, left a SIGTERM pending, and then quarantined the directory, since some records had two flips.

## Causes

| Cause | Cost |
|---|---|
| The search for a flipped bit hashed the whole record for each of its bits. | 32 GiB of hashing for a record of 64 KiB |
| Each file had its own budget for failed searches. | Seconds for each file that stays damaged |
| After a damaged record, a salvage hashed a candidate record at every later byte. | Up to 4 GiB of hashing per batch |
| The parity was tried at every period between the first and the last damaged batch. | Thousands of trials, of which only those that touch both can succeed |
| Only the event loop handled signals, and the start blocks its thread. | |

## Options

| Option | Result |
|---|---|
| Stop at the first uncorrectable record | Rejected. With a summary after the damage, each corrected record saves a replica. |
| Hash a flip incrementally (`BitFlipHasher`) | Built. A bit changes two of XXH3's eight accumulators, so a candidate costs two multiplications per later KiB. The final fold cannot be inverted, so the search stays quadratic, with a far smaller factor. |
| Test the bits that are set in the parity syndrome first | Built. With 800 flips in a file that is 2% of the bits. Another flip cancels about as many, and those need the full search. It also makes a false match of the 32-bit checksum rarer, which fails the whole batch. |
| Those two, and still a budget for each file | **Not enough**, which I had not expected: 22 s for 16 MB in files of 512 KiB. |
| One budget for the log, refunded when the parity restores a file | Built: 1.4 s for the same test. Once it is spent, only the syndrome's bits are tested, so about 2% of the later flips stay. That needs several large records that are lost anyway. |
| The same, but each file may have one failure | Built after a model that wrote none of the code tested it. A spent budget also cost files with only single flips: those that cancel in the syndrome, and all in a file without parity. It adds at most one failed search per file and pass: 2.7 s instead of 0.9 s for the same test, in one run each. The test is `LostRecordsDoNotPreventCorrectionsInALaterFile`. |
| Follow the size fields past damaged records | Built. The bytewise search remains for a damaged size. |
| Poll a cancellation flag in each loop of the start | Rejected: a hung read would still ignore the signal. A start tolerates a crash at any point, so `StartupSignalWatcher` exits from a second thread. |

A salvage now corrects bits too. It had skipped that for its cost, so a log with an unreadable block got no corrections.

## Numbers

A tablet server's log of 179 MB in 12 files, with writes of 512 bytes to 75 KB, damaged as above. Time until the server listens, on a shared machine:

| Build | Seconds |
|---|---|
| 0.4.0, release build, one run | 38.8 |
| This change at `-O1`, with the hasher's keys loaded in its inner loop | 5.6 |
| This change at `-O1`, three runs | 3.2, 3.4, 3.4 |

**Still quadratic.** Placing a 4 KiB burst in one record hashes that record once for each 4,608 of its bytes: 0.2 GB for a record of
1 MiB, and up to 60 GB for one of 16 MiB.

**Tests.** `BitFlipHasherTest`, `WalSectorDamageTest.BitSearchTestsTheBitsOfTheSyndromeFirst` (which counts the tested bits),
`FlippedBitInEveryLargeRecordIsRepaired`, `SalvageAfterDenseBitFlipsFindsEveryIntactRecord`, `StartupSignalWatcherDeathTest` and
`test_signal_interrupts_the_start`. `LogSalvageTest` now destroys a record with two flips instead of one.
