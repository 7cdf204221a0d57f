# Spark pushed down sums and dates that were not equivalent

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `spark_try_sum_overflow`: `try_sum` gave a wrapped number or an error instead of null.
`spark_date_filter_calendar_gap`: a filter on 1582-10-10 selected 1582-10-15.

`spark_average_overflow`: beside the `avg` of a decimal, that of a `BIGINT` wrapped around. Spark rewrites both to
sums, so it has the same cause and fix; its test is `averageBesideThatOfDecimalDoesNotOverflow`.

**Cause.** Spark describes `sum` and `try_sum` to a connector alike, and casts the result in the session's mode. It
passes filter constants as `java.sql` values, whose calendar lacks some days.

**Fix.** Spark itself sums `BIGINT` columns and decimals of over 28 digits. It also evaluates a filter on a date
that shares its `java.sql.Date` with the day before, and on any timestamp before 1900.

**Tests.** `NyalaDataSourceTest.trySumGivesNullOnOverflow` and
`filterDistinguishesTheDaysThatTheHybridCalendarSkips`. Two cases that required these pushdowns now use `sum(tiny)`
and a timestamp in 2027; the timestamp in 1500 is still compared with Spark's result.

**Cost.** An aggregation with such a sum transfers its columns to Spark. The promise that the servers evaluate every
`sum` contradicts the right result of `try_sum`, because the connector cannot tell them apart. A narrower column
overflows only beyond 2^32 rows, where `try_sum` still differs.

**Later.** Spark casts the servers' exact sum to `BIGINT`. Without the ANSI mode that cast wraps around, so no integer sum is pushed down
there (`integerSumIsNotPushedDownWithoutAnsiMode`). In the default mode it fails the query, which is no wrong answer. Both follow from
`addCastIfNeeded` in Spark's source; no table of 2^32 rows was summed.

The connector's normalization rule sees the whole query, so it now tells each scan whether any sum tolerates an overflow. Spark then sums the integers itself
(`trySumOfNarrowIntegerIsNotPushedDown`), and `try_sum` gives null in the default mode too.
