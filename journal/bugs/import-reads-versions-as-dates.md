# `--create` took version numbers for dates

Found by a model that tested imports and exports and wrote none of the code, with `import_reads_versions_as_dates`.

**Symptom.** `6.1.7601` became 7601-01-06.

**Cause.** Any three numbers with dots counted as a date if one had four digits.

**Fix.** For a new column, a date with dots needs a valid day and month, and either two digits for both or the day
first and a year from 1800 to 2099. An existing date column reads what it did.

**Tests.** `test_version_number_stays_text` in `tests/python/test_file_values.py`. **Cost.** `2024.1.3` needs
`--column NAME:date` or `--date-format`.

**A wrong lead.** `1.1` and `1.10` were suspected to become one key. They do not, in CSV, JSON Lines or a partition directory,
because a key is never inferred as a float: `test_version_numbers_in_a_key_stay_distinct` in
`tests/python/test_file_ambiguities.py`. In another column both are the number 1.1, which the manual now says. Keeping a column as
text if it spells one number in two ways was rejected, since typed prices have `1.5` beside `1.50`.
