# A stale client stored the bytes of a UUID as text

**Found by.** An independent model tester, with `stale_client_stores_uuid_as_text`.

**Symptom.** After another client had replaced a `binary` column by a `string` one, a UUID whose 16 bytes are valid UTF-8 was stored as those
bytes. A client with the current schema rejects it.

**Cause.** The rows were converted twice, and the `binary` cell no longer told that it was a UUID.

**Fix.** That second conversion is refused, like those from times and floats. A blocking write then converts the caller's rows again.

**Test.** The last case of `test_stale_client_does_not_convert_a_value_twice` in `tests/python/test_write_integrity.py`.

**Cost.** After such an alteration, a `Writer`'s first write of plain bytes fails too, and must be repeated.
