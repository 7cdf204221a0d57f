# A comma in a quoted column name made the import strip the cells' leading spaces

Found by a model that tested the clients and wrote none of the code, with `quoted_name_strips_cell_spaces`.

**Cause.** The test for a space after each delimiter also counted those inside quotes. **Fix.** It skips quoted text.

**Test.** `test_comma_in_a_quoted_name_is_no_padding` in `tests/python/test_file_ambiguities.py`.

**Review.** A model that reviewed this fix and wrote none of the code found `inch_marks_hide_padding`: two inch marks counted as
a quoted text. Only a quote at the start of a cell does now. Test: `test_inch_marks_in_names_do_not_hide_padding`.
