# The audit log omitted refused roles and accepted repetitions

Reproduction: `audit_log_omits_requests`. **Found by** a model that tested access control and wrote none of the code.

**How it showed.** A writer's `drop_table` left no line. A drain that was refused, repeated and accepted had "refused" as
its last line.

**Cause.** The RPC server refuses a role before the handler that logs. The log also dropped any request that equalled the
previous one of the same client ID, whatever its outcome and certificate.

**Fix.** The RPC server logs a refused admin method, by name only, since it does not parse such a request. A repetition is
omitted only if it has the same connection and certificate, and the previous request was not refused. Its own refusal is
always logged.

**Test.** `test_audit_log_has_refused_roles_and_accepted_repetitions` in tests/cluster/test_refused_requests.py.

**Cost.** A retry on a new connection has its own line.
