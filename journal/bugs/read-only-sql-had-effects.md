# The read-only SQL created objects and wrote files

Found by models that tested SQL and access control and wrote none of the code, with `explain_analyze_creates_objects`
and `read_only_sql_writes_files`.

**Symptom.** `EXPLAIN ANALYZE CREATE MACRO count_star() AS (SELECT 0)` changed the counts of all later statements of a
client or of `nyala serve`. `COPY` inside `EXPLAIN ANALYZE`, or of a `PIVOT`, wrote files into the spill directory.

**Cause.** The check took DuckDB's statement types `SELECT`, `EXPLAIN` and `MULTI` for read-only, and any first eight
tokens for the prefix of `EXPLAIN`. DuckDB exempts its spill directory from `enable_external_access`. While fixing this,
a third way showed: `WITH x AS (COPY ... TO ...) FROM x` has the type `SELECT`, and wrote a file too. `glob()` and
`read_blob()` could reach the spill files of other statements.

**Fix.** `sql/read_only.py` splits `EXPLAIN` by its grammar, and accepts a tree only if all of its query nodes and table
functions are on lists. DuckDB gives no tree of a `PIVOT`; its text must parse as a subquery, and its tokens are checked.

**Failed attempts.** `allowed_directories` cannot be emptied once external access is off, and
`disabled_filesystems = 'LocalFileSystem'` stops spilling as well.

**Tests.** `test_statement_with_effects_is_refused` and `test_query_is_accepted` in `tests/python/test_sql_isolation.py`.

**Cost.** `query()` takes only a literal. In a statement with `PIVOT`, a column named like a writing keyword needs quotes
after a parenthesis.

**Review.** A model that tested this fix and wrote none of the code found `serialized_plan_creates_directories`. The
scalar function `json_serialize_plan()` binds any statement, and binding `EXPORT DATABASE` creates its directory. Only table
functions were checked. It is now refused, in the tree and in the tokens; four cases of `test_statement_with_effects_is_refused`
show it. Of DuckDB's other scalar functions that take SQL text, `json_serialize_sql` and `json_deserialize_sql` only parse and
print, and no macro calls any of the three. A call inside the text of a type (`json_transform`, `make_type`), a name for
`query_table` or `list_aggregate`, or an option of `EXPLAIN` was tried, and is not evaluated.
