# The Java client and its connectors

## Decisions

- **JNA over a C interface, not JNI.** JNI would be a second native layer, and would need a JDK in the C++
  build. Java's own foreign function API needs Java 22, and Debian 12 has 17. JNI was not built or timed.
- **Two write paths.** Arrow batches pass without a copy. Flink, Spark and YCSB produce rows, so those are
  packed into an array of tagged values, one native call per 2 MiB. Type conversion then stays in C++, and the
  Flink jar needs no Arrow.
- **One snapshot per Spark query.** The data source API builds each scan alone. A thread-local "current
  query" would let a plan that was only explained reuse an old timestamp, and the execution ID is unset for
  `explain` and `rdd`. An optimizer rule sees all scans of a plan, and can be registered at run time.
- **A client per writing task.** A failed task's writes would otherwise be retried beside its successor's.

Removing the flush at checkpoints, or that rule, fails one test each. The first Flink SQL sink upserted
retractions; the test of `HAVING` found it.

## Bulk rates

`compare_clients.py --java --rows 2000000 --columns 30`, at a load average of 50 on 32 cores: Java's speed as
a share of C++'s, by the medians of three alternating runs. Single runs vary twofold. A run on a quiet machine
gave nothing, because its timeout was too short.

| Insert | Upsert | Update | Increment | Delete | Scan | Ordered scan | Count (3 ms) | Row by row |
|---|---|---|---|---|---|---|---|---|
| 93% | 91% | 82% | 96% | 121% | 106% | 89% | 69% | 162% |

The last is pipelined, while C++ encodes one large batch before it sends any. Two earlier runs of a million rows
gave 76% for the ordered scan.

## YCSB

`ycsb.py --records 100000 --seconds 7` at 48153c5, on a quiet 32-core machine: operations per second of 32
threads, with the JVM's warm-up. In the third run, the machine's CPUs waited 227 s for their host.

| Workload | Nyala | Kudu 1.17.1 without fsync | With fsync |
|---|---|---|---|
| Load | 14,569; 16,644; 15,863 | 9,428; 9,201; 9,094 | 6,002 |
| A | 23,589; 27,624; 16,330 | 13,365; 12,831; 13,931 | 10,054 |
| B | 41,372; 47,986; 25,996 | 26,971; 24,646; 28,071 | 24,454 |
| C | 50,298; 56,065; 35,774 | 29,841; 27,829; 21,009 | 28,220 |
| D | 43,575; 47,979; 25,870 | 28,497; 25,071; 9,940 | 25,596 |
| E | 11,693; 12,167; 7,669 | 16,780; 15,827; 9,086 | 16,823 |
| F | 19,506; 20,924; 11,788 | 10,672; 10,255; 1,941 | 8,307 |

E first cost 5,600 us of server CPU per operation, against Kudu's 640, on a busy machine. An ordered scan merged
all tablets above its start key, and a page is at least a block of 1 MiB. Reading tablets that are in key order
on demand, and listing a block's keys before projecting its rows, together gave 780 us; they were not measured
apart. E still loses. Its scan first fixes a snapshot with every later tablet, while Kudu's has no snapshot and
no order.
