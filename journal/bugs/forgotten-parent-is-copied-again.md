# A forgotten split parent was copied again, and the checker missed a vote

Found by seed 77004 of c8e06cdc: "the vote in term 2 is lost".

**Cause.** Two of a split parent's three servers were cut off for 15 s. The third campaigned, and voted for itself. The catalog then forgot the
split, and that server deleted its replica. After the partition, the other two elected a leader in the same term, which gave it a new copy.

This is harmless, as it is for a dropped tablet. No write follows a split, a server without a replica does not vote, and the copy's source was
elected by a majority of the intact logs. The masters delete the replicas again.

**Fix.** The checker exempts a parent once the catalog has forgotten it. An exemption from the split on was rejected, since it would
hide the loss of an acknowledged split entry.
