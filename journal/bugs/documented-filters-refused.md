# Documented forms were refused, or not pushed down

Found by a model that tested SQL and wrote none of the code, with `documented_filters_refused`.

**Symptom.** A scan with aggregates refused `price > 100.5` on a decimal column and `isin([0, 1])` on a float column. SQL
sent every row for `sum(price / 2)` and for `coalesce` of dates, timestamps and booleans.

**Cause.** Each library rounds a decimal to a double in its own way, so all such forms were excluded, and the manual did
not say so.

**Fix.** For pyarrow, the float becomes a decimal bound, from pyarrow's own conversion of the nearest value of the column.
For SQL, decimals of up to 15 digits are converted by the servers, whose one division is DuckDB's. `CASE` and `coalesce`
take the other types.

**Not pushed down.** The other forms of the report still have no known equivalent on the servers, and docs/queries.md now
lists them: wider decimals with doubles, casts to `DECIMAL` and `TIMESTAMP`, some comparisons of columns of different
types, NaN in `isin`, and patterns on binary columns.

**Tests.** `test_servers_compare_decimal_with_float_as_pyarrow_does` and `test_servers_evaluate_isin_as_pyarrow_does` in
`tests/python/test_filter_equivalence.py`; `test_servers_evaluate_ordinary_statements`. **Cost.** None.
