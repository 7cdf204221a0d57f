# One health verdict, and pages that ask on demand

## Problem

The page, `cluster check` and the metrics each had their own rule. The page ignored masters, the command ignored
unreachable servers, and only the command counted a move as under-replication.

## The verdict

One function maps the leader's cluster status to findings. The command must ask the servers, so it overwrites the
facts that it measured itself, and calls the same function.

The command must fail during a move, and must pass once a dead server's replicas are replaced: scripts wait for
exactly that. With two states, either the page is red during every rebalance, or a dead server is "Healthy". Hence
five states, of which `warning` passes and `rebalancing` fails.

The leader knew nothing of the other masters' disks, releases or certificates, nor of lagging followers. Masters now
poll each other once per second, and heartbeats carry counts. A follower lags for an instant all the time under load,
so a server reports the lower of two samples.

## Rates, rows and scans

| Option | Cost |
|---|---|
| Per-table figures in heartbeats | Up to 2,000 entries per server and master, so 6,000,000 at 3,000 servers, whether or not anyone looks |
| The master asks when a page or command does (chosen) | Nothing when idle. At most 200 calls per second for each open table, at the price of figures up to 15 s old at 3,000 servers. |

`build/bin/page_benchmark`, one run on a busy 32-core machine, with 3,000 modelled servers and 2,000,000 tablets:

| CPU time | All healthy | All tablets under-replicated |
|---|---|---|
| The verdict, once per page or scrape | 6.6 ms | 9.0 ms |
| The list of unhealthy tablets, which stops after 200,000 | 0.03 ms | 11.9 ms |
| Any other page that it measures | 0.7 to 2.3 ms | 1.0 to 2.4 ms |
| The progress sample, once per second | 0 | 1.8 ms |

## Time left

The old estimate extrapolated finished tablets. Copies run in parallel and end together, so it was far too long. The
estimate now uses the bytes that servers have received, also for unfinished copies. In one repair at 1 MiB/s, its
first estimate was 24 s, and the repair took 20 s more.

## Rendering

A page that reloads itself loses the selection, and cannot notice that its server hangs. So a script is needed anyway.
With JSON documents and templates that are filled through `textContent`, no name passes through markup, and the
server needs no template library.
