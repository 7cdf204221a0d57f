# Stray and backslash-escaped quotes changed cells

Found by a model that tested imports and exports and wrote none of the code, with `stray_quotes_merge_rows` and
`spark_csv_quotes_garbled`.

**Symptom.** Rows between `"fragile` and a later `12" pipe` became one cell. Spark's `"12\" pipe"` was stored as `12\
pipe"`.

**Cause.** pyarrow accepts text after a closing quote. The sentinel row found only a quote that was still open at the
end of a block.

**Fix.** Each block with a quote, and the header, must match RFC 4180's grammar, which replaces the sentinel row.
`--quoting none` and `--quoting backslash` read the other two dialects. The removal of padding now recognizes quotes
only at the start of a cell.

**Rejected.** pyarrow's `escape_char` also removes the backslashes of unquoted cells, which Spark does not escape.
**Limit.** If one cell starts with a stray quote and the next quote ends a cell, the file is valid RFC 4180 with a
cell of several lines, and only `--quoting none` reads it otherwise.

**Tests.** `test_ambiguous_csv_needs_an_option` and `test_inch_mark_in_a_padded_file` in
`tests/python/test_file_structure.py`. **Cost.** One regular expression over each block that has a quote.

**Review.** Found by a model that reviewed the fixes to imports and wrote none of the code, with
`balanced_stray_quotes_merge_rows`. `"fragile` and a later `pipe 12"` form a valid cell, so the syntax check passed
and the rows between were merged, as in 0.3.0. Now the import asks for `--quoting` if a block has a cell of several
lines and every line has the header's number of cells. It does not ask if the header has quotes, as an export's has,
or if only the rows start with digits. Test: `test_quotes_around_complete_rows_need_the_quoting` in
`tests/python/test_file_ambiguities.py`. Cost: a valid file of that shape needs `--quoting double`. Limit: another
line with a different number of cells in the block hides the merge.

**Review.** A model that reviewed that check and wrote none of the code found `stray_quotes_still_merge_rows`: a cell
such as `"Lee, Jo"` anywhere in the block disabled it, since its delimiter was counted. A line now also counts as a
complete row if it is one without its quoted cells. Test: `test_quoted_delimiter_does_not_hide_merged_rows`. Cost: more
valid files of that shape need `--quoting double`. Still open: a quote in the header disables the check, because an export
must import without options.

**Narrowed.** An export quotes every name, so only such a header now disables the check. That case, and a short row between
the quotes, remain in `test_no_row_is_lost_without_an_error`.

**Review.** A model that tested the clients and wrote none of the code found `other_line_hides_merged_rows`: one unrelated
line anywhere in the block disabled the check. Each row of several lines is now judged by its own lines. Test:
`test_other_row_does_not_hide_merged_rows`. Cost: a block with delimiters and line breaks in quoted cells is split once more.
A second review showed that one address whose lines both resemble rows now makes a valid file need `--quoting double`. Asking only if
most such cells resemble rows was rejected, since a merge among real cells would be silent again.

**Narrowed again.** A header that quotes every name now disables the check only if the block also quotes all text, as an
export does. A short row no longer hides a merge: the first and last lines, or most lines, must be complete. Both cases of
`test_no_row_is_lost_without_an_error` pass. Asking for any two complete lines was rejected, since long texts would often have them.
Cost: more valid files need `--quoting double`. Still open, in `test_stray_quotes_that_form_an_ordinary_cell`: a file that is
byte for byte a possible export, and one complete row beside a short one, which is what every last cell of two lines looks like.
