# `expected=table.get(key)` held although an added column had changed

**Found by.** An independent model tester, with `whole_row_condition_misses_added_column`.

**Symptom.** Client A read a row. Client B added a column, and set it in that row. A's conditional delete was applied, and B's acknowledged value was gone.

**Cause.** A condition has only the columns that it names. Nothing recorded that they had been all columns.

**Fix.**

| Option | Finding |
|---|---|
| `get` returns a subclass of `dict` that remembers its schema | It changes the type that released programs get, is lost in any copy, and helps only Python |
| Complete the condition when it is encoded again for a newer schema | Misses a client that has learned of the column between the get and the write |
| The client remembers which columns the table had when it was opened (chosen) | Values for all of those, with a key, are a whole row. Each later column that they omit must have its default. It covers every interface, and copies. |

**Test.** `test_whole_row_condition_covers_an_added_column` in `tests/python/test_conditional_writes.py`.

**Cost.** A condition that names the key and all earlier columns on purpose also becomes stricter, and fails instead of being applied. It can leave out the key.

**Limit.** A row that is passed to a client which opened the table after the alteration is an ordinary condition there.
