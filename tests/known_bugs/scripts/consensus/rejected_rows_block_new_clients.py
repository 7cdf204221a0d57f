"""One client's rejected rows stop the writes of every new client, to every table.

Trigger: a job upserts 300,000 new keys without a column that is not nullable, gets RowErrors, and
tries again every 10 s. The cluster is healthy and otherwise idle, with --memory-limit=256MiB.
Expected: a new client writes one row to another table.
Observed: its write fails at the default timeout of 60 s, with "the retry records of other writers
fill their memory budget".
--control includes the column, so the job's rows are accepted.
"""

import contextlib
import sys
import threading
import time

import local_cluster
import pyarrow as pa
from machine_cluster import Cluster

import nyala

ROW_COUNT = 300_000
SCHEMA = pa.schema(
    [("key", pa.int64()), pa.field("city", pa.string(), nullable=False), ("weight", pa.int32())]
)


def run_job(table, first_attempt_done):
    columns = {
        "key": pa.array(range(ROW_COUNT)),
        "weight": pa.repeat(pa.scalar(1, pa.int32()), ROW_COUNT),
    }
    if "--control" in sys.argv:
        columns["city"] = pa.repeat("Oslo", ROW_COUNT)
    while True:
        with contextlib.suppress(nyala.RowErrors):
            table.upsert(pa.table(columns))
        first_attempt_done.set()
        time.sleep(10)


def detect_violation(directory):
    cluster = Cluster(directory, tserver_flags=["--memory-limit=256MiB"])
    client = cluster.initialize_cluster()
    local_cluster.create_table(client, "other")
    table = client.create_table("shipments", SCHEMA, ["key"], hash_buckets=12)
    first_attempt_done = threading.Event()
    threading.Thread(target=run_job, args=(table, first_attempt_done), daemon=True).start()
    assert first_attempt_done.wait(90)
    start_time = time.monotonic()
    try:
        cluster.connect_client().open_table("other").upsert([{"key": 1, "value": 1}])
    except nyala.Error as error:
        print(f"after {time.monotonic() - start_time:.0f} s: {type(error).__name__}: {error}")
        print(cluster.run_command("cluster", "check").stdout.strip().splitlines()[-1])
        return True
    print(f"the write took {time.monotonic() - start_time:.1f} s")
    return False


local_cluster.run_reproduction(detect_violation)
