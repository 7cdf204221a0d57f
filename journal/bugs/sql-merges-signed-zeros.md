# Partial results lost the sign of zero

**Found by.** An independent model tester, with `sql_merges_signed_zero_groups`. The same mistake in `min` and `max` was found while fixing it.

**Symptom.** `GROUP BY round(temperature) || ' C'` gave one group for `-0.0 C` and `0.0 C`, and `WHERE signbit(round(temperature))` counted no row.

**Cause.** The servers group by `round(temperature)`, and DuckDB evaluates the rest on their partial results. The group table and the
extremum stored a float as an ordinal in which both zeros were 0, so DuckDB's functions saw another argument than the rows had.

**Fix.**

| Option | Finding |
|---|---|
| Push a float key down only under functions that ignore the sign | Aliases and enclosing queries need a type analysis of the whole statement |
| A hidden second key, `1 / key < 0` | A division for each row, and no cure for `min` and `max` |
| Keep the sign in every partial result (chosen) | No protocol changes. Only the client's last merge joins the two groups, and DuckDB does so where its own `GROUP BY` does. |

**Test.** Seven cases of `test_rewrite_keeps_result`, and `test_scan_returns_one_group_for_both_zeros`, in `tests/python/test_sql_equivalence.py`.

**Limit.** A server of 0.5.0 still merges the zeros, until it is upgraded. The sign of a NaN is not kept.
