# An import hung instead of reporting a read error

**Found by.** A model that reviewed the import's fixes and wrote none of the code.

**Symptom.** A CSV file with 120,000 timestamps such as `01.02.2027 00:00:01` and a cp1252 byte at its end gave no result in 40 s.
With dots, that was a regression of [the check of their order](dotted-month-first-dates-swapped.md); with slashes, it was older.

**Cause.** The search for the column's date order raised the read error as `InvalidArgument`. `parse_column` took that for the
rejection of one value, and searched again for each distinct value. So did the searches for decimal commas and currencies.

**Fix.** An error in any such search is raised as `AmbiguousText`, which stops the import.

**Test.** `test_read_error_in_a_convention_search_stops_the_import` in `tests/python/test_file_ambiguities.py`. **Cost.** None.
