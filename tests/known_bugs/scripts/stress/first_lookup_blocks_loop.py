"""The first lookup after bulk upserts hashes every memtable row on the event loop.

Trigger: one get_many() follows 6 million upserts.
Expected: writes to another table are unaffected.
Observed: they stall for over 100 ms.
With --control, a lookup follows every batch, so the hash indexes stay current.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import local_cluster
import numpy as np
import pyarrow as pa
from local_cluster import IS_CONTROL

LOOKUP_KEYS = [{"key": key} for key in range(500)]


def measure_longest_write(table, operation):
    """Returns the seconds that the slowest write to `table` takes around `operation`."""
    durations = []
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: (time.sleep(0.5), operation(), time.sleep(1)))
        while not future.done():
            start_time = time.monotonic()
            table.upsert([{"key": key} for key in range(100)])
            durations.append(time.monotonic() - start_time)
    future.result()
    return max(durations)


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, memory_limit_mib=4096)
    table = local_cluster.create_table(cluster.initialize_cluster(), "bulk", bucket_count=48)
    other_table = local_cluster.create_table(cluster.connect_client(), "other")
    for first_key in range(0, 6_000_000, 100_000):
        keys = np.arange(first_key, first_key + 100_000)
        table.upsert(pa.table({"key": keys, "value": keys}))
        if IS_CONTROL:
            table.get_many(LOOKUP_KEYS)
    local_cluster.insert_rows(other_table, 0, 100)
    time.sleep(8)
    idle_seconds = measure_longest_write(other_table, lambda: None)
    lookup_seconds = measure_longest_write(other_table, lambda: table.get_many(LOOKUP_KEYS))
    print(
        f"the slowest write took {idle_seconds:.3f} s before, and {lookup_seconds:.3f} s during it"
    )
    return lookup_seconds > max(0.1, 3 * idle_seconds)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
