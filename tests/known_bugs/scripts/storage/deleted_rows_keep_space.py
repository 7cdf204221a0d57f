"""Deleted rows occupy the disk indefinitely, because their deletes are never flushed.

Trigger: write 300 MB to a table with history_retention of 1 s, delete all rows, and leave the table
idle.
Expected: the extent files shrink after the retention and a few maintenance intervals.
Observed: they keep their size. With --control, an alteration flushes the memtables, and the space
is freed.
"""

import os
import sys
import time
from datetime import timedelta

import local_cluster
import pyarrow as pa
import storage_cluster

ROW_COUNT = 30_000
VALUE_BYTES = 10_000
RECLAIM_TIMEOUT = float(os.environ.get("RECLAIM_TIMEOUT", 140))


def detect_violation(directory):
    storage_cluster.set_memory_limit(None)
    cluster = local_cluster.Cluster(directory)
    client = cluster.initialize_cluster()
    schema = pa.schema([("key", pa.int64()), ("value", pa.binary())])
    table = client.create_table("rows", schema, ["key"], history_retention=timedelta(seconds=1))
    for first_key in range(0, ROW_COUNT, 500):
        table.upsert(
            [
                {"key": key, "value": os.urandom(VALUE_BYTES)}
                for key in range(first_key, first_key + 500)
            ]
        )
    server = cluster.tservers[0]
    assert local_cluster.wait_until(lambda: storage_cluster.get_extent_bytes(server) > 200e6, 30)
    initial_bytes = storage_cluster.get_extent_bytes(server)
    table.delete([{"key": key} for key in range(ROW_COUNT)])
    assert table.scan().count_rows() == 0
    if "--control" in sys.argv:
        table.alter(add_columns=[pa.field("added", pa.int64())])

    def get_largest_extent_bytes():
        return max(storage_cluster.get_extent_bytes(each) for each in cluster.tservers)

    start_time = time.monotonic()
    is_reclaimed = local_cluster.wait_until(
        lambda: get_largest_extent_bytes() < initial_bytes / 10, RECLAIM_TIMEOUT
    )
    print(
        f"extent bytes before the delete: {initial_bytes}; "
        f"{time.monotonic() - start_time:.0f} s after it:",
        [storage_cluster.get_extent_bytes(each) for each in cluster.tservers],
    )
    return not is_reclaimed


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
