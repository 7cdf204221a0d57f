# A user's handle of a dropped table gave `PermissionDenied`

**Found by.** An independent model tester. A program that opens its table again after `NotFound` stopped instead.

**Cause.** The tablet servers' policy lists the tables that grants cover. A dropped table leaves that list before its replicas are deleted, so they refused every user in between.

**Fix.** The policy also lists the last 256 dropped tables, so their users get the same answers as an admin. That list is separate, because a recovery of
the masters takes the first one as evidence that a table still has its name.

**Failed first.** A sealed tablet counted as absent for a user who would be refused. Followers that had not applied the seal still refused, and a write
ended with an unknown outcome, since only the sealed tablet can say that it never applied it.

**Test.** `GrantsTest.HandleOfAReplacedTableGivesNotFound`.
