# A copy of a cluster took over its original

**Found** by an independent model tester, on real processes.

**Symptom.** All data directories were copied, and started at other addresses with their own `--masters`, before the original's tablet servers. Those
then quarantined their current data, and the copy's servers took their replicas.

**Cause.** The copy has the same IDs, and called its witnesses and peers at their stored addresses. They accept whichever boot comes first.

**Fix.** A server stores its address and `--masters`. If both are wholly new at a start, it cancels its stored addresses, and learns them again from its masters.
Such a master also gives no command or client an address from the catalog until that server has sent it a heartbeat. That lasts across restarts, until all
of the catalog's servers have done so.

**Missed at first,** and found by a second tester. The replay of a configuration entry restored a learner's address, so a relocated server ignores those. A missing
witness's empty address counted as another machine, and became the sole witness of a cluster on one host.

**Rejected, without a trial.** A new cluster ID, derived from `--masters`, would split a cluster that has really moved if two servers spell the list differently.

**Tests.** `CopiedClusterTest`.

**Cost.** A server that moves while all masters move cannot start without them.

**Open.** The copy keeps the cluster ID, so a list with masters of both is not detected. A master that is added to the copy trusts the catalog's addresses.
