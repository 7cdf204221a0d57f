# Order and timeouts of a client's writes

## Problem
A client must keep the order per key while locations are missing, schemas change and ranges are dropped. It must also tell "not applied" from "unknown" when a timeout passes, without blocking healthy tablets.

## Options
These were decided by reasoning; none of the rejected ones was built.

| Question | Rejected | Chosen |
|---|---|---|
| Rows whose tablet is not cached | One FIFO per table. With the masters down, one uncached key would stop writes to cached tablets. | Only those rows wait. The list is routed again before any later write whenever the cache has changed. |
| Unsent rows of a write that timed out | Cancel them and let `RetryWrite` send them. They would then land after later writes to the same keys. | If nothing of the write can have been applied, withdraw all of it and report `kNotApplied`. Otherwise every row keeps its position and is sent in the background; `RetryWrite` only waits again. |
| Writer identity | One per `Writer` object: more retry records, and no coalescing between threads. | One per client. |
| Encoding again after an alteration | Convert the encoded rows by column ID. A write to a renamed column would succeed under its old name, and a new column could not be encoded at all. | Keep the caller's rows until the write ends, and bind them again by name. It holds the rows twice. |

`NOT_LEADER` and `REPLICA_NOT_FOUND` first left open whether an attempt was logged. A stale client that wrote to a dropped and deleted range could then only report "unknown". `was_not_logged` was added to the response so that it can route the rows again.

## What was wrong
- Only an unknown column triggered a schema check. A value that the *stale* schema rejected (the column had been replaced by one of another type) became a row error, which contradicts an alteration that had returned. A unit test showed it. Now any invalid row asks the master, for at most `schema_check_timeout`.
- The client kept the highest `server_timestamp` of any response. The simulator found (2% of seeds with clock jumps, power loss and partitions) that a server's jumped wall clock is forgotten at its restart but not by the client, which all servers then refused. Resetting the value on a refusal was rejected: issue timestamps must not go down within a writer, and a batch that may have executed cannot be issued again. Instead the client keeps only timestamps that a majority holds (`durable_timestamp`). On a busy cluster that is always recent; on an idle one the first write pays one fenced `GetTimestamp`. 400 seeds with those faults then passed.
