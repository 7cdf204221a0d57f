# JDBC shifts timestamps in a JVM outside UTC

Found by a model that tested access and wrote none of the code, with `jdbc_timestamps_shift_outside_utc`.

**Symptom.** In a JVM at UTC+2, the parameter 12:00Z selected the row of 14:00Z, and 12:00Z was read as 08:00Z.

**Cause.** Arrow's JDBC driver 19.0.0 and Avatica apply the offset of the JVM's default calendar, in the client.

**Why the server cannot correct or refuse it.** A parameter arrives as a count of milliseconds, and Flight SQL has no
field for the client's zone. So 12:00Z from a JVM at UTC+2 and 14:00Z from one in UTC are the same value, and need
different rows. Results are shifted after they arrive. Refusing all timestamps would also stop every correct client.
The URL's `timeZone=UTC` does not repair columns with a zone.

**Change.** The documented set-up has `-Duser.timezone=UTC`, with which all three cases of the script are right. A JVM
without that option still gets shifted times; this needs a fix in the driver.

**Test.** `knownIssueTimestampsShiftOutsideUtc` in `JdbcDriverTest` expects the shift, and fails once the driver is fixed.

## The later fix

The claim that the server cannot refuse it was wrong: the driver sends unknown connection properties as headers, so a correct client
can say so. The server now refuses this driver's timestamps and times, also nested ones, unless the URL has `jvm-time-zone=UTC`.

With the real driver in New York and Tokyo, the time 12:00 was read as 07:00 and 21:00. Dates were right in both directions,
contrary to the first guess, so they are not refused. `getTimestamp` of a `VARCHAR` was right too, but sending all timestamps as text
would silently change the types that tools see.

**Tests.** `timesAreRefusedUnlessUtcIsDeclared`, `timestampsAreExactInUtc` and `datesAndTextAreExactOutsideUtc` replace the expected failure.

**Cost.** Every existing URL needs the property to use timestamps. The server cannot detect a false declaration.
