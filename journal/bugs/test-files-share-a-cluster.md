# A table of one test file failed another file

**Symptom.** `test_cpp_client.py` failed with `table 'parcels' already exists` in one CI run, after it had passed in another.

**Cause.** `shared_cluster` lasted for a worker's session, and pytest-xdist gives the next file to whichever worker is idle. Two examples
of the manual create a table of that name. Listings, rankings and counters were shared in the same way.

**Fix.** The fixture has the scope of a module, so a file's result cannot depend on another file's tables. A cluster starts in about a second.
Dropping the tables after each file was rejected, since it leaves the counters, the table IDs and the placement behind.
