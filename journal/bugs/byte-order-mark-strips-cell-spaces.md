# A comma in the first quoted name counted as padding

Found by a model that tested the clients and wrote none of the code, with `bom_header_strips_cell_spaces`.

**Symptom.** With a byte order mark before `"weight, kg",code`, all cells lost their leading spaces, so two keys became one.
A name with `\"` did the same under `--quoting backslash`.

**Cause.** The search for padding skips quoted names. It ran before the mark was removed, and knew only doubled quotes.

**Fix.** It runs on the text without the mark, with literal quotes masked as in data blocks. The mask is `_`, since a space
after a delimiter would itself look like padding.

**Test.** `test_comma_in_a_name_after_a_bom_or_an_escape_is_no_padding` in `tests/python/test_file_ambiguities.py`. **Cost.** None.
