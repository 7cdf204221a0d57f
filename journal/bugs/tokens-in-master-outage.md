# Tokens, datasets and empty scans needed the leader master

Found by a model that tested the clients and wrote none of the code, with `master_outage_tokens_and_datasets`.

**Cause.** They read no page, so no tablet checked their schema version, and the planner asked the leader master instead.

**Fix.** `GetTimestamp` reports the tablet's schema version. If no master answers within 1 s or half of the timeout, one tablet confirms it.
The master is still asked first, because it also knows of renames.

**Test.** `MasterOutageTest.ScansWithoutPagesTakeTheSchemaFromATablet`. **Cost.** Each such call takes 1 s during an outage.
