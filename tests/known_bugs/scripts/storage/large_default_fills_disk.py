"""A merge writes a column default of over 16 KiB once per row, and so fills the disks again and
again.

Trigger: a table of 1 million rows (under 10 MB) on 400 MiB disks gets a column with a default of
20,000 bytes, and loses another column, which starts a merge. Nothing else is written.
Expected: the table stays small, and the disks stay `normal`.
Observed: each merge needs 20 GB, fills the disk, fails, and is repeated. With --control, the
default has 1,000 bytes.
"""

import os
import sys
import time

import local_cluster
import pyarrow as pa
import storage_cluster

ROW_COUNT = 1_000_000
OBSERVATION_DURATION = 50


def detect_violation(directory):
    storage_cluster.set_memory_limit("512MiB")
    cluster = local_cluster.Cluster(directory, repair_delay="30s")
    for server in cluster.tservers:
        storage_cluster.mount_tmpfs(server, 400)
    client = cluster.initialize_cluster()
    keys = pa.array(range(ROW_COUNT), pa.int64())
    rows = pa.table({"key": keys, "value": keys})
    table = client.create_table("rows", rows.schema, ["key"])
    table.upsert(rows)
    default = os.urandom(1000 if "--control" in sys.argv else 20_000)
    table.alter(
        add_columns=[pa.field("added", pa.binary())],
        defaults={"added": default},
        drop_columns=["value"],
    )
    time.sleep(OBSERVATION_DURATION)
    assert table.get({"key": 1})["added"] == default
    full_period_counts = []
    for server in cluster.tservers:
        metrics = storage_cluster.get_metrics(server)
        names = (
            "disk_full_periods_total",
            "storage_compaction_failures_total",
            "storage_compaction_bytes_total",
            "storage_segment_bytes",
        )
        print(server.name, {name: int(metrics[name]) for name in names})
        full_period_counts.append(metrics["disk_full_periods_total"])
    return max(full_period_counts) > 1


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
