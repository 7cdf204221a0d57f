# Finalization relied on old heartbeats, and returned before the servers stored the level

Reproduction: `finalization_is_not_a_barrier`. **Found by** a model that tested backups and upgrades and wrote none
of the code.

**How it showed.** `finalize-upgrade` succeeded up to 1.5 s after a server had stopped or gone back to the earlier
release. Servers that were killed right after it still started with the earlier release. The rolling upgrade test also
failed now and then: the refusal named a server that already ran the new release.

**Cause.** The leader decided from its last heartbeats and polls, and responded once it had applied the command.
The other servers learn the level later, and nothing reported their sync.

**Fix.** The leader asks every server for its status before it proposes the level. It then repeats the calls until each
reports the level in `ServerInfo.synced_feature_level`, a new field that earlier releases ignore. A server that is not
live is now a refusal even if the catalog has the level. Otherwise a client's retry would report success although
that server had not stored it.

**What remains.** A server can stop between its answer and the commit. The command then fails, and names that server and
the level that the cluster has reached.

**Test.** `test_finalization_asks_each_server_and_waits_for_its_disk` in tests/cluster/test_upgrades.py.

**Cost.** The command takes up to one heartbeat interval longer, with one status call per server every 100 ms.
