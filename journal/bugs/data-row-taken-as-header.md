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

**Review.** Found by a model that reviewed the fixes to imports and wrote none of the code, with
`title_row_taken_as_header` and `first_data_row_taken_as_header`. This fix took the title `Account,12345,` for the
header, because only a row with twice as many names counted as a rival. Now any later row with the key and more names
or words does, unless it continues the data. And one full row above the header was always a title, so `term,meaning`
above `name,label` lost a row; now it is one only if a name of the header is above digits. Both cases ask for
`--header-row`. Tests: `test_title_that_names_the_key_needs_the_header_row` and
`test_first_data_row_that_names_the_key_is_no_header` in `tests/python/test_file_ambiguities.py`. Cost: some titles
that 0.3.0 skipped need the option. Limit: in a file of one column, the rows above the key's name are still titles.

**One column.** The rows above the key's name are now a title only if a blank row ends them, or if there is one and the
name is above digits. Otherwise the import asks for `--header-row`. Test: `test_value_of_a_single_column_is_no_header`.
