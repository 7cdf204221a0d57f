# `nyala serve` accepted a revoked certificate until a poll succeeded

**Found by.** An independent model tester, with `serve_accepts_revoked_certificate`.

**Symptom.** A server that started while the masters were down gave rows to a certificate that had been revoked long before. With a round trip of over
1 s to the masters, no revocation ever applied.

**Cause.** The list started empty, each error left it so, and a poll's timeout was its interval of 1 s.

**Fix.** No connection is forwarded before the first list has arrived, and a poll has the usual timeout. A cluster below feature level 5 has an empty list.
Holding all traffic whenever the list is older than 5 s was rejected, since it would stop open results in every outage of the masters.

**Test.** `tests/cluster/test_flight_revocations.py`.
