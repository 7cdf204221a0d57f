# A writer's block did not wait for the writes of its callbacks

Found by a model that tested the Python client and wrote none of the code, with `writer_callback_writes`. The tests are in `tests/python/test_write_integrity.py`.

**Symptom.** A callback wrote through its writer, the block ended, and closing the client discarded that write.

**Cause.** The block waited once for a copy of the pending writes, and then for their callbacks.

**Fix.** It repeats both waits until a round has started no write. `flush()` still makes one round, since other
threads may write without end.

**Test.** `test_block_waits_for_the_writes_of_callbacks`. **Cost.** None.
