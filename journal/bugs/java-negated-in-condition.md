# `Condition.in` did not follow SQL's logic

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `java_negated_in_condition`: `in(1, null).negate()` returned rows, and `in().negate()` dropped the rows
with null.

**Cause.** The C interface passed the list to the servers' `kIn`, which follows pyarrow: it matches null, NaN and
the sign of zero by identity, and is unknown for a null cell even if the list is empty.

**Fix.** `MakeInCondition` builds the equivalent of an `OR` of equalities. C++ keeps `kIn` as its header defines it.

**Tests.** `ClientTest.inConditionIsTheDisjunctionOfEqualities`.

**Cost.** A list with a null no longer skips tablets.
