# Concurrent CI

`.ci/run` took 42 minutes on 32 cores, because it ran eleven targets in sequence. The goal was 20 minutes with every check.

## Where the time goes

One concurrent run at 525632ab, with `JOB_COUNT=20`, beside other work that raised the load average to about 100. Elapsed times are
therefore too high. The run took 39 minutes, and passed.

| Target | CPU, s | Elapsed, s |
|---|---|---|
| `test-sanitized` | 11,830 | 1,474 |
| `lint` | 8,891 | 989 |
| `build-threads`, `test-threads` | 3,261 and 3,230 | 579 and 448 |
| `prepare`, which has the release build | 3,923 | 306 |
| `test-packaging` | 2,608 | 164 |
| `test-history` | 1,869 | 698 |
| `test-python` | 1,496 | 407 |
| `test-fuzz` | 1,286 | 302 |
| `test-cpp` | 927 | 357 |
| `test-java` | 562 | 420 |
| `test-minimum-versions` | 263 | 187 |
| `test-known-bugs` | 124 | 198 |

**A wrong guess:** a comment in the script gave 3 CPU hours, so concurrency alone seemed sufficient. The sum is 11 hours, which is
21 minutes on 32 cores that are never idle.

## Options

| Option | Result |
|---|---|
| Run the tests of real processes beside the compilers, which get a low priority | Chosen only for `test-java` and `test-history`. All passed in the first run, but `test-threads` failed in the next two: a benchmark's victim led no tablet, and a refused write ended as `OutcomeUnknown`, probably after a hedge. The targets that run `tests/cluster` therefore run alone. |
| Run everything at once | Not tried. The packaged demo offers a fixed load, and the scripts in `stress/` saturate the disk. |
| A precompiled header of the standard library, Abseil and Protobuf, with `-O1` | `tablet.cc` took 3.9 instead of 6.6 s, and `tablet_recovery.cc` 8.6 instead of 11.8 s. Not adopted yet: CMake reuses such a header only among targets with equal flags. |
| Clang with that header and `-O1` | 3.6 and 8.7 s, so no better than GCC |
| Unity builds | Not tried. Names in anonymous namespaces would have to be unique within each library. |

A second run, at 6a09fbc2 and beside little other work, took 24 minutes with those targets still concurrent. Running them alone
adds an estimated 7, so the goal is missed.
Further gains must come from less CPU time, first in the sanitized build and clang-tidy.
