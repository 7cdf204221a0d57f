# Added columns took merges and scans past the memory limit

**Found** by a model that tested the documented limits and wrote none of the code.

**Symptom.** After 997 columns were added, the first merge took all replicas to 160 to 185 MiB of 128. Eight scans of a column with a
default of 16 KiB took servers to 321 to 468 MiB of 256.

**Cause.** A block's size bounds only what it stores. The merger filled each missing column at 8 bytes for each row of each input. A scan
copied a default for each row, up to an excess of 32 MiB per page that did not follow the memory limit. A block of `bool` columns had the
same fault without an alteration: it was sized at one byte for each cell, and decodes to eight.

**Fix.** The merger keeps one row of a missing column. A writer ends a block by its decoded size. A page's copies of defaults take at most
twice its requested size or two blocks, and the general excess is at most a sixteenth of the memory.

**Rejected by reasoning.** Lowering only the general excess: admission reserves the requested bytes, so many small requests would still
each add the whole excess.

**Tests.** `MergeMemoryTest.AddedColumnsTakeNoMemoryForEachRowOfAnInput`, `MemoryBoundTest.CopiesOfADefaultTakeAtMostTwoBlocks`.
