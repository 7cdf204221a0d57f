"""Concurrent bulk inserts of narrow rows block the leader's event loop, so it is deposed before
they commit, again and again.

Trigger: CLIENT_COUNT clients each insert 500,000 rows of (int64, float64) into a table with
BUCKET_COUNT tablets. All settings are the defaults, and no fault is injected.
Expected: the writes are slowed and succeed within the default timeout, and overload moves no
leadership.
With --control, the same rows are upserted, which needs no evaluation on the leader.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import fault_cluster
import local_cluster
import numpy as np
import pyarrow as pa

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 32))
BUCKET_COUNT = int(os.environ.get("BUCKET_COUNT", 1))
ROW_COUNT = 500_000


def detect_violation(directory):
    cluster = fault_cluster.Cluster(directory, memory_limit=None)
    client = cluster.initialize_cluster()
    client.create_table(
        "rows",
        pa.schema([("key", pa.int64()), ("value", pa.float64())]),
        ["key"],
        hash_buckets=BUCKET_COUNT,
    )
    other_table = local_cluster.create_table(client, "other", bucket_count=3)
    tables = [cluster.connect_client().open_table("rows") for _ in range(CLIENT_COUNT)]

    def write_rows(index):
        rows = pa.table(
            {"key": np.arange(ROW_COUNT) + index * ROW_COUNT, "value": np.zeros(ROW_COUNT)}
        )
        write = tables[index].upsert if "--control" in sys.argv else tables[index].insert
        return fault_cluster.call_or_describe_error(lambda: write(rows))

    start_time = time.monotonic()
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        futures = [pool.submit(write_rows, index) for index in range(CLIENT_COUNT)]
        max_latency = 0
        while wait(futures, timeout=0.2).not_done:
            write_start_time = time.monotonic()
            fault_cluster.call_or_describe_error(
                lambda: other_table.upsert([{"key": key} for key in range(30)], timeout=20)
            )
            max_latency = max(max_latency, time.monotonic() - write_start_time)
    errors = [future.result() for future in futures if isinstance(future.result(), str)]
    print(
        f"after {time.monotonic() - start_time:.0f} s, {len(errors)} of {CLIENT_COUNT} writes "
        f"have failed",
        errors[:1],
    )
    print(
        f"slowest write of 30 rows to another table: {max_latency:.1f} s; suspicions in the logs:",
        sum(server.log_path.read_text().count("is silent for") for server in cluster.tservers),
    )
    return bool(errors)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
