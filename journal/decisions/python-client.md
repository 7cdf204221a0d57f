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

## Ten million rows

`compare_clients.py --run-count 1`, on a machine at a load of 45 to 65; seconds in C++, then in Python.
The scans follow four writes of every row, so the first one also computes the marks.

| | 2 columns | 30 columns |
|---|---|---|
| Insert | 7.9, 8.1 | 16.7, 13.7 |
| Upsert | 3.6, 3.8 | 8.7, 11.3 |
| Update | 9.0, 9.4 | 12.5, 20.1 |
| Increment | 9.9, 9.1 | 29.9, 34.5 |
| Delete | 9.1, 8.9 | 6.9, 7.5 |
| Scan | 1.5, 1.4 | 8.0, 7.5 |
| Ordered scan | 1.5, 1.3 | 6.9, 7.2 |
| Count | 0.15, 0.02 | 0.26, 0.05 |
| Get of 100,000 keys | 0.22, 0.28 | 0.62, 0.92 |

The wide upsert (77%) and update (62%) looked like gaps, but both languages pass the same buffers to
the same code. In three alternating runs of 2,000,000 wide rows, Python's medians were 105 to 161% of
C++ for the writes and 117% for the scan, so the noise is larger than any difference. A count in those
runs took 7 to 254 ms in C++ and 49 to 90 ms in Python. One row takes Python 0.1 to 0.5 ms more than
C++ (71 to 88% of its speed), and its profile has no function above 45 us outside the waits.

Two gaps were real:

| Change | Measure | Before | After |
|---|---|---|---|
| An ordered scan copies column by column, not cell by cell | Seconds for 2,000,000 rows of 30 columns (unordered: 0.45) | 1.12, 1.35, 1.34 | 0.77, 0.63, 0.68 |
| | The same for 2 columns (unordered: 0.06) | 0.33, 0.24, 0.30 | 0.28, 0.22, 0.23 |
| A get copies a template dict for each row | CPU seconds of the calling thread for 100,000 rows of 30 columns, median of 12 | 0.31 | 0.28 |

The narrow ordered scan is bound by encoding and comparing keys. A wide get remains the worst case for
Python, at about 70% of C++, because it creates three million objects.

## A large get overlaps its conversion

The binding reads more than 4,096 keys in parts, and creates the dicts of one part while the next ones
arrive. If the parts differ in their schema, or a key is invalid, it repeats the read as one. Milliseconds for 100,000
keys, each the median of 7, in three alternating runs at a load average near 90:

| Columns | Before | After |
|---|---|---|
| 2 | 300, 265, 292 | 241, 225, 245 |
| 30 | 676, 590, 652 | 512, 535, 473 |

With no idle core, the wide get gained nothing: 606, 652, 593 against 567, 605, 610.

## Three alternating runs of every size

`compare_clients.py` with its data in `/dev/shm`, at a load average of 40 to 80. Python's speed as a share of C++:

| Rows | Columns | Writes (5 operations) | Scan | Ordered scan | Get |
|---|---|---|---|---|---|
| 1 | 2 | 70 to 75% | 71% | 72% | 75% |
| 1 | 30 | 68 to 74% | 64% | 62% | 80% |
| 1,000,000 | 2 | 95 to 109% | 130% | 96% | 100% |
| 1,000,000 | 30 | 92 to 110% | 87% | 71% | 63% |
| 10,000,000 | 2 | 98 to 107% | 98% | 91% | 82% |
| 10,000,000 | 30 | 96 to 116% | 147% | 107% | 78% |

So the 62% and 77% of the single run above were noise. The ordered scan at 71% took 272, 468 and 436 ms
against 318, 258 and 311. A get reads 100,000 keys at most, and its time includes freeing the dicts.

## Where TPC-H's time goes

At a load of 45: `nyala sql` took 1.7 to 2.2, 1.4 to 1.5 and 1.4 to 1.6 s for queries 1, 6 and 12;
without the process start 0.7 to 0.9, 0.2 and 0.2 to 0.5 s; DuckDB on Parquet 0.1 to 0.2 s. No cheap
large gain was found, and nothing was changed.

- A trivial query takes 0.8 to 1.3 s, nearly all in imports. pyarrow imports NumPy and pandas if they are
  installed; with both hidden it takes 0.6 s. Nyala depends on neither. Hiding only pandas through
  `sys.modules` makes pyarrow fail, so the command hides nothing.
- Query 1 moves about 440 MB, mostly decimals of 16 bytes, through the client's one loop in 0.16 to
  0.2 s. DuckDB needs 0.04 s once the Arrow table is in memory. Only aggregate pushdown, narrower cells on
  the wire, or several client loops would remove the rest.
