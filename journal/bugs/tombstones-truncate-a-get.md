# A large get of deleted keys failed with "the encoded row is malformed"

Found by seed 4900148, with only faults of power and of the log, in the purge workload's final get. No release has the bug.

**Cause.** A lookup returns an empty string for each row past its byte limit, and the get ends its response before the first of them. In a table
with a version column, the sum over a lookup's slices included tombstones, which neither the storage engine nor the get counts. So the lookup
reached the limit first, and the response held empty values. The client refused them as `DataLoss`. The first guess, that a purge had left
a tombstone without its version, was wrong.

**Fix.** The slices leave tombstones out of that sum. The memory budget still counts them.

**Test.** `VersionLookupTest.TombstonesDoNotCountTowardsTheByteLimitOfAGet` fails without the change.
