# Pushdown from pyarrow and Polars changed results

Found by models that tested SQL and the clients and wrote none of the code, with `polars_empty_projection`,
`pushed_filter_changes_rows` and `filter_differs_from_pyarrow`.

| Symptom | Cause | Fix |
|---|---|---|
| A Polars cross join or row index saw no rows. | `frame[:, []]` has no height. | `drop()` keeps it. |
| A comparison with a Polars Enum used the order of bytes. | Every literal that Arrow could decode was pushed. | Only literals of listed types are. |
| `isin([0.1])` on float32, and timestamps on a date column, missed rows. | `is_in` casts its list to the column's type, and `==` widens the column. | pyarrow's own `is_in` decides which values of the column's type match, and the servers get those. |
| A naive time was compared with a Europe/Berlin column as UTC. | Zones were ignored. | pyarrow evaluates it, and refuses it. UTC stays accepted, as in writes. |

**Tests.** `tests/python/test_filter_equivalence.py`.

**Cost.** The client evaluates Enum comparisons, and Polars' `is_in` with a list of another float or time type.

## A difference within Polars

With Polars 2.2.0, `~col("t").is_between(None, bound) & (col("i") > 0)` keeps the rows above `bound` in a `DataFrame`,
and none in `to_polars()`. `DataFrame.lazy()` keeps none either, so pushdown is not the cause. For 1,200 filters with
`is_between`, in three time zones and without one, `to_polars()` always equalled `DataFrame.lazy()`. Eager Polars differed
from both for 64.
