# One unreadable log block hid 128 KiB of records

**Finder.** A model that tested forced recoveries and wrote none of the code. It failed two blocks of a loop device under ext4.
Earlier tests had injected the errors above the kernel.

**Symptom.** A lagging disk had the entries of those blocks, but the recovery kept only 100 of 3,100 rows.

**Cause.** The salvage retried each block through the page cache, which fails a whole folio. The manual's `dd` command for copying
a damaged log did the same. On a full disk, that command also produced a file of zeros and exited with 0.

**Fix.** A block that the cache cannot read gets one direct read. The cache is still tried first, because it may hold a block that
the device has lost. The command uses `iflag=direct`, and replaces the log only after a complete copy.

**Test.** `UnreadableBlockDoesNotHideTheOtherRecordsOfItsFolio` salvaged 8 of 40 records without the fix.

**Cost.** Five reads of an unreadable block instead of four.
