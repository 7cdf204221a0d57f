# `nyala serve` failed after the system had cleaned its temporary directory

**Found by.** An independent model tester, with `serve_fails_after_tmp_cleanup`.

**Symptom.** Once a worker had ended, every statement failed.

**Cause.** Workers, DuckDB's spill directories and the sockets behind the TLS proxy live in directories that are created once. They are mostly
empty, so a cleaner removes them, and the next `mkdtemp` in them failed. `client.sql()` kept its spill directory in the same way.

**Fix.** `temporary_directories.py` creates a directory again before each use. Its name is known to others by then, so it also checks the owner.
A socket that has vanished gets a new server.

**Rejected.** A `flock` on the directory stops only systemd-tmpfiles, and a file in it only the cleaners that ignore a file's age.

**Test.** `test_statements_succeed_after_temporary_directories_are_removed`.
