# A change stream of keys with a long common prefix took quadratic time

**Found** by a model that tested the core and wrote none of the code.

**Symptom.** With a common prefix of 1,500 bytes, a stream caught up on 17,000 of 200,000 versions in 30 s, and on all in 3.6 s without it.

**Cause.** `VersionCollector` compared a page's key range with the index's keys, which are truncated at 512 bytes. All blocks then had the
same bounds, so each page decoded all of them.

**Fix.** It searches each segment for the page's first key, as scans do, and merges the segments' blocks by their complete bounds. Those are
loaded only for the blocks that the page reaches. A page also no longer sorts all blocks of its window.

**Test.** `VersionPageTest.KeysWithALongCommonPrefixAreNotReadForEachPage`.
