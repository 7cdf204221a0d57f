# `nyala table changes` spelled a dropped range's bounds unlike its rows

**Found by.** An independent model tester, with `changes_command_misspells_dropped_range`.

**Symptom.** A binary bound was Python's `repr`, and a timestamp was in its column's zone, while the rows had Base64 and UTC. A consumer that compared the texts deleted other rows.

**Cause.** The bounds went through `json.dumps(default=str)`. **Fix.** They use the rows' formatter.

**Test.** `test_command_spells_a_dropped_bound_like_a_key` in `tests/python/test_change_stream.py`.
