# Unbuffered output lost rows after a signal

Found by a model that tested imports and exports and wrote none of the code, with `unbuffered_output_loses_rows`.

**Symptom.** With `PYTHONUNBUFFERED=1`, a command that was suspended while it wrote to a pipe omitted rows and exited
with 0.

**Cause.** Standard output was a raw file, whose short write nothing repeated.

**Fix.** `main` puts a line-buffered `BufferedWriter` above a raw standard output, for all commands.

**Tests.** `test_unbuffered_output_repeats_a_short_write` in `tests/python/test_file_structure.py`. **Cost.** None.
