# Reading users' files

All times are from a 32-core machine that other work kept at a load of 30 to 170, on TPC-H `lineitem`
at scale factor 1 (6,001,215 rows, 766 MB as CSV). CPU seconds are more reliable than wall times.

## Problem

An import must give the same rows for a file as people save it, or name the cause, and run at half of
the client's bulk rate.

## Option 1: DuckDB's sniffer and casts. Rejected: it loses data silently

The first plan, since it detects separators, titles and date formats. With DuckDB 2.0.1:

| Input | Result, with no warning |
|---|---|
| A header, and four rows of which two have the wrong number of cells | Skipped four lines as a title and returned only the last row |
| A title padded with commas, as a spreadsheet saves it | The title became the header |
| `01/02/2024` and `03/04/2024` | Day first, by a guess |
| `1.5` as an integer; `1.005` with a scale of 2 | 2; 1.01 |
| `2020-01-01 10:00:00+02` as a timestamp | The offset was dropped |

pyarrow's casts refuse the last two lines, but turn `1e40` into a `float32` infinity.

## Option 2: pyarrow splits cells, and we give them meaning. Chosen

- The primary key is always known, from the table or from `--primary-key`. The header is the row that
  names it, which fixes the separator and the title with no heuristic.
- A column first tries pyarrow's strict cast. Only if that fails is each distinct text parsed in
  Python. When a text has two readings, its column is read ahead until a value decides.

pyarrow's streaming reader took 3.1 s and 5.0 CPU seconds to read and convert the file, which was
enough. It was replaced for another reason: it closes an open quote at the end of the file, so one
stray quote in the last column swallows all later rows. Blocks are now cut at a line break after an
even number of quotes, and each gets a sentinel row that an open quote would swallow. That costs 6.8
CPU seconds; its gain in wall time could not be measured under that load.

## Type inference reads every row

A sample would give `int64` to a column whose millionth value is `00123`. The first version took 72
CPU seconds: it ran six large patterns, and a failing integer cast, over every column of every block.
Small patterns for the standard spellings, and skipping columns already known to be text, brought that
to 11. The two were not measured separately.

## Mistakes that tests found

About 120 variants of two sample files were generated and read. All separator, line ending, title,
header and date variants passed at once. These did not:

- `id, name` with a space after each comma kept the spaces in text cells. Fixed from the header.
- An ASCII locale crashed the output. Fixed.
- With `--create`, one cell such as `$19.99` or a `Total` row makes its column text. No value is
  changed, but it was silent, so the command now prints the columns that it created.
- A file that quotes every cell gives the empty string where the clean file gives null. It stayed
  so in 0.1.0, because `""` has to mean the empty string for an export to be read back exactly. But an
  export never quotes a number, boolean or date. So `""` is now null if the file has such a column and
  no unquoted cell at all, which costs such files one more pass. A file of only text and timestamps
  cannot be told from an export, and needs `--quoted-empty null`.
- With `--create`, a key column of `1.0`, `2.0` becomes text, and a spreadsheet's date serial a number.
  Not changed: neither alters a value, and the command prints the types.

A unit test also showed that `192.168.100.100` was inferred as a number with thousands separators.

## Result

Seconds for the whole command, including its start, in three alternating runs; three tablet servers.

| | Runs | Median, as a share of the bulk rate |
|---|---|---|
| `Writer.insert` from memory | 5.5, 4.7, 5.1 | |
| CSV | 6.0, 5.6, 7.6 | 85% |
| Parquet | 5.9, 5.7, 6.7 | 86% |
| JSON Lines | 5.9, 5.6, 10.6 | 86% |
| CSV with `--create` | 8.0, 8.4, 12.9 | 61% |

In the third run JSON Lines (48%) and `--create` (40%) were below half. Files whose dates or numbers
need the Python parser are slower, and were not timed.

## Silent differences between a file and its table

Printing the created columns was not enough: three imports exited with 0 and gave wrong answers.

| Input | Was | Options | Chosen |
|---|---|---|---|
| `region=north/part-0.parquet` | No `region` column | Read directories with `pyarrow.dataset`; or parse the path in the base class | The path, because CSV and JSON Lines are partitioned the same way and their values then get the same exact conversion |
| A `Total` row | Stored, so every sum doubled | Skip it if its numbers equal the column sums; or reject it by its shape | Reject. Sums do not match for subtotals, averages, rounded or filtered sheets, and a silent skip would lose a customer named Total. |
| A UUID column | 16 bytes, which equal no SQL literal | A UUID column type; or text | Text, at 20 more bytes a value before compression |

A search for the same kind found three more. INT96 timestamps outside the years 1677 to 2262 wrapped
around, as with the common end date 9999-12-31; reading them as microseconds truncates silently
instead, so they are read in both units and compared. pandas keeps a named range index only in its
metadata, and an unnamed index of labels or times was dropped with the unnamed row numbers. The first
file's type decided a column, so an all-null first file made it text.

## Files with no natural key

| Key | Finding |
|---|---|
| All columns | Equal rows collapse, and floats and nulls cannot be in a key. |
| A counter that continues from the table's maximum | Two imports at once collide. After an interrupted import, the advised repetition stores rows twice. |
| The file's name and the row number | With `--upsert`, tomorrow's `data.csv` overwrites today's rows. |
| A hash of the name, the partition values and the contents, and the row number (chosen) | Costs one more pass over the file. A corrected file counts as a new one. |

These were compared by reasoning, not built. Without a key, nothing names the header row. The existing rule,
the widest row, would have taken a malformed data row for the header and skipped all rows above it. So such a
file's header is its first row that is no title, and a file whose rows are wider than that is refused.

## Formatted numbers

`$19.99`, `5%` and `1 234` made a column text, and `1,234,567` made it a float. They are now numbers, with the same
replacements in the inference and in the parser. Dropping the sign loses nothing only if the whole column has one
currency, so each block reports its signs along with its types.

## Other programs' Parquet files

152 files were imported and printed: those of Apache's parquet-testing repository, one for each of DuckDB's
`test_all_types()`, and eight from pandas. 132 loaded at first, and 137 after these changes:

- A column with nanoseconds, such as one with `pandas.Timestamp.max`, lost rows to rejection. A new one is now text.
- Spark writes negative INT96 days for extreme years, and pyarrow reads them as unsigned. The comparison of two units
  rejected such a row for the wrong reason. The value is now rebuilt from readings in seconds and nanoseconds.
- An interval was stored as 12 opaque bytes, and the time 24:00 as an error text.

pyarrow refuses the other 15: two with wrong checksums, one invalid map, four with a logical type that it does not
know, a 12-byte timestamp, and seven of DuckDB's files with a null fixed-size array. A pandas period is stored as its ordinal.

## The cost of checking numbers and quotes

CPU seconds of two alternating runs on a loaded machine, without a cluster, for 1,000,000 rows with a decimal, two
floats (one of 17 digits), quoted text and a date. Parquet took 0.1 s before and after.

| | 0.3.0 | With the checks |
|---|---|---|
| CSV, conversion | 0.6, 0.7 | 1.3, 1.3 |
| CSV, type inference | 3.4, 2.6 | 4.0, 3.5 |
| JSON Lines, conversion | 1.1, 1.1 | 2.9, 3.0 |
| JSON Lines, type inference | 2.2, 2.0 | 5.1, 5.5 |

The fast and slow paths of CSV and JSON Lines then agreed on 25,000 random numbers for decimal and float columns.
