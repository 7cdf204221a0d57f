# A merge wrote a large default once per row

**Found by** a model that tested storage and wrote none of the code (`storage/large_default_fills_disk`).

**Symptom.** A table of 6 MB got a column with a default of 20,000 bytes. Each merge needed 20 GB, filled the disk and
was repeated.

**Cause.** The merge counted each copy towards the block's 1 MiB, and a dictionary held at most 16 KiB.

**Fix.** A merge stores a default of 256 bytes or more once per block, as the first entry of a dictionary page, and does
not count its copies. A scan counts them before it makes them. The format is unchanged. The table now takes 16 MB.

**Rejected on paper.** A larger dictionary alone leaves 52 rows per block, and 400 MB. Leaving the column out of the output
fails as soon as one input has it.

**Test.** `TabletStoreTest.MergeStoresALargeDefaultOncePerBlock`.

**Cost.** A lookup in such a block decodes the column's other values too, at most 1 MiB.

**Review.** A model that reviewed this fix and wrote none of the code found `shared_default_exceeds_memory_after_rollback`: 0.3.0
reads these blocks, but a scan page then took 480 MiB. They now need feature level 3. Test:
`TabletStoreTest.MergeSharesNoDefaultBeforeTheUpgradeIsFinalized`.
