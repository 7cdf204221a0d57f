# Three losses in the redesigned recoveries

An independent test of both recoveries found these by reading, and reproduced each with real servers and a control.

| Trigger | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| `cluster recover` with masters of 0.4.0, an upgraded corrupt source, and an older intact survivor of 0.4.0 | The only intact replica was deleted: 2,000 of 2,001 rows. A cluster of one release kept them. | Only new masters checked that the survivors retain, and the source no longer read 0.4.0's `is_intact`. | The source refuses after a failed join unless the request sets `retains_replica`. | `FailedJoinIsRefusedUnlessTheOtherSurvivorRetainsItsReplica` |
| `master recover` after an upgrade from 0.4.0. A server joined after the copy, had only unreplicated tablets, and has been dead for long enough to be nobody's witness. | The whole table was omitted for good, although the server was named and had 2 of 8 tablets. | The witness records of 0.4.0 have no address. Without a lost server, an incomplete range counted as a remainder. | A range with rows in an unsealed tablet that has its majority is in use. The command refuses until the missing buckets appear, or a server is named. | `BucketOnAnUnknownServerIsAwaitedUntilAServerIsNamed` |
| `master recover` after a listed tablet has moved to servers that then quarantined it | It was replaced by an empty tablet: 250 of 1,000 rows. | Its voter in the copy had deleted it, and the quarantined configuration was ignored. | That configuration counts if no replica is left and all of its members are lost. | `QuarantinedReplicaThatMovedAfterTheCopyIsKept` |

**Rejected.** Reading `is_intact` again: a damaged survivor of 0.4.0 would still delete the rows that only it has. Counting only a name that
matches no known server: the unknown server may have a successor at its address.

**A wrong guess.** That a voter which crashed before a tablet's creation would make a live tablet look deleted. The creation waits for it.
