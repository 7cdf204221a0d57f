# A blocking write of a shared Java table outlasted its timeout

**Found by.** A model that tested the connectors and wrote none of the code.

**Symptom.** `java_write_exceeds_timeout`: with paused servers and a timeout of 3 s, the last of 64 threads returned
from `writeRow` after 12.7 s.

**Cause.** All blocking writes of a `Table` shared one native writer, whose wait for capacity precedes the timeout.

**Fix.** Each blocking write has its own writer, which always has capacity. The client core keeps the order per key.

**Tests.** `ClientTest.blockingWriteDoesNotWaitForEarlierOnes`.

**Cost.** Two more native calls for each blocking write. Only the number of threads bounds their pending bytes.
