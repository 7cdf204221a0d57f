# pandas objects were still coerced to one type

Found by a model that tested the Python client and wrote none of the code. Its script was lost, so about 70 pairs of objects
were written to nine column types, as a frame and as dicts. Plain columns of large integers with floats, or of dates with
datetimes, were already right.

| Symptom | Cause | Fix |
|---|---|---|
| `2**53 + 1` in a named index became `2**53` beside a float or a missing value | `reset_index()` infers a dtype | Each level keeps its dtype |
| In a `Series` of dicts, noon became midnight | Its Arrow stream infers a struct | It is read as dicts |
| A `UUID` was stored as 16 raw bytes in a `string` column; `Decimal("0.1")`, `2**70` or a NumPy `NaT` failed valid rows; an infinite `Decimal` raised `TypeError` | Objects of one class went through pyarrow | Only `str`, `bytes`, `bool` and `date` do |
| Sparse pandas and Polars `Int128` columns raised pyarrow's errors | They were not caught | `InvalidArgument` |

Frames of UUIDs could be written to a `binary` column only through pyarrow, so the codec now accepts them.

**Tests.** `test_object_index_keeps_large_integers`, `test_series_of_dicts_keeps_the_time_of_day`,
`test_object_column_is_stored_like_dicts` and `test_frame_without_an_arrow_form_is_refused` in `tests/python/test_write_integrity.py`.
**Cost.** A frame with an object column of numbers, such as `Decimal`, is written at the speed of dicts: 100,000 rows with a
decimal and a timestamp took 2.2 to 2.5 s instead of 0.4 to 0.5 s, in three runs each on a loaded machine.
So is a column of dates with `NaT`: 100,000 rows took 0.43 to 0.62 s, against 0.10 to 0.21 s in 0.3.0. With `None` for the
missing dates, both releases took 0.12 to 0.25 s. An object column of `bytearray`, `memoryview` or `UUID` values is now
rejected by a `string` column, as dicts always were; 0.3.0 stored their bytes if those were UTF-8.

**Arrow's UUIDs.** The model that compared 27 kinds of value in 10 column types with 0.3.0, for the changelog, found that a
`string` column still took the 16 bytes of an `arrow.uuid` value if they were UTF-8, as those of the nil UUID are. For an Arrow
column that was old, and for a scalar in a dict it came from unwrapping extension scalars. Both are refused now. Test:
`test_arrow_uuid_is_stored_only_as_binary`.
