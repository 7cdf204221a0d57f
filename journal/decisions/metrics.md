# The metrics library

The metrics had no histograms, and a counter appeared only with its first event, so that `rate()` missed that event.

| Option | Verdict |
|---|---|
| prometheus-cpp from Debian 12 | Debian ships only shared objects (1.0.1). `nyalad` would then need them and `libstdc++.so` on every machine, and it now needs only the C library. |
| prometheus-cpp built from source | The build would need the network, or a copy in this repository. |
| Another C or C++ client | A search of Debian 12's packages found none. |
| Boost.Histogram, and a small text writer (chosen) | Header-only, and Boost is already needed. The tests pass every server's output to `promtool check metrics`. |

Only `src/daemon/prometheus_text.cc` would change if a static prometheus-cpp became available.

Counters are named by strings where they count. A typed registry would have touched about 150 call sites. One table
of descriptions instead supplies both the help texts and the zeros, and a test fails if the source names a counter
that a new server does not export.

Tablet servers know tables only by ID. Names in tablet metadata would make a rename an operation on every tablet, and
a join in each query is easy to get wrong. So a scrape asks a master for the names. Rows are counted in a field of the
tablet and summed on demand, which keeps a hash lookup per log entry off the write path.

## Costs

With `perf` on one of six servers with 2,000 replicas each, the new functions had about 0.5% of the samples for
scattered batches of 4,000 rows, and 0.7% for single rows. Throughput was not compared.

The surprise was idle memory: two thirds of it are pages of the executable, which had grown by 2.6 MB since 0.2.0.

| Link | Resident MiB of those servers when idle, after a scrape |
|---|---|
| mold, as before | 15.8 to 16.1 |
| mold with `--gc-sections` | 15.3 to 15.6 |
| The default linker, also with `-z pack-relative-relocs` | 14.1 to 14.5 |

Debian's mold accepts the last option, but its output does not load, so the build tests it by running a program.
