# Two kinds of documented log damage were not repaired

**Found by** a model that tested storage and wrote none of the code (`storage/log_damage_within_limits`).

**Symptom.** With one replica, rows were lost after the loss of the block with the end of a file's batches, and after one
flipped bit in each of 12 records of 60,000 bytes.

**Causes.** The sync marker and the parity shared a block with the last batch. All searches for flipped bits shared a budget
of 64 GiB of hashing, which three large records use up.

**Fix.** Batches now [end at a sector boundary](garbled-sector-loses-write.md), which covers an aligned block. An unaligned range
could still include the end of the batch, the marker and the start of the parity, so both are written twice. The copy is
verbatim: its checksum is that of the first position, so 0.3.0 does not mistake it for a later header. Only failed searches
now count against the budget, and each file has its own.

**Tests.** `WalSectorDamageTest.RangeThatIncludesTheSyncMarkerIsRepaired` and `SuccessfulBitSearchesUseNoBudget`. The script
first writes until the batches end in the middle of a block, which no longer happens. It was run without that condition.

**Cost.** One more page is written with each sync. A start needs up to a few seconds for each large record with a flipped bit.
