"""DDL of other tables keeps the master from adding rolling ranges.

Trigger: 32 clients create and drop tables of their own.
Expected: a table with rolling ranges accepts rows of the present.
Observed: it gets no new range, and rejects them.
With --control, one client does so.
"""

import threading
import time
from datetime import UTC, datetime, timedelta

import local_cluster
import pyarrow as pa
from local_cluster import IS_CONTROL

import nyala

CLIENT_COUNT = 1 if IS_CONTROL else 32
INTERVAL_SECONDS = 5
SCHEMA = pa.schema([("time", pa.timestamp("us", "UTC")), ("value", pa.int64())])


def repeat_ddl(client, table_name):
    while True:
        client.create_table(table_name, SCHEMA, ["time"])
        client.drop_table(table_name)


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, repair_delay="30s", memory_limit_mib=256)
    policy = nyala.RollingRanges(interval=timedelta(seconds=INTERVAL_SECONDS))
    table = cluster.initialize_cluster().create_table(
        "events", SCHEMA, ["time"], range_columns=["time"], rolling_ranges=policy
    )
    for index in range(CLIENT_COUNT):
        arguments = (cluster.connect_client(), f"staging_{index}")
        threading.Thread(target=repeat_ddl, args=arguments, daemon=True).start()
    deadline = time.monotonic() + 10 * INTERVAL_SECONDS
    while time.monotonic() < deadline:
        try:
            table.upsert([{"time": datetime.now(UTC), "value": 1}])
        except nyala.RowErrors as error:
            print(error)
            return True
        time.sleep(0.2)
    return False


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
