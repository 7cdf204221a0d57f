# The import's checks refused ordinary files, or made numbers text

Found by a model that tested imports and wrote none of the code. Each check had been added against one silent misread, and
judged by too little evidence. The tests are in `test_file_ambiguities.py` and `test_file_layouts.py`.

## Floats with more than 17 digits

pandas prints 10 decimals, so `688936294.48` becomes `688936294.4800000191`. Inference stopped at 17 digits, although the
conversion accepted such texts. The column became text, and `max()` was wrong.

| Option | Finding |
|---|---|
| Use only the conversion's test | It ignores digits after the 18th, for SQLite. The exact `1.000000000000000001` would become the float 1. |
| That test, and a difference of less than one unit of the last digit (chosen) | 40,000 values from pandas, between 0.001 and 10^18, are floats. So are `%.18e`, `%.20g` and `%.30f`. |

A key cannot be a float, so a key of `1001.0` was text. It is now `int64` if all values are whole. `1` and `1.0` are then one
key, and the second is rejected as existing. A key with a fraction stays text.

## Labels that end in a total word

`Dim Sum,12,` was rejected for its last word and its blank cell. These options were compared by reasoning:

| Option | Finding |
|---|---|
| Only bare labels are totals | `Oslo Total` would be stored, and double the sums |
| The other words must be a cell above | Rejects `Colgate Total` below `Colgate`, and stores `Q1 Total` |
| Any run of rows above adds up to it | Small integers often match by chance |
| A run that starts at the header, a total or a row without numbers adds up to it (chosen) | Covers nested subtotals and averages |

Bare labels keep the test of the layout, because a filtered sheet does not add up. The sums need one sequential pass, which is
made only for a file with a candidate that the layout does not confirm. This is more code than before, not less.

**Review.** A model that wrote none of this code removed a regression: a subtotal that did not add up, as in a filtered sheet, was stored
without an error. `Dim Sum,12,` and such a `Food Sum,12,` differ only in the label, so no rule about layout or arithmetic can store one
and reject the other. The layout test therefore applies to all labels again. An exemption of `Dim Sum` by name (16b96ac2) was removed, because it fixed one
example and no kind of file. That row is rejected with a message that names the option. The arithmetic and the name
of the group above only add rejections. **Cost:** `Colgate Total,4,` needs `--total-rows keep`, as in 0.4.0.

## Cells with line breaks

A cell whose last line had as many commas as a row made the import ask for `--quoting`.

| Option | Finding |
|---|---|
| Remove the check, and print a notice | Ditto marks would merge rows again, with exit status 0 |
| Accept a file in which another cell quotes a comma | A hand-edited file has both, as in `test_quoted_delimiter_does_not_hide_merged_rows` |
| The lines must also have the format of a column that always has digits (chosen) | `Colours: red` is no `SKU-17`. Only without such a column do correctly quoted rows decide, by majority. |

**Review.** Each of those two tests lost rows that 0.4.0 had refused: a real row can have another format (`SKU-4B`, or `N/A` for a number),
and an edited file has correctly quoted rows. A line is now exempt only if both hold, and it also has a space after each delimiter
in a file without padding. **Cost:** a valid file with less evidence needs `--quoting double`, as in 0.4.0.

Two stray quotes can give the same bytes as a valid cell, so no reader can tell them apart
(`test_stray_quotes_that_form_an_ordinary_cell`). The same holds for a first data row that names the key below a header that
lacks it, and a header below a title. The import now prints a notice for both: the rows with line breaks, and the header's row.
