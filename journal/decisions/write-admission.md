# Writes wait for memory, oldest first, and refusals are paced

**Problem.** The first version refused a write request whenever the memtables or the bytes in flight
were over budget, with a retry delay of 10 to 20 ms. Three tablet servers pinned to one core, with
64 MiB each and 200 tablets, took 32,500 rows/s with ease. Offered 100,000 rows/s, they completed 10,000,
and refused 11,790 of 12,672 requests. The loop was receiving the same megabytes again and again, at a
higher CPU priority than the flushes that would have made room.

**Method.** `dense/upsert-batched` changed to that shape, open loop, batches of 1 to 5,000 rows that each
span the tablets, 6 to 8 s. Goodput counts the rows of completed batches. The machine was shared, with a
load average of 50 to 130 on 32 cores, so only large differences mean anything.

| Option | Goodput at 100,000 offered | At 250,000 offered | Refused at 250,000 |
|---|---|---|---|
| 1. Refuse, fixed delay | 10,000; 26,900 | 700; 1,800; 2,500; 4,800; 5,500 | 7,300 to 7,800 |
| 2. Refuse, with delays that space the retries at the admitted byte rate | 38,700; 46,200 | not measured | |
| 3. Option 2, after waiting in a bounded FIFO queue | 70,800 | 2,300; 4,700; 5,200; 8,500; 8,900; 14,100 | 1,700 to 2,200 |
| 4. Option 3, lowest issue timestamp first, delays capped at 1 s instead of 3 s | not measured | 24,900; 32,700 | 3,000 to 3,100 |

The runs at 250,000 had a 9 s request timeout, and requests timed out in all of them. Without pinning, one
run each at 250,000 gave 95,100 for option 3, with timeouts, and 127,800 for option 4, with none.

**Choice: 4.** A request of at most 1/256 of the budget also has a reserve of bytes in flight. Before it,
single-row writes timed out for 30 s behind bulk writes on a server whose followers lagged.

**Wrong guesses.**
- Option 3 looked finished. At 250,000 the servers applied 870,000 to 1,220,000 rows in a run, and option 1
  applied 840,000 to 920,000, yet almost no batch completed under either. A batch needs all of its
  tablets, and retries competed with new writes on equal terms, so some tablet was always seconds behind.
- Five runs of the first series held 98,000 rows/s whatever the option. They used more than one core: the
  script had failed to pin the servers. They are left out above.

**Not solved.** At 250,000 offered, completed batches hold about a sixth of the rows that the servers
apply, far from the goal of goodput within 10% of the peak. The likely cause is that a client keeps up to
32 MiB in flight to each server, whose budget here is 1.6 MiB, and sends later rows to the other tablets
while one waits. The next step is a client window that shrinks on `OVERLOADED`, oldest rows first.
[overload.md](overload.md) has what solved it.
