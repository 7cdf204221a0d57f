# Long keys exceeded the memory limit

**Found** by a model that tested limits and wrote none of the code. With 600 MB of 30 KB keys and a limit of 128 MiB, the
servers reached 235 MiB, and 379 MiB in a replica checksum.

**Cause.** A segment's index has two keys per block, and a block held about a dozen such rows. The index was a sixth of the
data, and reads and merges load it whole.

**Fix.** Between two blocks with long keys, the writer stores the shortest string that lies strictly in between. Readers,
also those of 0.3.0, use these keys only as bounds, so the format's version stays. The same run peaks at 101 MiB.
`TabletStoreTest.IndexOfLongKeysIsSmallAndFindsEveryRow` fails without it.

## Keys with a long common prefix

**Symptom.** Keys that share 30 KB have no short separator. Servers limited to 128 MiB still reached 269 MiB.

**Fix.** From feature level 3, the index truncates keys at 512 bytes, and rounds a last key up, so both remain bounds.
`GetKeyBounds()` reads the exact keys from the block's key page, and caches them as an entry of their own. Only a
segment with such a key has format version 3. The same run peaks at 95 MiB.

| Rejected on paper | Reason |
|---|---|
| Prefix compression of the index | If each dozen rows have their own long prefix, the index still holds a whole key per block. |
| Overlapping bounds alone | A lookup and each scan page would read every block with that prefix. |
| Exact keys from the page cache | Each insert would decode about ten key pages per segment. |

**Test.** `TabletStoreTest.IndexOfKeysWithLongPrefixesIsSmallFromFeatureLevel3`. The model tests also passed 600 seeds with
`max_index_key_bytes` between 1 and 14.

**Cost.** Where keys share over 512 bytes, each step of a lookup's binary search decodes a key page unless its bounds are
cached, and a scan decodes each key page once more. That time was not measured. If such a block is damaged, only the first
512 bytes of its key range are known. Older segments keep their indexes until they are merged.
