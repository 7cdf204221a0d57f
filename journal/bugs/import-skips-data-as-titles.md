# An import skipped data rows as titles, and took titles for the header

**Found by.** An independent model tester, in files without a key, after [the previous fixes](import-stores-headers-and-totals-as-data.md).

| Symptom | Cause | Fix |
|---|---|---|
| In a file with `\r\r\n` and the header `Depot,2026`, `Lima,closed` became the header, and 21 of 23 rows were lost | Any row with a number above a blank row was a title | A title needs more blank rows below it than the data have, also with a key. The test for a second header counts them likewise. |
| With one blank row below that header, `Lima,closed` was lost | One word above numbers counted as proof of a header | Titles are skipped only if the next row cannot be data: its first name is above numbers, every name differs in form from its values, or the titles lack a last cell. A title with a year, or of labels only, may be the header. Otherwise the import asks. |
| A title above `room,area_m2` or `SKU,QTY` became the names | A row with a digit, or capitals, was never a header | A digit marks data only in a number, or in a format that recurs below. Capitals are names if the whole row has them. `Author:,Ann` above words, and a phrase and a blank row above one column, ask too. |
| `Ann,ann@example.com` above `Bob,bob77@example.com` was refused, as was `Toyota,Corolla` above `BMW,X5` | Any digit in most cells made the cell above a name | Without the form of a title, those cells must be numbers, quantities or dates, and no cell of the row may recur below |

**Method.** The old and new readers were compared on 1,500 generated files: words, codes, addresses, years as names and sparse columns, a quarter with a key.
Of 910 plain files, 15 had been refused and 3 still are; none is newly refused or misread. Of 300 with blank rows, one is newly refused, and none is misread.
Of 290 with a title, 55 had been misread and 12 now are, one of them newly; 16 that had been read now need `--header-row`.

**Wrong guesses.** Accepting any name with a digit above numbers refused `Model_3` above `208`, so without the form of a title it must start in lower case.
Accepting only plain numbers as evidence stored the header above `5 Pallets`. One value such as `1991` below the name `2025` made that row data.

**Cost.** `Author:,Ann`, a blank row, and `City,Weight` above `Lima,6` need `--header-row`, since `Name:,Age` above `Ann,unknown` has the same form.
`Stock,January` directly above `Code,Name` and `A1,Box` is now read as the header, like `Model,Make` above `Corolla,Toyota`.

**Regressions of the fix.** A second independent model tester compared both readers on 2,200 other files, and on the command.
A title directly above a header was stored as the names, and the header as a row, if no column had plain numbers: `Stock report,January` above `Day,City` and
`5 Jan 2027,Oslo`. That affected 19 files which had been refused. The import asks again if the first row starts with a phrase, has a digit, or alone has capitals.
`web1,down` below `Host,2027-01-13` and a blank row became the header, and was lost. A name with a digit must now be above numbers, and the blank row directly above the header.

**What no rule can decide.** `name,score` above `Ann,absent` and only numbers is still refused, like `Stock,January` above `city,kg`.

**Tests.** In `tests/python/test_file_refusals.py`: `test_blank_row_after_every_row_*`, `test_two_possible_headers_need_the_header_row_without_a_key`,
`test_title_above_any_names_is_skipped_without_a_key` and `test_plain_list_needs_no_option`.
