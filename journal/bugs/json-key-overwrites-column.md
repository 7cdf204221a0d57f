# The JSON key `_id` replaced `id`

Found by a model that tested imports and exports and wrote none of the code, with `json_key_overwrites_column`.

**Symptom.** `{"id": 1, "_id": 77}` was stored under the key 77.

**Cause.** Each key was matched by itself, so the check for two names of one column never saw both.

**Fix.** The keys of a line are matched together, and such a file is refused. With `--ignore-unknown-columns` the
exact name wins, in every format. A line with a repeated key is rejected.

**Rejected.** Deciding for each line: one that has only `_id` would still overwrite row 77. So a key that occurs
beside the exact name in any line is ignored in all.

**Tests.** `test_similar_json_key_does_not_replace_a_column` and `test_repeated_json_key_rejects_its_line` in
`tests/python/test_file_structure.py`. **Cost.** One more pass over a file that has inexact keys and that option.
