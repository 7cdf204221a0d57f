# A server aborted when a worker thread could not start

**Found by.** An independent model review, with `thread_limit_aborts_server`.

**Symptom.** Under `RLIMIT_NPROC`, a server passed its start, and ended with SIGABRT at its first scans.

**Cause.** `WorkerPool::Submit` did not catch the exception of `std::thread`. Neither did `StartupSignalWatcher`.

**Fix.** The job stays queued for the pool's running threads. A pool without a thread retries every 2 ms. That alone would starve it for as long as
another pool has work for all of its threads, which for the log's pool is an outage. So the other pools then end their idle threads, and keep one each for 5 s.
A warning names the limits, once a minute. The signal watcher is left out, and a signal then takes effect after the start.

**Test.** `WorkerPoolTest`, in which an impossible stack size makes each start fail.
