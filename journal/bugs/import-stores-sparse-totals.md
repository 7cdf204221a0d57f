# An import stored more kinds of totals, and a second header below years

**Found by.** An independent model tester. Each was stored with exit status 0 and no notice.

| Symptom | Cause | Fix |
|---|---|---|
| A last row `,11,0`, or one whose column has a single value | Every column needed a nonzero sum of several rows | Every column must be exact, and one must be such a sum. A blank row above, a placeholder or a unit no longer hides the total. |
| `Total,12 Pallets` and `Total,12KG` | Capitalized units had been excluded for the address in `Total,2 Place` | Any word is a unit if the cell above has it too, is a plain number, or is in a blank row |
| `Product,Units,Price` below the table `Depot,2025,2026` | A column named by a number was no column of numbers | It is one in the search for another table's header. The search for a repeated header still excludes it. |

The same tester found that `build_cost` and `cross_section` with `10.50` were refused as versions. `build`, `release`, `rev` and the like no longer count before
a quantity such as `cost`. A column named only `rev` still asks, since it may be either.

**Regressions of the fix.** A second independent model tester found two. Those words at first counted only at the end of a name or before a word such as `no`,
so `1.10` in `release_current` became 1.1 without a notice (`test_qualified_name_of_a_version_needs_the_type`). With `--total-rows skip`, a last row `Colgate Total,100ML,4` below
`Colgate Max,75ML,3` was skipped. With such a label and unit, only the numbers now confirm a total, so the row is rejected (`test_product_with_a_size_is_not_skipped_as_a_total`).

**Rejected.** Accepting every word as a unit rejects `Total,2 Place` below `Shell,1 Strand` again.

**Cost.** `Lima,closed,sold` below `Depot,2025,2026` needs `--repeated-headers keep`, as it does below other names. `Total,12 Items` below `7 Boxes` is still stored, since `Total,2 Place` below `1 Strand` has its form.

A review then found that a second header such as `Product,Q1,Q2` was stored, because the search looked only for cells without digits. It now stops the import below a blank row.
Without that row, it has the form of `London,N1 9GU,Flat 2` among numeric postal codes and house numbers. Both remaining cases are expected failures.

**Tests.** In `tests/python/test_file_refusals.py`: `test_unlabeled_total_needs_one_sum_of_several_rows`, `test_total_with_the_unit_of_the_row_above_is_no_data`,
`test_second_header_below_years_stops_the_import` and the last case of `test_plain_list_needs_no_option`.
