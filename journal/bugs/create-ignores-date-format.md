# `--create` stored dates that match `--date-format` as text

**Found by.** A model that tested the clients and wrote none of the code.

**Symptom.** With `--date-format %m.%d.%Y`, a column of `01.13.2027` became `string`. So did `2027.1.13` and `31-12-2999` with
their formats, and `2027-01-13 08:00 -0500`. 0.3.0 created date and timestamp columns.

**Cause.** The fixes in `import-reads-versions-as-dates.md` and `codes-inferred-as-times.md` narrowed the inferred spellings,
and inference never read the option.

**Fix.** A format of three separated numbers adds its own spelling, in CSV, JSON Lines and partition directories. `-0500`
after `08:00` is a UTC offset again, since a range would have a colon in both times.

**Rejected.** Restoring all earlier spellings with the option would make `6.1.7601` in another column a date again.

**Tests.** `test_new_column_follows_the_date_format` and `test_date_format_applies_to_partitions_and_irregular_json` in
`tests/python/test_file_ambiguities.py`. **Limit.** `1.1.2999` and `13.01.27` need `--column NAME:date`.
