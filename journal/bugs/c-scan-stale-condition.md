# A C or Java condition was read in the units of a dropped column

Found by a model that tested the clients and wrote none of the code, with `c_scan_stale_condition`.

**Symptom.** After a column was replaced by one with another scale, `price > 50.00` returned all rows.

**Cause.** The C interface converted the constants with the cached schema. Planning fetched the new schema, and bound
the same untyped values.

**Fix.** If a name means another column after planning, the condition is converted and planned again. Column IDs are
compared, because two replacements can restore a type.

**Test.** `StaleConditionTest`. **Cost.** A second plan after such an alteration.

**C++.** The values of a `Filter` or a query carry no type, so they are taken to be in the units of the schema that was
cached at the call (`ScanOptions::value_schema`). Planning refuses a column whose kind or scale differs from it. Binding
to the column's ID was the first proposal, but would also refuse a replacement with the same units, and `IS NULL`.
Test: `PublicApiTest.ScanRefusesValuesInTheUnitsOfAReplacedColumn`.
