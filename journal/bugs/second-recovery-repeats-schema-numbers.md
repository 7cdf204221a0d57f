# A second recovery of the masters repeated a schema version and a column ID

**Found** as the cost of the fix in `omitted-range-shares-schema-version.md`, and shown in the simulator.

**Symptom.** After a recovery, a table got 200 columns within seconds. A second recovery lost one more alteration, and the
next one got the same schema version and column ID.

**Cause.** Both continued from the recovery's time in seconds, which the table's numbers had already passed.

**Fix.** The recovery stores the first unused number in the catalog. It is the time in seconds or, if that is higher, the highest
known number, plus the most columns that one alteration can add, plus the copy's age in seconds.

**Rejected.** Without the age, two recoveries from one copy would get the same number, which the time had prevented.

**Test.** `OmittedRangeTest.SecondRecoverySoonAfterManyAlterationsReusesNoNumber` fails without it.

**Cost.** A field of the catalog's snapshot, which 0.3.0 ignores.

**Limit.** If the copy precedes a recovery, and no alteration has finished since that one, its number is unknown. Only the
seconds since then separate the two, so a lost alteration that added more columns than that can still share IDs.

**Later.** This formula caused two bugs, and has changed: see `later-recovery-reserves-lower-schema-number.md` and
`copy-without-timestamp-overflows-schema-numbers.md`.
