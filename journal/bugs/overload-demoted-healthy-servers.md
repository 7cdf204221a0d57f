# An overload or a restart demoted healthy servers

Found by a model that tested the system under stress and wrote none of the code, with `overload_demotes_servers` and
`restart_demotes_servers`.

**Symptom.** Six servers on four processors demoted each other up to 4 times after one was lost, and a restart of 100
servers demoted 14 to 36. Each demotion moved all leaderships of a server, and so loaded the next one.

**Cause.** 100 ms of slow round trips demoted a server even if its own work, or a wait for a processor, caused them.
The only protection was a floor that follows the frame pacer, which is off for large frames and after a start. Clients
also keep a relay for seconds after a congestion, and a server ignored that only during it.

**Fix.** Each frame says whether its sender's loop is saturated: 60% busy, or 15 ms of waiting for a processor, within
the last second. While either end is, delays go to a second detector that needs 2 s of evidence, so that the other
servers have time to become slow too. Once half of the servers were saturated within 10 s, that also holds for silences,
and delays up to 150 ms are normal. Relayed clients count only 20 s after the last congestion or saturation.

**Failed attempts.** The busy percentage alone left 3 demotions after a restart: those loops were 2 to 50% busy, because
the wait for a processor after a wake-up counts as idle. The kernel's `schedstat` has that wait, and it excludes a
`SIGSTOP`. Excusing every saturated server would never demote one that stutters in a loaded cluster.

**Tests.** `OverloadTest`, and `SaturationTest` for the two measurements. On a machine with a load average of 60 to 100,
the scripts had no demotion.

**Cost.** Under saturation, a slow or cut-off server is demoted after 2 s instead of 0.1 s. Its followers still elect a
leader at the first suspicion. A busy loop reads one file 100 times per second. Frames have one more flag, which
0.3.0 ignores.

**Not changed.** The servers that start first win most elections, and the balancer moves 1,000 leaderships per second.
