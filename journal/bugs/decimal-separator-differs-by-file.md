# One import read `2.500` as 2500 in one file and as 2.5 in the next

Found by a model that tested the clients and wrote none of the code, with `decimal_separator_differs_by_file`.

**Cause.** Each file chose its decimal separator alone, and a file without a deciding value took the point.

**Fix.** If such a file has a value like `2.500`, and another file of the import has decimal commas in that column, the
import stops and asks for `--decimal-separator`. Taking the other file's separator would be wrong for files of two locales.

**Test.** `test_decimal_comma_of_another_file_makes_a_point_ambiguous` in `tests/python/test_file_values.py`.
**Cost.** An undecided column is read once more.
