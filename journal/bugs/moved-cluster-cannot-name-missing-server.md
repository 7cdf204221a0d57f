# After a move, a server that did not return had no name

**Found** by an independent model tester, as a regression of [the separation of a copy from its original](copy-takes-over-its-original.md).

**Symptom.** All servers got new addresses, and one master stayed down. `nyala master remove` answered "is not one of the masters A,,B", and the verdict
stayed degraded. A missing tablet server was listed without an address.

**Cause.** A relocated server erased its stored addresses, so that it could not dial its original. They were also the only names of the masters.

**Fix.** A master keeps them in its identity, apart from those that it dials. `MasterContext::GetServerName()` gives the current address, the former one,
or the server ID, which a master that was added after the move shows. Messages and commands use that name. The cluster's status marks such servers, so that
`nyala cluster check` does not survey the original's server, which has the same ID.

**A second bug, from a review.** A relocated tablet server ignored the addresses in configuration entries for good, since only a master ends its
relocation. And a master whose relocation had ended accepted those from before it. The entry's timestamp now decides. Neither effect was reproduced.

**Tests.** `CopiedClusterTest.Missing*` and `RelocationEndsOnEveryServer`.

**Cost.** `nyala cluster check` of release 0.5.0 ignores the mark, and asks the former address for its status.
