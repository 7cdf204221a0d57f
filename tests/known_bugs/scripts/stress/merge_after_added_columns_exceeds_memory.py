"""The first merge after many columns were added exceeds --memory-limit on every replica.

Trigger: one alteration adds 997 columns to a narrow table, and drops one, which makes a merge due.
Expected: the resident memory stays within the limit.
Observed: all servers exceed it, without any request.
With --control, 5 columns are added.
"""

import time

import local_cluster
import numpy as np
import pyarrow as pa
from local_cluster import IS_CONTROL

SCHEMA = pa.schema([("key", pa.int64()), ("value", pa.int64()), ("obsolete", pa.int64())])
BATCH_ROW_COUNT = 20_000


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, repair_delay="30s")
    table = cluster.initialize_cluster().create_table("readings", SCHEMA, ["key"])
    generator = np.random.default_rng(1)
    values = np.arange(BATCH_ROW_COUNT)
    deadline = time.monotonic() + 55
    while cluster.tservers[0].get_metric("tablet_segments") < 12 and time.monotonic() < deadline:
        keys = generator.integers(0, 1 << 60, BATCH_ROW_COUNT)
        table.upsert(pa.table({"key": keys, "value": values, "obsolete": values}))
        time.sleep(0.03)
    time.sleep(3)

    def get_peak_mib():
        return max(server.get_memory_mib() for server in cluster.tservers)

    max_peak_mib = max(cluster.memory_limit_mib, get_peak_mib())
    names = [f"sensor_{index}" for index in range(5 if IS_CONTROL else 997)]
    table.alter(
        add_columns=[pa.field(name, pa.float64()) for name in names], drop_columns=["obsolete"]
    )
    return local_cluster.wait_until(lambda: get_peak_mib() > max_peak_mib, 30)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
