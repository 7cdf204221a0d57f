# A repeated header became a row, and data rows became totals

**Found by.** An independent model tester, with `import_stores_repeated_header` and `import_total_by_one_column`.

## Repeated headers

**Symptom.** After `cat monday.csv tuesday.csv`, the second header was stored, and made every column text. **Cause.** No row was compared with the header.

**Fix.** Such a row is skipped, with a notice, if the first block has a column of numbers or dates whose name is neither. Otherwise it may be data, as `word` is in a
word list, so it is rejected and the message names `--repeated-headers`. Always skipping would have lost that row with exit status 0.

## Totals

**Symptom.** `General Average,480013,18000` was rejected, because its serial number was within 1% of the mean of those above. With a column of years, all such rows were.

**Cause.** A match in any one column, within 1%, counted as proof.

**Fix.**

| Option | Finding |
|---|---|
| Require most columns to match, for sums too | A real total with one sum and one ratio would be stored, and double the sums without an error |
| Ignore the key columns | The year is no key, and a file may have no key |
| Require a match within the rounding of the printed digits; ignore a value that repeats or continues the one above; require most columns for a mean (chosen) | Serial numbers, years and near misses are data. Ratios still do not hide a sum. |

A blank cell no longer confirms a label with other words if the row above is blank there too, since a sparse column tells nothing. Skipped totals, and
similar rows that are read as data, are now listed in notices.

**The first fix stored real subtotals.** A review found four that 0.5.0 had rejected: a mean of a column with a blank cell, a mean beside a sum, `0, 1, 7` with the
total 8 (taken for a serial number), and a total with more decimals than its rows. I had tested only that data is no longer refused, with too few real totals.
Values are now counted per column, a sequence needs three rows, the rounding comes from the rows too, and a bare `Total` keeps the lenient rule.

**Still open.** `Dim Sum,12,` below a complete row has the bytes of a subtotal of a filtered sheet, and is rejected. `Q1 Total` that neither adds up nor differs in its
layout has those of `Colgate Total`, and is stored, now with a notice. Refusing every such label would refuse `General Average` again.

**Test.** `test_repeated_header_*`, `test_import_lists_skipped_totals_and_similar_data_rows` and the cases of
`test_label_with_other_words_is_a_total_by_layout_or_arithmetic`, in `tests/python/test_file_layouts.py`.

**Cost.** One comparison of the first column for each block.
