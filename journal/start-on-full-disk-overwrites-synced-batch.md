# A start on a full disk overwrote a synced batch

**Found by** the simulator, in seed 7402985, in a run of fresh seeds.

**Symptom.** A server with a full disk lost power twice, the second time during its start. It then found a synced batch
damaged, and quarantined its replicas. Had the first power loss also taken the copy of the sync marker, the batch would have
been discarded as a torn write, although it was acknowledged.

**Cause.** A start that finds no marker stores the last batch again, because a failed sync leaves pages that are readable but never
written. It copies the file, but on a full disk it [wrote in place](garbled-sector-loses-write.md), and the second power loss
garbled that sector.

| Option | Result |
|---|---|
| Accept the marker's copy as proof of the sync | Rejected: it fixes this seed, but not the silent case without either marker. |
| Refuse to start on a full disk | Rejected: a full server must start, so that tables can be dropped. |
| Sync, compare with direct reads, and write only the blocks that differ | Built. A block that the device lacks was never acknowledged, or is damaged already. |

A first guess was that the marker's copy had been mistaken for a later header. It was read correctly.

**Tests.** `WalSectorDamageTest.GarbledSectorInAStartOnAFullDiskLosesNoSyncedRecord` fails without the fix.
`StartOnAFullDiskMakesTheBatchOfAFailedSyncDurable` fails if the comparison reads the page cache. For it, the simulated disk's
direct reads now return what a failed sync has left on the device.

**Cost.** Such a start reads one batch again. A file system without `O_DIRECT` answers from its cache, so there a batch whose sync has
failed is not stored again while the disk is full, and a later power loss can damage it.
