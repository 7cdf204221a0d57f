"""During and after the repair of a large tablet, its writes stop for seconds, and so do those
of other tables.

Trigger: one tablet receives upserts of random keys at full speed. After 15 s, a server with one of
its replicas is killed. Each tablet server has one CPU, which it shares with one busy process.
Another table receives 20 batches of 50 KB per second.
Expected: writes to the large tablet slow down evenly, and the other table's writes do not stall.
Observed: a flush waits for four times its size in compactions. The server's memtables fill, and the
writes of both tables stop until that flush is released.
With --control, the large tablet receives 50,000 rows/s, so that no flush is delayed. With
--no-fault, no server is killed.
"""

import os
import subprocess
import sys
import time

import local_cluster
from load_cluster import SCHEMA, Cluster, Load, log_message, select_cpus, sum_metric

MAX_STALL_SECONDS = 3
MAX_RUN_SECONDS = 75


def detect_violation(directory):
    cluster = Cluster(
        directory, 4, ["--threads=2", "--memory-limit=256MiB"], ["--threads=2", "--repair-delay=2s"]
    )
    server_cpus, client_cpus = select_cpus(4), select_cpus(1, first_index=4)
    for server, cpu in zip(cluster.tservers, server_cpus, strict=False):
        server.set_cpus([cpu])
    os.sched_setaffinity(0, client_cpus)
    client = cluster.initialize_cluster()
    client.create_table("large", SCHEMA, ["key"])
    victim = next(server for server in cluster.tservers if count_replicas(client, server) == 1)
    client.create_table("other", SCHEMA, ["key"], hash_buckets=8)
    large_load = Load(
        cluster,
        "large",
        50_000 if "--control" in sys.argv else -1,
        process_count=1,
        thread_count=8,
        batch_row_count=2000,
        payload_size=40,
        key_count=100_000_000,
    )
    other_load = Load(
        cluster, "other", 10_000, process_count=1, thread_count=1, batch_row_count=500
    )
    time.sleep(15)
    for server in cluster.tservers:
        subprocess.Popen([*server.command_prefix, "sh", "-c", "while :; do :; done"])
    if "--no-fault" not in sys.argv:
        victim.kill_process()
    other_load.take_sample()

    max_stall_seconds, deadline = 0, time.monotonic() + MAX_RUN_SECONDS
    while max_stall_seconds <= MAX_STALL_SECONDS and time.monotonic() < deadline:
        time.sleep(3)
        metrics, other_sample = cluster.collect_metrics(cluster.tservers), other_load.take_sample()
        max_stall_seconds = max(max_stall_seconds, other_sample[1])
        log_message(
            "(rows/s, longest write) of large:",
            large_load.take_sample(),
            "of other:",
            other_sample,
            "paced writes:",
            sum_metric(metrics, "writes_paced_total"),
            "replacements:",
            sum_metric(metrics, "replacements_finished_total"),
        )
    return max_stall_seconds > MAX_STALL_SECONDS


def count_replicas(client, server):
    return next(
        entry["replica_count"]
        for entry in client.get_cluster_status()["tservers"]
        if entry["address"] == server.address
    )


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
