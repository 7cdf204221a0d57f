# A stale client split a tablet at another key

**Found by.** An independent model tester, with `stale_client_splits_at_other_key`.

**Symptom.** After two key columns had exchanged their names, `split_tablet()` of a client that had not seen that used the values in the former order.

**Cause.** The request has only an encoded key, so no server could notice.

**Fix.** Python's `split_tablet()` fetches the schema first. It needs the leader master anyway. The other clients take the values by position.

**Test.** `test_stale_client_splits_by_the_current_names` in `tests/cluster/test_splits.py`.
