# A data row was taken for the header

Found by a model that tested imports and exports and wrote none of the code, with `data_row_taken_as_header`.

**Symptom.** A row with the state code `ID` became the header, and the rows above it were dropped.

**Cause.** The widest row that named the key won, with any delimiter.

**Fix.** The first such row wins. The file is refused if a later one has at least twice as many names (the first may
be a title), or if the two rows above it are full (it may be data). `--header-row` settles both.

**Limit.** If the true header lacks the key, and the first data row or a row of a one-column file names it, that row
cannot be told from a header below a title.

**Tests.** `test_data_cell_with_the_name_of_the_key_is_data` and `test_ambiguous_csv_needs_an_option` in
`tests/python/test_file_structure.py`. **Cost.** Two full title rows directly above a header need the option.
