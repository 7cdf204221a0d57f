# JDBC dropped the microseconds of a parameter, and the fraction of a limit

**Found by.** A model that read the documents, and wrote none of the code.

**Symptom.** `WHERE seen = ?` with a row's own timestamp found no row, and `seen > ?` returned that row again. `LIMIT ?` took 2.5 as 2.

**Cause.** Arrow's driver 19.0.0 converts the value before it sends it, as in [the earlier bug](jdbc-truncates-integer-parameters.md).

**Fix.** A limit is announced as `DOUBLE`, and a fraction is refused. For a timestamp, the server knows that the true value is within one millisecond. A
comparison with a column is rewritten to fail at a row whose value lies inside that millisecond, since only such a row depends on the lost digits.

The first rewrite was null for a null column, so `NOT BETWEEN` and `IS NOT DISTINCT FROM` lost rows. An independent model tester found that.

| Rejected | Reason |
|---|---|
| Refuse `setTimestamp` without a property | Stops every program, although most columns have no such row |
| Look for such a row with a scan of its own | Reads another snapshot, and needs the column's table through every subquery |
| Also check a whole second that bounds a range | A report for one day would fail on any table with a thousand rows a second |

The same tester later found that only `column op parameter` was guarded: `coalesce(?, seen)`, a row comparison and a scalar subquery repeated a cursor's row.
Now any operand that contains the parameter is evaluated with the lowest and the highest dropped digits, and a row between the two fails. A parameter outside all
comparisons is refused unless it is a whole second.

**Cost.** The check runs in `nyala serve`, so a query with it transfers its matching rows instead of their aggregate. `timestamp-precision=ms` turns it off.

**Tests.** `truncatedTimestampIsRefusedWhereItDecidesTheResult` and `fractionalLimitIsRefused` in `JdbcDriverTest`.

## No fix in the server

The server chooses only a parameter's type. These are the Java classes that the driver's converters bind, by their bytecode:

| Announced type | Accepts | Sends |
|---|---|---|
| Integer | Any `Number` | `intValue()` or `longValue()` |
| Floating point | Any `Number` | `doubleValue()` or `floatValue()` |
| Decimal | `BigDecimal` | The value |
| Timestamp | `Long`, which a `Timestamp` has become | Milliseconds |
| Date, time | `Integer` | The value |
| All others | No number | |

Only the first two accept both `setInt` and `setLong`, which the manual's programs use. Each pair below sends the same request with them, and needs
different rows. So a refusal of the first would also refuse the second.

| Wrong | Right | Expected failure |
|---|---|---|
| `BigDecimal` 2.00000000000000000001 | `setLong(2)` | `knownIssueBigDecimalIsRoundedToDouble` |
| 2.7 for `CAST(? AS BIGINT)`, or with `bigint-parameters` | `setLong(2)` | `knownIssueBigintCastDropsFraction` |
| 05.678901 against a row with 05.678 | 05.678 | `knownIssueTruncatedTimestampEqualsWholeMillisecond` |
| `jvm-time-zone=UTC` in a JVM in Tokyo | The same in UTC | `knownIssueFalseTimeZoneShiftsTimes` |

A second reading of all 26 converters and of the binder confirmed the table. The driver binds once for each execution, so the server cannot ask for a value
in a second type. One more option was rejected: announcing a 64-bit parameter as a timestamp makes the driver send a `long` exactly and refuse every other
number. But it also refuses `setInt`, with a message about timestamps, and tools that read `ParameterMetaData` would bind a time.
