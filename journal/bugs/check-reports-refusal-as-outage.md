# `cluster check` reported a refused certificate or role as a fault of the cluster

Reproduction: `check_reports_refusal_as_outage`. **Found by** a model that tested access control and wrote none of the code.

**How it showed.** An expired client certificate gave the verdict `unavailable`, whose next step names `master recover`.
A reader's `--checksum` gave `degraded`.

**Cause.** The checker turned every failed call into a finding.

**Fix.** `ClusterHealth::refusal` holds such a refusal, and Python raises it as `PermissionDenied`, which also ends
`--wait`. `CheckCluster()` keeps its return type, so C++ callers must read that field. A failed handshake with one tablet
server remains a finding, since that server's certificate may be the cause.

**Test.** `test_check_raises_for_a_refused_certificate_or_role` in tests/cluster/test_refused_requests.py. **Cost.** None.
