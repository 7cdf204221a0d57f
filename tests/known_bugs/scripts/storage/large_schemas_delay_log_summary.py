"""Large schemas postpone the log summary, so old log damage quarantines the whole server.

Trigger: a server has 40 tables of 1,000 columns, and records older than a minute are damaged.
Expected: only the replicas of those records are affected.
Observed: no summary has followed them, so the server quarantines all replicas.
With --control, those tables have two columns.
"""

import os
import time

import local_cluster
import pyarrow as pa
from local_cluster import IS_CONTROL

COLUMN_COUNT = 2 if IS_CONTROL else 1000
DAMAGE_AGE_SECONDS = 63


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, repair_delay="30s", memory_limit_mib=256)
    client = cluster.initialize_cluster()
    server = cluster.tservers[0]
    schema = pa.schema([("key", pa.int64()), ("value", pa.binary())])
    table = client.create_table("events", schema, ["key"], hash_buckets=300)
    wide_schema = pa.schema(
        [(f"sensor_reading_{index:04}", pa.int64()) for index in range(COLUMN_COUNT)]
    )
    for index in range(40):
        client.create_table(f"sensors_{index}", wide_schema, wide_schema.names[:1])
    server.stop_process()  # A start logs a summary, which then has all schemas.
    server.start_process()
    assert cluster.wait_until_healthy(30)
    time.sleep(3)

    values = [os.urandom(64) for _ in range(60_000)]
    for first_key in range(0, len(values), 2000):
        keys = range(first_key, first_key + 2000)
        table.upsert(pa.table({"key": keys, "value": values[keys.start : keys.stop]}))
    time.sleep(DAMAGE_AGE_SECONDS)
    server.stop_process()
    marker = values[10_000][8:40]
    (path,) = (
        each for each in server.data_directory.glob("current/log/*") if marker in each.read_bytes()
    )
    with path.open("r+b") as file:
        file.seek(file.read().find(marker))
        file.write(bytes(16 << 10))
    server.start_process()
    assert local_cluster.wait_until(server.is_ready, 30)
    return server.has_discarded_data()


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
