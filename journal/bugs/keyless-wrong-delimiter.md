# A file without a key got the wrong delimiter

Found by a model that tested imports and exports and wrote none of the code, with `keyless_wrong_delimiter`.

**Symptom.** `article;Price, EUR;Weight, kg` was split at its commas. The header of a one-column file of `OSL|BER` was
skipped as a title.

**Cause.** The comma won a tie, and any row of one cell counted as a title.

**Fix.** If two delimiters fit the header, the file is refused unless the wider reading is not the comma's. A row
directly above the header that has one cell, or a blank first cell, is a title only if some column has a name without
digits above values with digits. Otherwise the import asks for `--header-row`.

**Rejected.** The widest reading alone: `Price, EUR;Weight, kg` has more commas than semicolons.

**Tests.** `test_ambiguous_csv_needs_an_option` in `tests/python/test_file_structure.py`. **Cost.** A file of only
text, without a key and with a title directly above its header, needs the option.
