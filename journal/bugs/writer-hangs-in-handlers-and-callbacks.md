# flush() hung in a signal handler, and after a BaseException

Found by a model that tested the Python client and wrote none of the code, with `flush_in_signal_handler` and `callback_base_exception`. The tests are in `tests/python/test_write_integrity.py`.

**Symptom.** `flush()` in a SIGTERM handler deadlocked. After a callback raised `CancelledError`, no later one ran.

**Causes.** The handler ran while its own thread held the writer's lock. The callback thread caught only `Exception`.

**Fix.** Callers of the writer and its dispatcher take no lock; each step on their deques is atomic and may be repeated.
The callback thread logs every exception.

**Failed idea.** A reentrant lock is not enough: the handler then waits for the callback thread, which needs the lock.

**Tests.** `test_writer_can_be_flushed_between_any_two_of_its_steps` flushes from a tracer at every line.
`test_base_exception_of_a_callback_is_logged`. **Cost.** None.
