"""Renames of 2,100 columns expire a snapshot that is within the table's history_retention.

Expected: a scan of the key, which no alteration changes, gives the same rows.
Observed: SnapshotExpired.
--control renames 1,400 columns.
"""

import sys

import local_cluster
import pyarrow as pa

import nyala

COLUMN_COUNT = 700


def detect_violation(directory):
    client = local_cluster.Cluster(directory).initialize_cluster()
    columns = [(f"c0_{index}", pa.int8()) for index in range(COLUMN_COUNT)]
    table = client.create_table("wide", pa.schema([("key", pa.int64()), *columns]), ["key"])
    timestamp = table.insert([{"key": 1}]).timestamp
    for step in range(2 if "--control" in sys.argv else 3):
        names = {f"c{step}_{index}": f"c{step + 1}_{index}" for index in range(COLUMN_COUNT)}
        table.alter(rename_columns=names)
    try:
        assert table.scan(["key"], timestamp=timestamp).count_rows() == 1
    except nyala.SnapshotExpired as error:
        print(error)
        return True
    return False


local_cluster.run_reproduction(detect_violation)
