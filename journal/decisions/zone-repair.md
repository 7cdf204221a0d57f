# The repair of a zone

**Problem.** [At full size](full-size-baseline.md), a zone's repair of 61,089 replicas and 10 GB took 15 s, against a limit of 0.9 s. Its cause was unknown.
The last receivers were machines with half of their CPU.

**Question for real machines.** One machine has neither the tunnelled links nor the uneven CPUs of that run. What does a copy wait for there, and what does the master
wait for? Forty two-core servers, three masters and eight generators answered both, in two shapes with a repair delay of 5 s. A median machine lost 7 to 21% of its CPU time to its host,
and the worst over 60%, in a pattern that changed from run to run.

| Shape | Servers | The lost zone | Load |
|---|---|---|---|
| *Slice* | 40, each with the replicas, bytes and rows/s of a full-size one | 8,300 replicas, 1.1 GB | 133,000 rows/s |
| *Packed* | 240, six on each machine | 47,000 empty replicas | 2,500 rows/s and the probes |

## The cause is the master

Before the changes, *slice* took 3.4 and 5.7 s, although each server had the work of a full-size one. *Packed* took 13.1 and 11.5 s without any bytes, at a steady 4,000 to 4,500 repairs a second,
which is the rate of the full-size run.

- At most 1,024 commands could be waiting for their effect to show in the catalog. That took 250 ms: a commit of the tablet, a report, and a commit of the catalog.
- It took so long because the leader's loop was saturated by 6,000 small reports a second, of 100 us each, and wrote 1,024 configurations at a time.
- Repairs trickled out, so each had its own copy: 1.3 replicas for each, with a flush, a file and their syncs.
- Any one command that was not in the catalog after 1 s halved the window. With 300 starved processes on one machine, that left 1,000 repairs a second.

**Wrong guesses.** The bound of 10,000 repairs was already a window, which *packed* never filled. The master's failover costs little: killed 1 s into a *slice* repair, it had a successor
after 0.14 s, and the repair took 2.2 s.

## Changes

| Change | Reason |
|---|---|
| No bound on the commands that wait for the catalog | The window bounds them |
| The window starts at 64 for each server, and can reach 128 for each host | A repair takes about 0.5 s, so 4,096 allow 8,000 a second. Counting hosts keeps the bound that [3,000 servers on 15 machines](master-change-cost.md) need. |
| Two lost commands shrink it by one, and one whose effect is reported is not lost | One slow machine in 300 is no sign of overload |
| The repairs of several steps share a command, and a full window is refilled in batches | More tablets for each call, frame and copy |
| A server's reports are four round trips apart, up to 100 ms | They follow the master's load without a new message |
| The catalog takes 4,096 configurations at a time, in turns | The highest tablet IDs were starved |
| A refusal by a former leader is retried at once | It waited for the end of the queue |

Each gain by itself, in the simulator: `ZoneRepairTest` with 200 servers, 60,000 tablets, ten zones, round trips of 3 to 6 ms, and 80 us of the master for each socket call. Nothing else takes CPU time there.

| Variant | Repair, s | Calls to the leader master | Copies for 18,000 replicas |
|---|---|---|---|
| All changes | 0.35 | 1,032 | 2,115 |
| With the bound of 1,024 commands | 2.10 | 4,682 | 13,462 |
| With a command for each step | 0.45 | 978 | 5,145 |
| Without the pause between reports | 0.40 | 1,830 | 2,568 |
| With 1,024 configurations at a time | 0.30; with 60 servers 0.6 against 0.5 | 971 | 2,211 |
| With all four | 2.85 | 11,430 | 12,012 |

On the real machines, in the order of the runs within each cell:

| | Before | After |
|---|---|---|
| *Packed*: repair, s | 13.1; 11.5 | 4.0; 4.0; 4.5; 4.1, and 4.6 without the pause between reports |
| Its calls to the leader master, per second | 6,000 | 1,100 to 1,900 |
| Its slowest probe write in the repair, s | 0.8; 1.7 | 2.0; 0.87; 0.75; 0.93 |
| *Slice*: repair, s | 3.4; 5.7 | 3.8; 2.5; 2.2 |
| Its copies | 3,500; 5,700 | 1,900 to 2,400 |
| Its slowest probe write in the repair, s | 0.52; 0.52 | 1.10; 0.35; 0.42 |
| The same in the 6.5 s before the fault | 0.27; 0.45 | 1.93; 0.22; 0.68 |
| *Slice*: repair of one server, s | 1.8; 1.4 | 1.6; 1.3; 1.8 |

So no effect on the write outage shows above the machines' noise. In five of these runs, a few tablets waited for 20 s more, which the table leaves out: a move to a server of the zone had begun before its loss,
and a leader drops an unreachable learner only then. The default repair delay is longer than that. Requests were checked while they ran, and the rows of the last run were read back after a power loss.

## Faster targets take more

A repair goes to the target with the fewest queued copies, but all were assigned as early as the window allowed, and so evenly. Now a target may have as many as are still unassigned for each
target. That is factoring, from the scheduling of parallel loops: the first assignment is half of an even share, which a machine of half the speed finishes in time, and it needs no estimate of a rate.

| Option | Verdict |
|---|---|
| A fixed window for each target | Not built. It is either too small for the master's delay, or the whole share. |
| One bound for all targets | Not built. The backlog of a stalled target would keep the others idle. |
| A falling bound for each target | Chosen. In the model, eight targets of which one has half the speed need at most 38 ticks instead of 63, against a limit of 34. |

The floor is 16 MiB, in 16 to 128 copies, so the repair of one server among 300 is still assigned at once. There, only a degraded server gets fewer. A repair whose target is full is skipped, and the
next one tried. The learners of unavailable tablets do not count, since they may stay forever.

## Tried on the copies, and not kept

In *slice*, a copy took 41 ms to begin, 150 ms to fetch and 18 ms to finish, on average. The last ones were flows of 0.5 to 2 MB/s from or to a machine that had lost half of its CPU. Their round trips include
the waits for a core, which the [delay window](delay-window.md) takes for a queue. Three variants ran side by side, each on a third of the sources:

| Median and slowest tenth of the flows over 1 MB, MB/s | One server's repair | The zone's |
|---|---|---|
| Unchanged | 4.6; 2.7 | 6.6; 2.7 |
| A target delay of twice the round trips' jitter, up to 24 ms | 4.9; 2.6 | 6.9; 2.6 |
| A window of at least 256 KiB | 12.9; 4.0 | 8.6; 2.7 |

The jitter gains nothing. The minimum does, and on all servers it gave 1.1 and 2.6 s. But eight such flows would queue 32 ms on a link of 500 Mbit/s, and 1.6 s at 10 Mbit/s, which the window exists to prevent.
A fixed two workers for the copies halved their waits for a worker, but the zone took 4.7 s, with a probe write of 1.3 s.

## What stands in the way

[At full size](full-size-after-stall-fixes.md), the zone's repair now takes 7.7 s, with 98% of the replicas installed after 3 s.

- The leader master's loop is still saturated, now by 60 us of work for each replica, mostly cache misses: reports 26%, planning 21%, sockets 15%, the search for garbage 8%, leader counts 8%, the catalog 6%.
  Each replica passes through three configurations, which three replicas report. Two costs of that profile were removed afterwards, and not measured alone:
  each large report of new replicas caused a check of its server's whole inventory, and the planners visited a tablet both at its report and at the catalog's change.
- The delay window cannot tell a starved machine from a full link.
