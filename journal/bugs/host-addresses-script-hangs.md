# The reproduction `host_addresses` hung at its last step

**Found by** a model that reran the reproductions of 0.2.0's bugs (part of K20).

**Cause.** The script, and not the product. It starts a tablet server whose name resolves to 127.0.1.1, and waits without a
timeout until that server is live. Since 0.3.0 the server refuses to start, and its log names the flags to pass instead.

**Test.** `test_own_name_on_loopback_is_refused_with_remote_masters`. Nothing was changed.
