# A read with a short timeout reported `DataLoss` although two replicas were intact

Found by the history test, which damaged the extents of one server. The fix for tablets without an intact replica caused it.

**Cause.** A read gave `DataLoss` if its last attempt had met damage, even while that leader was handing over.

**Fix.** The damage must have lasted for over 3 s of that read. A shorter read gives `Unavailable`, with the same cause in its message.

**Test.** `DataLossTest.BriefReadOfACorruptTabletIsUnavailable`.
