# A scan could not be read again after a column was added or renamed

Found by models that tested the clients and wrote none of the code, with `reread_after_added_column`,
`scan_reread_after_added_column` and `token_after_column_rename`.

**Symptom.** The second read of a `Scan` raised "the table's columns have changed", its tokens had a column that
`scan.schema` lacked, and a token with a client-side filter raised `KeyError` after a rename.

**Cause.** A reread kept the timestamp, but bound `columns=None` and all names to the schema of its own moment. A token's
native part follows column IDs and gives the current names, while its Python header had the old ones.

**Fix.** The first read fixes the column list and the description. Later reads, counts, tokens, datasets and Polars frames
translate names that are no longer in use through the column IDs, and give the result the original names. A name that has
passed to another column is not translated, so that scan still fails, as promised.

**Twin.** A stale client resolved `pc.field(2)` by its cached column order. `Table.scan` now plans a filter again if
opening the scan has shown another schema. My first test for it only dropped a column, which already caused a refresh; the
column must be dropped and added again.

**Tests.** `test_repeated_scan_keeps_its_columns` and `test_filter_by_index_follows_a_replaced_column` in
`tests/python/test_reused_names.py`. **Cost.** One more export of the schema per scan.
