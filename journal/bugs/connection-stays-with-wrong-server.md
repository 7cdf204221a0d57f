# A connection by host name stayed with the wrong server

**Found** by an independent model tester, on real processes.

**Symptom.** Three machines restarted with each other's IP addresses, and their names followed 3 s later. No server served until another restart. With current
names, an idle client that reconnected found no leader.

**Cause.** A connection was closed only on silence, an error or idleness, and retries kept it busy. A new connection took the last answer, however old.

**Fix.** `HostNameWatcher` closes an outgoing connection whose IP address has left its name's answer. A new connection waits up to 20 ms for a fresh answer. Responses
name their sender's advertised address, so a server that was reached by mistake neither counts as the successor of a witness or peer, nor is stored under that name.

**Rejected, without a trial.** Closing a connection when a request names another server misses the calls that name none, and a retry for a replaced server would keep
closing its successor's connection. Checks every 5 s would cost 18,000 lookups a second if 300 servers all had connections to each other.

**Tests.** `test_connection_follows_its_host_name_to_another_ip_address`.

**Cost.** About 90 lookups in a connection's first day, and at most one a second for each name.
