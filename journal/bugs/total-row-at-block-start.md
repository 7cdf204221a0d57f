# A subtotal row at the start of a block was stored

Found by a model that reviewed the fixes to imports and wrote none of the code, with `total_row_at_block_start`.

**Symptom.** `Subtotal,999999` was stored if it started a 4 MiB block, and made the key column text.

**Cause.** The check for a number above the label saw one block only.

**Fix.** If a block starts with such a label, the previous block is parsed again for its last row.

**Tests.** `test_subtotal_row_is_rejected_in_any_block` in `tests/python/test_file_ambiguities.py`. **Cost.** One
more block stays in memory.
