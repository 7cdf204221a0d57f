# The audit log omitted two actions, and a certificate's name emptied the activity report

**Found by.** An independent model tester.

| Symptom | Cause | Fix |
|---|---|---|
| While a client named `José` in T61String was active, `nyala cluster activity` listed nothing for anyone. A role in BMPString counted as none. | The raw bytes of the ASN.1 string went into a Protobuf `string`, so the master could not parse the whole response. | OpenSSL converts the name and the role to UTF-8. |
| No server logged `nyala cluster check --checksum` | Only masters wrote audit lines, and this request goes to the tablet servers. | Each of them logs it once for each check. |
| A retention of 60 days and one of a day had the same line | Only the interval was printed. | The line has the whole policy. |

A dropped range is still logged by count, and not by its bounds.

**Tests.** `test_certificate_name_is_decoded` and `test_audit_log_has_checksums_and_retentions`, in `tests/cluster/test_refused_requests.py`.
