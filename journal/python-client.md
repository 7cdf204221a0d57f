# The Python client: conversions and pushdown

All times are from a 32-core machine that other work kept at a load of 85 to 195, so they show only
large differences. pyarrow 27.0, DuckDB 2.0.1, Polars 2.2.

## Dicts are not converted by pyarrow

`pa.array([1.5], pa.int32())` gives 1, and one bad value fails the whole column. An Arrow batch also
cannot tell a column that one row leaves out from null. So the binding reads dicts itself: a value of
the column's own type is taken directly, and any other goes through `nyala/values.py`.

Encoding by a cached schema has a trap. If another client drops a `decimal128(10, 2)` column and adds
one of that name with a scale of 4, the unscaled integer means another number. Writes therefore carry
the types that they were encoded for. Filters had the same fault, and a test caught it returning no
rows; a scan now compares the types after it opens, and plans again.

## Reading a pyarrow filter

| Option | Verdict |
|---|---|
| Parse `str(expression)` | Rejected by inspection: the binary `a` prints as `"61"`, like the string |
| `to_substrait` | Rejected by reasoning: needs a Protobuf parser and Substrait's definitions |
| The pickled form, an IPC file that lists the nodes | Chosen: literals keep their Arrow types |

A part that is not understood is never dropped: the whole filter then also runs in the client. `IN` on
floats is not pushed, because libraries differ on NaN and -0.0. Polars orders NaN above every number,
so its `>` and `>=` on floats are not pushed either. DuckDB does not offer those to a source.

The test compares 1,800 random queries with a local copy. One run of 24,000 with other seeds found no
difference.

## DuckDB ignores Ctrl-C

While it computes a batch for an Arrow reader, DuckDB checks no signals: a cross join ran on for ten
minutes after SIGINT. `nyala sql` now calls it on another thread, and exits 0.3 to 0.5 s after the
signal, also while a scan waits for paused servers.

## Against C++

`python/timing/compare_clients.py`; Python's speed as a share of C++, from the medians of three
alternating runs.

| | Writes (5 operations) | Scan | Get |
|---|---|---|---|
| 1 row, 2 columns | 80 to 91% | 78% | 71% (0.23 ms against 0.16) |
| 1,000,000 rows, 2 columns | 83 to 99% | 96% | 59% (100,000 keys) |
| 200,000 rows, 30 columns | 82 to 112% | 92% | 56% (100,000 keys) |

The widest gap was `get_many` at 25%, with keys and rows converted cell by cell in Python. Moving that
into the binding gave the 59% above. Ten million rows were not timed.

## TPC-H at scale factor 1

`tests/tpch/check_tpch.py`, with six tablet servers; seconds in three runs. All answers were equal.

| Files | Query | `nyala sql` | The same without process start | DuckDB on the files, in process |
|---|---|---|---|---|
| Parquet | 1 | 2.61, 2.03, 2.48 | 1.12, 1.09, 1.17 | 0.39, 0.22, 0.16 |
| Parquet | 6 | 1.80, 1.90, 1.87 | 0.50, 0.29, 0.32 | 0.12, 0.12, 0.10 |
| Parquet | 12 | 1.78, 1.90, 1.73 | 0.39, 0.37, 0.39 | 0.19, 0.10, 0.11 |
| CSV | 1 | 1.56, 1.65, 1.53 | 0.69, 0.80, 0.51 | 1.00, 0.73, 0.39 |
| CSV | 6 | 1.13, 1.11, 0.80 | 0.33, 0.18, 0.26 | 0.69, 0.30, 0.33 |
| CSV | 12 | 1.68, 0.87, 0.92 | 0.46, 0.39, 0.31 | 0.97, 0.44, 0.47 |

Most of the command's time is Python's imports. pandas, which `pyarrow.dataset` imports if it is
installed, took 0.37 s of them.

## Exit with a daemon thread in a call

With nanobind's `gil_scoped_release`, a script whose daemon threads were writing aborted at exit in 5
of 5 runs: Python 3.11 ends such a thread with `pthread_exit`, which unwinds through a destructor.
The binding now parks that thread instead, and 8 of 8 runs exit with 0.
