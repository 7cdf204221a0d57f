"""A client with a `Writer` hangs if the backlog of an outage is in flight when its writes time out.

Trigger: a Python `Writer` with the default window upserts 2,000 batches of 200 rows per second to
300 tablets, with a timeout of 15 s. Two of the three tablet servers are paused for 11 s, run for 2
s, and are paused for 10 s more. They share one CPU with two busy processes, so the backlog is still
in flight at the second pause.
Expected: every call of the client returns by its timeout, and writes resume when the servers do.
Observed: the client's event loop spins in the timeout handlers of the writes. A `get` with a
timeout of 1 s does not return for many seconds, while another client's does.
With --control, the writes have a timeout of 10 minutes.
"""

import contextlib
import os
import subprocess
import sys
import threading
import time

import local_cluster
import numpy as np
import pyarrow as pa
from load_cluster import SCHEMA, Cluster, log_message, select_cpus

import nyala

BATCH_ROW_COUNT = 200
BATCHES_PER_SECOND = 2000
WRITE_TIMEOUT_SECONDS = 600 if "--control" in sys.argv else 15
BUSY_PROCESS_COUNT = 2
GET_TIMEOUT_SECONDS = 1
MAX_GET_SECONDS = 4
OBSERVATION_SECONDS = 28


class GetProbe:
    """Calls `get` in a thread, and records the longest call, whatever its result."""

    def __init__(self, client):
        self.table, self.call_start_time, self.max_seconds = (
            client.open_table("small"),
            time.monotonic(),
            0,
        )
        threading.Thread(target=self.run_gets, daemon=True).start()

    def run_gets(self):
        while True:
            self.call_start_time = time.monotonic()
            with contextlib.suppress(nyala.Error):
                self.table.get({"key": 1}, timeout=GET_TIMEOUT_SECONDS)
            self.max_seconds = self.get_max_seconds()
            time.sleep(0.05)

    def get_max_seconds(self):
        return max(self.max_seconds, time.monotonic() - self.call_start_time)


def run_writer(table, batch_counter):
    writer, start_time = table.writer(), time.monotonic()
    while True:
        keys = np.arange(BATCH_ROW_COUNT) + batch_counter[0] * BATCH_ROW_COUNT
        writer.upsert(pa.table({"key": keys, "value": keys * 3}), timeout=WRITE_TIMEOUT_SECONDS)
        batch_counter[0] += 1
        time.sleep(max(0, start_time + batch_counter[0] / BATCHES_PER_SECOND - time.monotonic()))


def pause_servers(servers, seconds):
    for server in servers:
        server.pause_process()
    time.sleep(seconds)
    for server in servers:
        server.resume_process()


def detect_violation(directory):
    cluster = Cluster(directory, 3, ["--threads=2", "--memory-limit=128MiB"], ["--threads=2"])
    for server in cluster.tservers:
        server.set_cpus(select_cpus(1))
    os.sched_setaffinity(0, select_cpus(2, first_index=-2))
    client = cluster.initialize_cluster()
    client.create_table("small", SCHEMA, ["key"])
    table = client.create_table("rows", SCHEMA, ["key"], hash_buckets=300)
    own_probe, other_probe = GetProbe(client), GetProbe(nyala.connect(cluster.master_addresses))
    batch_counter = [0]
    threading.Thread(target=run_writer, args=(table, batch_counter), daemon=True).start()
    time.sleep(1)

    for _ in range(BUSY_PROCESS_COUNT):
        subprocess.Popen(
            [*cluster.tservers[0].command_prefix, "sh", "-c", "while :; do :; done"],
            start_new_session=True,
        )
    pause_servers(cluster.tservers[:2], 11)
    time.sleep(2)
    pause_servers(cluster.tservers[:2], 10)
    log_message("the servers have resumed")
    for _ in range(OBSERVATION_SECONDS // 4):
        time.sleep(4)
        log_message(
            f"batches started: {batch_counter[0]}, longest get of the writer's client: "
            f"{own_probe.get_max_seconds():.1f} s, of another client: "
            f"{other_probe.get_max_seconds():.1f} s"
        )
    return own_probe.get_max_seconds() > MAX_GET_SECONDS > other_probe.get_max_seconds()


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
