# An import still took data for a header, and headers and totals for data

**Found by.** An independent model tester, as the remainder of [the guesses in ambiguous files](import-guesses-in-ambiguous-files.md). Each case exited with 0.

**Cause.** Each check knew only one kind of evidence: plain numbers, or the names of the first header.

| Symptom | Fix | Cost |
|---|---|---|
| Without a key or a header, `SKU-1,Oslo` became the column names | A name that recurs in its column, or has the format of most values there, asks for `--header-row`. The formats are those of codes, hashes, booleans, email addresses and URLs. | `q1,q2` above `a7,b2` needs the option |
| A second table's header with none of the first one's names was stored, and its rows got the wrong columns | A row of distinct words stops the import if two columns have numbers, or one has and a blank row precedes it | `Bob,tall,heavy` below heights and weights needs `--repeated-headers keep` |
| `Total,5 kg` was stored, and made its column text | A number with a unit counts as a number, also in the sums | `Colgate Total,75 ml` is as ambiguous as `Colgate Total,4` |
| `North,total,EUR,450` was stored | Lower case marks the name of a metric only below another such label, and never for the bare word `total` | A metric named `total` needs `--total-rows keep` |
| `1.10` and `2.3` became floats | A column named like a version asks for `--column` | None |

**Rejected.** A single word in one column of numbers is usually a remark such as `unknown`. Stopping there would refuse more ordinary files than it would save.

**What no rule can decide.** These pairs of files have the same form, so a refusal of one refuses the other, which is far more common.

| Misread | Same form as |
|---|---|
| `Ann,Oslo` above `Bob,Rome`, without a key | `Name,City` above `Bob,Rome` |
| A second header of other names in a file without numbers | Any row of words |
| Versions `1.10` and `2.3` in a column with another name. The values stay numerically equal. | Prices |
| `"'=A1"` in a file that quotes all text | An export of `=A1` |

`--create` prints the columns and types that it chose.

**Tests.** In `tests/python/test_file_refusals.py`: `test_first_row_that_resembles_the_others_is_not_lost`, `test_header_without_any_of_the_names_stops_the_import`,
`test_total_with_a_unit_is_no_data`, `test_column_named_like_a_version_needs_a_type_for_a_final_zero`, and two cases of `test_subtotal_that_does_not_add_up_is_rejected`.

## A second round

Another independent model tester found these, also with exit status 0.

| Symptom | Fix |
|---|---|
| Without a key, a title of the header's width became the header | The forms of titles count without a key too. Any other row of words above a possible header asks for `--header-row`. |
| `12.000` beside `250` was stored as 12 | It asks for `--decimal-separator`. `test_decimal_comma_of_another_column_makes_points_ambiguous` had asserted that misreading, and now asserts the refusal. |
| `Lima \| 6` had the key `Lima ` | Spaces before a separator are removed if the header has them |
| `Total,11,#DIV/0!`, `3,Total,11` and a last row `,11` were stored | Each is a total. One without a label must be the exact sum. |
| The files that a killed Spark stream had not committed were imported twice | Its log selects the files |
| A subdirectory of a Delta Lake table, and any Iceberg table, was imported with its deleted rows | The parents are searched for a transaction log too |
| In a file of one column, a value that equals its name was skipped as a header | It is rejected, as in a file of only text |

## Regressions of those fixes

A third tester compared the reader with its predecessor, and found that several new rules were too wide.

| Ordinary file | Wrong result | Now |
|---|---|---|
| A survey with `2,Average,31`; a census with `2020,Total,64` | Rejected as totals, and dropped with `--total-rows skip` | A numbered total must end the file, and be the exact sum |
| The header `name, address` above `Ann,Rose Cottage` and `Bob,12 High St` | The header passed for a title, and the first row was lost | Without a key, a title needs a blank row below it. Otherwise the import asks. |
| `Shirt,M` above `Shoe,42`; `conversion_rate`; `Total,2 Place`; an export with words in its columns of digits | Refused | Capitals are no name, `version` must be a word, a unit is no capitalized word, and an export has no second header |
| An inch mark in a padded file | A later quoted cell lost a space | Only a quote at the start of a cell counts |

`test_ordinary_file_needs_no_option` has them.
