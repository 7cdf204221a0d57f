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

**Cost.** Such a start reads one batch again.

## Without direct I/O

**Found by** the author of the fix above, a model, which listed it as a cost.

**Symptom and cause.** A file system without `O_DIRECT` answered the comparison from its cache. A batch whose sync had failed was not
stored again while the disk was full, so a later power loss could take it after the server had used it.

**Fix.** The start evicts the file with `POSIX_FADV_DONTNEED` and compares it a second time. The pages of a failed sync are clean, so they
are evicted, and the start has the batch in its own memory. On ext4 over a loop device whose writes failed, a buffered read gave
the new bytes before that call and the old ones after it.

| Rejected option | Reason |
|---|---|
| Rewrite the batch if `O_DIRECT` is refused | It brings back the first bug. |
| Evict only if `O_DIRECT` is refused | A file system can accept the flag and still use its cache. |
| Evict before the first comparison | A partial write to a block that the device cannot read would then fail. |

**Test.** `WalSectorDamageTest.StartOnAFullDiskWithoutDirectIoMakesTheBatchOfAFailedSyncDurable`. The whole sequence was run only on the simulated disk.

**Cost.** Such a start reads the batch once more, and syncs once more. A cache outside the kernel's page cache, as in a FUSE daemon, is not evicted.
