# An import guessed where a file was ambiguous, and exited with 0

**Found by.** A model that read the documents and the code, and wrote none of it. Each case was reproduced before its fix.

**Cause.** Each check refused only on positive evidence of a misread, and otherwise printed at most a notice. The burden is now the
other way round: the import needs evidence for its reading.

| Symptom | Fix | Cost |
|---|---|---|
| Stray quotes merged rows in a file with a quoted header, one column, a short row, another format of key, or in the header. With a wrong cell count, several lines counted as one rejected row. | Each of these asks for `--quoting`. A file that quotes all text is exempt only if it has another quoted cell, and never for ditto marks. | `1,"Room⏎12"` and a multi-line cell in a file of one column need `--quoting double`. An address line such as `12 Main St, Oslo` below numeric keys no longer does. |
| A data row that named the key became the header | Any full row above the header asks for `--header-row`, unless it has the form of a title | `Created,today` above a header of two columns needs the option |
| Without a key, the first row of a file without a header became the header | A number above like numbers asks for `--header-row`, unless another name is above digits | Columns named `1` and `2` beside a text column need the option. Without such a number, as in `SKU-1,Oslo`, that row is still lost. |
| `Q1 Total` that did not add up was stored. So were `North,Total,450` and `Total Q1`, even if they did. | Every candidate is rejected, unless it has its own key or serial number, is part of a later total's sum, or has numbers that no selection of the rows above can give | `Dim Sum,12` and `Colgate Total,4` without such a number need `--total-rows keep` |
| A repeated header in another letter case or order was stored, and the rows below it went to the wrong columns | Names are compared as elsewhere. Another order or other names stop the import. | The parts must be imported as separate files |
| `1.1` and `1.10` became one float | `--create` asks for `--column` if all values may be versions, and one major number has both forms | Also for prices typed as `4.5` and `4.20` |
| `'=A1` lost its apostrophe in any file | It is removed only in the layout of an export; any other file needs an option | An export that a spreadsheet has saved again needs `--unescape-formulas` |
| `1234567.1234567891` changed its last digit | The tolerance for pandas applies only to JSON numbers, and to a few among many. A few long numbers that happen to be the text of a float ask for `--column`. | Likewise for a short file from `%.17g` with values above 100 |

Of 400 generated files with two stray quotes, release 0.5.0 lost rows in 160 without counting them, and now all are refused. Of 400 valid files with a cell
of address or prose lines, it refused 22, and now 26 need `--quoting double`.

## Options that were rejected

- Asking for `--quoting` at every line break, or for `--header-row` at every title, would refuse most addresses and reports.
- Rejecting every total label would refuse `General Average` with its claim number again.
- The first version skipped every rejected label with `--total-rows skip`, and so dropped `Dim Sum` beside a real total, with exit status 0.
  The second still dropped `Total Energies`, as an independent model tester found. Now only a confirmed total is skipped.
- That tester also found that metrics such as `total weight` were rejected, that a postcode's line counted as a row, and that SQLite's `%!.17g` misrounds up to 8% of
  its floats, which made their column text. So a few misrounded numbers among many exact texts of floats are accepted again; of exact decimals, over half differ.
- Keeping `1.1` and `1.10` as text would make `max()` of hand-typed prices wrong without an error.

## Still open

- A file of another program that has the exact layout of an export loses the apostrophe of `'=A1`. The two files have the same bytes, and asking
  would refuse every export with a telephone number. Test: `test_known_issue_apostrophe_in_the_layout_of_an_export_is_kept`.
- [Later work](import-stores-headers-and-totals-as-data.md) took up totals with a unit, version numbers without both forms, and first rows of codes.
- A text export without its sidecar, or the output of a scan, has no tombstones. The import now says so for a table with a version column.
  It cannot refuse, because `pyarrow.csv.write_csv` writes the same bytes for new rows. Test: `test_known_issue_export_without_its_sidecar_keeps_deletes`.

**Tests.** `tests/python/test_file_refusals.py`. Six cases of `test_label_with_other_words_is_a_total_by_layout_or_arithmetic` now expect
the rejections in the table's last column.
