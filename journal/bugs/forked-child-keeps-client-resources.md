# A forked child kept its parent's sockets, and destroyed its DuckDB

**Found by.** An independent model tester, with `closed_client_writes_after_fork` and `forked_child_crashes_after_sql`.

**Symptom.** With an idle `multiprocessing.Pool`, the undelivered write of a closed client was retransmitted, and replaced a newer,
acknowledged value. A child that dropped an inherited client after `client.sql()` ended with SIGSEGV, and removed the parent's spill directory.

**Cause.** `SO_LINGER` resets a connection only at the last `close()`, and the child held copies of the descriptors. DuckDB's destructor
joins threads that a child does not have.

**Fix.**

| Option for the sockets | Finding |
|---|---|
| `connect()` with `AF_UNSPEC` before `close()` | Covers a closed client, but not a killed parent |
| Close them in a `pthread_atfork` handler | The child's C++ objects would later close other files with those numbers |
| Replace them in that handler (chosen) | Covers both. The child's registry starts empty, since it may reuse the numbers and fork again. |

Python's handler of `fork()` leaks each inherited DuckDB connection, and detaches the removal of its directory. A global list of them would not
do, because the interpreter's exit destroys it.

**Test.** `tests/python/test_forked_processes.py`.

**Cost.** One uncontended lock for each socket that is opened or closed. A child holds its copies until it is first scheduled.
