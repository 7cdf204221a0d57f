# A C or Java condition was read in the units of a dropped column

Found by a model that tested the clients and wrote none of the code, with `c_scan_stale_condition`.

**Symptom.** After a column was replaced by one with another scale, `price > 50.00` returned all rows.

**Cause.** The C interface converted the constants with the cached schema. Planning fetched the new schema, and bound
the same untyped values.

**Fix.** If a name means another column after planning, the condition is converted and planned again. Column IDs are
compared, because two replacements can restore a type.

**Test.** `StaleConditionTest`. **Cost.** A second plan after such an alteration.

**What remains.** The values of a C++ `Filter` are physical by definition, and carry no type to check.
