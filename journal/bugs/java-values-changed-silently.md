# The Java client replaced surrogates and truncated times

**Found by.** `java_surrogate_changes_key`: a model that tested the connectors and wrote none of the code. The
truncation of times was a documented limit.

**Symptom.** A key that ended in half a surrogate pair overwrote the row whose key ended in `?`. Two keys that
differed by nanoseconds were one row, also through Flink.

**Cause.** `String.getBytes` substitutes `?`, and `ValueList.toMicros` divided by 1,000.

**Fix.** `ValueList` passes such a value as `kNyalaUnrepresentable` with a message, and the library rejects its row,
key or condition like any value that does not fit. Throwing in Java would have bypassed tolerant writers; that was
the cause of `flink_skip_rejected_rows_fails`, for a decimal of over 38 digits or `Instant.MAX`, which this fixes
too. Names with an unpaired surrogate are refused. An ordering condition between two microseconds is rewritten to
the equivalent one.

**Tests.** `ClientTest.valueThatWouldChangeRejectsItsRow` and `boundBetweenTwoMicrosecondsIsExact`.

**Cost.** One more pass over each written `String`. A program that writes `Instant.now()` must truncate it.
