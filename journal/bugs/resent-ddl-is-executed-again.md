# A resent drop deleted the table that had taken the name

**Found** by an independent model tester, on real processes.

**Symptom.** A client lost the response to `drop_table()`. Others created the table again, and made 10,000 DDL calls. The resent request dropped the
new table, and the call reported success.

**Cause.** The catalog evicted outcomes by count, and took an unknown request ID for a new request. Creations, alterations and changes of grants had
the same gap, and so had any request whose outcome `master recover` lost.

**Fix.** Outcomes have their command's timestamp, and a request carries the timestamp of the newest outcome before its first attempt. The leader refuses an
unknown request that precedes the oldest outcome of a full list, or the last recovery. The client takes a new timestamp only if no attempt can have been
executed, and otherwise reports `Unavailable`.

**Rejected, without a trial.** Resolving the name to a table ID first protects only drops: columns, ranges and grants are named too. Eviction by age has no memory bound.

**Tests.** `ResentDdlTest`.

**Cost.** One more round trip for a DDL call, unless the client has made one in the last 10 s. Ten bytes for each outcome.

**Open.** Clients of release 0.5.0 send no timestamp, and masters of that release ignore it.
