# The descriptor table is sized at the start

**Problem.** In `dense/kill` and `dense/silent-loss`, even point reads had a p99.9 of 40 to 85 ms for
seconds after the fault, against 15 to 25 ms before it. I assumed that the surviving loops were
saturated, since they take a fifth more load and the copies.

**Measurement.** Each loop iteration over 15 ms logged its CPU time and page faults. Most of them, in the
first seconds of a run and after the fault, took 30 to 58 ms with no CPU time and no fault. Sampling the
loop's kernel stack gave `accept4 > expand_files > synchronize_rcu`. Linux doubles a process's descriptor
table on demand, and in a process with several threads each doubling waits for an RCU grace period. After
a fault, 2,000 clients connect to servers that they had not used.

**Fix.** Before its second thread, a server duplicates one descriptor to index 32,767 and closes it. That
costs 256 KiB of kernel memory. The load generator does the same. The slowest write in the first 3 s of
`dense/kill`, while the clients connect, fell from 106, 119 and 151 ms to 34, 44, 49 and 133 ms. Write p99.9 in the
repair gained little: it is mostly queueing, so the first assumption was partly right.

The other slow iterations were first touches of memory, at up to 15,000 faults each, in the preload and in
a resumed server's catch-up.
