"""Concurrent scans of a column that was added with a large default exceed --memory-limit.

Trigger: eight clients scan 2 million rows that lack a column with a default of 16 KiB.
Expected: the resident memory stays within the limit.
Observed: it exceeds the limit.
With --control, the default has 100 bytes.
"""

import threading
import time

import local_cluster
import numpy as np
import pyarrow as pa
from local_cluster import IS_CONTROL


def repeat_scans(table):
    while True:
        for _ in table.scan().to_batches():
            pass


def detect_violation(directory):
    cluster = local_cluster.Cluster(
        directory, repair_delay="30s", memory_limit_mib=256, thread_count=6
    )
    table = local_cluster.create_table(cluster.initialize_cluster(), bucket_count=6)
    for first_key in range(0, 2_000_000, 50_000):
        keys = np.arange(first_key, first_key + 50_000)
        table.upsert(pa.table({"key": keys, "value": keys}))
    default = "x" * (100 if IS_CONTROL else 16 << 10)
    table.alter(add_columns=[pa.field("terms", pa.string())], defaults={"terms": default})
    time.sleep(12)

    def exceeds_limit():
        return any(each.get_memory_mib() > cluster.memory_limit_mib for each in cluster.tservers)

    assert not exceeds_limit()
    for _ in range(8):
        table = cluster.connect_client().open_table("rows")
        threading.Thread(target=repeat_scans, args=[table], daemon=True).start()
    return local_cluster.wait_until(exceeds_limit, 15)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
