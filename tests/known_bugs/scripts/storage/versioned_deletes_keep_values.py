"""In a table with a version column, most tablets never reclaim the values of deleted rows.

Trigger: a table with a version column, 8 ranges and history_retention of 1 s gets 120 MB of rows.
All rows are deleted, and the deletes are flushed.
Expected: only the keys and versions remain, which take about 1 MB.
Observed: about three quarters of the data stays. With --control, the table has no version column.
"""

import os
import sys
import time
from datetime import timedelta

import local_cluster
import pyarrow as pa
import storage_cluster

ROW_COUNT = 120_000
TABLET_COUNT = 8
RECLAIM_TIMEOUT = 90


def detect_violation(directory):
    storage_cluster.set_memory_limit("256MiB")
    cluster = local_cluster.Cluster(directory)
    client = cluster.initialize_cluster()
    table = client.create_table(
        "rows",
        pa.schema([("key", pa.int64()), ("revision", pa.int64()), ("value", pa.binary())]),
        ["key"],
        range_columns=["key"],
        range_splits=[index * ROW_COUNT // TABLET_COUNT for index in range(1, TABLET_COUNT)],
        version_column=None if "--control" in sys.argv else "revision",
        history_retention=timedelta(seconds=1),
    )
    for remainder in range(60):
        table.upsert(
            [
                {"key": key, "revision": 1, "value": os.urandom(1000)}
                for key in range(remainder, ROW_COUNT, 60)
            ]
        )
    table.delete(pa.table({"key": pa.array(range(ROW_COUNT), pa.int64())}))
    # An alteration makes the next maintenance pass flush the memtables.
    table.alter(add_columns=[pa.field("added", pa.int64())])

    def list_metric(name):
        return [
            int(storage_cluster.get_metrics(server).get(name, -1)) for server in cluster.tservers
        ]

    time.sleep(11)
    assert local_cluster.wait_until(lambda: list_metric("storage_memtable_bytes") == [0, 0, 0], 25)
    is_reclaimed = local_cluster.wait_until(
        lambda: max(list_metric("storage_segment_bytes")) < 10e6, RECLAIM_TIMEOUT
    )
    assert table.scan().count_rows() == 0
    print("segment bytes of the empty table:", list_metric("storage_segment_bytes"))
    return not is_reclaimed


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
