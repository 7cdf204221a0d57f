"""A server that cannot keep up as a follower of one table stalls the writes of every other table
that it leads.

Trigger: one of three tablet servers has a lower --memory-limit (96 MiB against 1 GiB), so it
flushes and compacts more. It only follows the tablet of table `hot`, which receives 500,000 rows/s.
It leads a third of table `other`, which receives 20 batches of 500 rows and 20 single rows per
second. There is no fault.
Expected: the slow follower delays only itself, or it gives up its leaderships.
Observed: `hot` runs at full speed without it, while the writes of `other` wait for 2 to 6 s, again
and again.
With --control, `hot` receives 50,000 rows/s, which that server sustains.
"""

import os
import sys
import time

import local_cluster
from load_cluster import SCHEMA, Cluster, Load, log_message, select_cpus, wait_until

MAX_STALL_SECONDS = 1.5
RUN_SECONDS = 39


def detect_violation(directory):
    cluster = Cluster(directory, 3, ["--threads=2", "--memory-limit=1GiB"], ["--threads=2"])
    cpus = select_cpus(5)
    for server, cpu in zip(cluster.tservers, cpus, strict=False):
        server.set_cpus([cpu])
    os.sched_setaffinity(0, cpus[3:])
    client = cluster.initialize_cluster()

    def count_leaderships(server):
        return next(
            entry["leader_count"]
            for entry in client.get_cluster_status()["tservers"]
            if entry["address"] == server.address
        )

    client.create_table("hot", SCHEMA, ["key"])
    time.sleep(1)
    follower = min(cluster.tservers, key=count_leaderships)
    follower.kill_process()
    follower.flags[-1] = "--memory-limit=96MiB"
    follower.start_process()
    time.sleep(4)
    client.create_table("other", SCHEMA, ["key"], hash_buckets=6)
    assert wait_until(lambda: count_leaderships(follower) > 0, 30), (
        "the follower leads no tablet of `other`"
    )

    hot_load = Load(
        cluster,
        "hot",
        50_000 if "--control" in sys.argv else 500_000,
        process_count=1,
        thread_count=8,
        batch_row_count=2000,
        payload_size=40,
        key_count=100_000_000,
    )
    batch_load = Load(
        cluster, "other", 10_000, process_count=1, thread_count=1, batch_row_count=500
    )
    row_load = Load(cluster, "other", 20, process_count=1, thread_count=1, batch_row_count=1)
    max_hot_seconds, max_other_seconds = 0, 0
    for _ in range(RUN_SECONDS // 3):
        time.sleep(3)
        hot_sample, batch_sample, row_sample = (
            hot_load.take_sample(),
            batch_load.take_sample(),
            row_load.take_sample(),
        )
        max_hot_seconds = max(max_hot_seconds, hot_sample[1])
        max_other_seconds = max(max_other_seconds, batch_sample[1], row_sample[1])
        metrics = follower.get_metrics()
        log_message(
            "(rows/s, longest write) of hot:",
            hot_sample,
            "of other:",
            batch_sample,
            "of single rows:",
            row_sample,
            "follower's leaderships:",
            count_leaderships(follower),
            "demotions:",
            int(metrics.get("server_degradations_total", 0)),
        )
    log_message(cluster.run_command("cluster", "check").stdout.strip().splitlines()[-1])
    return max_other_seconds > max(MAX_STALL_SECONDS, 2 * max_hot_seconds)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
