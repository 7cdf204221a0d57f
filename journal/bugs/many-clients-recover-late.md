# Many clients kept seconds of writes queued, during an overload and after it

**Found by.** `bench/storage/overload.py --clients 32`, and `DefaultOptionsGoodputTest` with other seeds.

**Symptom.** Latency stayed above 1 s for 5 to 20 s after the load had fallen. If a server was lost at the start of an overload, seconds of writes were applied after their timeout.

**Cause and fix.** The window followed each client's peak throughput, and a slowly falling backlog passed for a closed loop.
[overload-latency.md](../decisions/overload-latency.md) has all seven causes, the options and their numbers.

**Test.** `CongestionWindowTest` and `OverloadDetectorTest`. The tests in `goodput_test.cc` are unchanged.

**Cost.** An overload can outlast its last rejection by a timeout, instead of 2 s. A large burst in that time is rejected after 0.4 s, although it might have succeeded.
