"""A restart after writes that stored no rows takes several times --memory-limit.

Trigger: old versions are replayed into a table with a version column, and a server restarts.
Expected: its resident memory stays within the limit.
Observed: the start holds every log entry, since no flush has released them.
With --control, the writes store their rows.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import local_cluster
import numpy as np
import pyarrow as pa
from local_cluster import IS_CONTROL

MEMORY_LIMIT_MIB = 256
ENTRY_COUNT = 2_000_000
KEYS = np.arange(1000)


def send_writes(cluster, stop_event):
    table = cluster.connect_client().open_table("statuses")
    while not stop_event.is_set():
        version = time.time_ns() if IS_CONTROL else 5
        table.upsert(pa.table({"id": KEYS, "version": np.full(len(KEYS), version)}))


def detect_violation(directory):
    cluster = local_cluster.Cluster(
        directory, repair_delay="30s", memory_limit_mib=MEMORY_LIMIT_MIB
    )
    schema = pa.schema([("id", pa.int64()), ("version", pa.int64())])
    table = cluster.initialize_cluster().create_table(
        "statuses", schema, ["id"], hash_buckets=len(KEYS), version_column="version"
    )
    table.upsert(pa.table({"id": KEYS, "version": np.full(len(KEYS), 1000)}))
    server = cluster.tservers[0]
    stop_event = threading.Event()
    with ThreadPoolExecutor(6) as executor:
        for _ in range(6):
            executor.submit(send_writes, cluster, stop_event)
        local_cluster.wait_until(
            lambda: server.get_metric("tablet_writes_applied_total") >= ENTRY_COUNT, 70
        )
        stop_event.set()
    entry_count = server.get_metric("tablet_writes_applied_total")
    server.stop_process(signal.SIGTERM)
    server.start_process()
    assert local_cluster.wait_until(server.is_ready, 60)
    print(f"the start after {entry_count} entries peaked at {server.get_memory_mib()} MiB")
    return server.get_memory_mib() > MEMORY_LIMIT_MIB


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
