# Two connection failures did not name their cause

Found by a model that wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `connect()` hung with an encrypted `tls.key` | OpenSSL's default callback prompts for a passphrase | A callback that refuses, also in `nyala serve` | `test_encrypted_key_is_refused_without_a_prompt` |
| A server at its descriptor limit closed connections without a trace | The acceptor is below the RPC layer, which counted refusals | The acceptor counts and logs them | `test_connections_leave_descriptors_for_the_log` |

The counter alone would not do: the HTTP port is refused too, so it is readable only afterwards.
