# One event loop per server

**Problem.** The starting design has N loops per server, each owning its replicas. Servers with
different N then need either N x M connections per pair, or a hand-off between loops for every
message, and the frames and syncs that batch 2,000 replicas are split N ways.

**Options.**

| Option | Cost | Measured |
|---|---|---|
| N loops, one log and one set of connections each | Heartbeats, syncs and peers grow N-fold; batches shrink N-fold | No |
| N loops behind shared connections | Two cross-thread hand-offs per message, at about 34 us per wake-up | No |
| One loop; scans, flushes, compactions, copies and syncs on workers | One core bounds a server's consensus and memtable work | Yes, see docs/performance.md |

**Choice: one loop,** by arithmetic before any measurement. The hardest write target is 400,000
scattered rows/s on six servers: 200,000 one-row entries per server per second, or 5 us of loop time
per entry. The customer's 300 servers each see a fiftieth of that.

If a server ever needs more, the cheapest path is to run several `replication::Host` objects in one
process, each with its own identity, log and loop, in one failure domain. Nothing in the host is
global, so that needs no change to consensus.
