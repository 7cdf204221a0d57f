# JDBC truncates a number that an integer parameter cannot hold

**Found by** a model that tested the product.

**Symptom.** `WHERE n >= ?` with `setDouble(1, 2.5)` returned the row with 2. For an `INTEGER`,
`setLong(1, 4294967303L)` gave 7. There was no error.

**Cause.** Arrow's driver 19.0.0 writes each value into a vector of the type that the server announced when the statement
was prepared. `IntAvaticaParameterConverter` takes any `Number`, and calls `intValue()` or `longValue()`. The server sees
neither the original value nor the setter, so its only choice is the type. With the real driver:

| Announced type | `int` 2 | `double` 2.7 | `long` 2^53 + 1 |
|---|---|---|---|
| `BIGINT` | 2 | 2 | exact |
| `DOUBLE` | 2.0 | 2.7 | 2^53 |
| `DECIMAL(38, 0)`, `DECIMAL(38, 9)`, `VARCHAR` | refused | refused | refused |

By its source, the driver binds no number to a union or to the null type, and refuses any value if the parameter schema is empty.

**Fix, for up to 32 bits.** A double holds all such integers, so the server announces `DOUBLE`. The statement's handle
lists those parameters, and a whole value becomes an integer literal again, which keeps the pushdown and the type of a
`coalesce`. A fraction stays a double: a comparison is exact, and `CAST(? AS INTEGER)` rounds it or fails as it does for ADBC.
A magnitude from 2^53 to 2^63 may be a rounded `long`, and is refused. ADBC sends its own types, so only a client with
the JDBC driver's `user-agent` gets the wider ones.

**Rejected.** Announcing `BIGINT` for narrow integers repairs the range, but not the fraction.

**No fix for 64 bits.** Only integer and floating-point types accept `setLong`. With the first, `setLong(2)` and
`setDouble(2.7)` send the same bytes; with the second, the keys 2^53 and 2^53 + 1 do. Each pair needs different rows, and
a refusal would stop programs that use the matching setter. This needs a fix in the driver.

**Tests.** `JdbcDriverTest.narrowIntegerColumnIsComparedWithExactNumber` and `integerParameterKeepsItsTypeAndValue`.
`knownIssueBigintParameterTruncatesFraction` is the expected failure.

**Cost.** "A parameter has its column's type" and "a query gets the right rows" contradict each other with this driver, and
the rows win: `ParameterMetaData` shows `DOUBLE`. A `BigDecimal` with more digits than a double has is still rounded.

## The later fix for 64 bits

A refusal is better than wrong rows, so a parameter that takes its type from a 64-bit column is announced as `DOUBLE` too. A magnitude
from 2^53 to 2^64 is refused. `CAST(? AS BIGINT)`, `LIMIT ?` and the property `bigint-parameters=true` keep the integer type, and so
the driver's conversion. The property is for tools that generate their SQL and have large keys.

**No fix for a long `BigDecimal`.** By the table above, only integer and floating-point types accept `setLong`. With either,
2.00000000000000000001 and 2 send the same bytes, and need different rows.

**Tests.** `integerColumnIsComparedWithExactNumber` and `longAboveThePrecisionOfDoubleIsExactOrRefused`;
`knownIssueBigDecimalIsRoundedToDouble` is the remaining expected failure.
