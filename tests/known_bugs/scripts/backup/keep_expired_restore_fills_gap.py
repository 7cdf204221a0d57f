"""An old backup of a table with rolling ranges cannot be restored with its rows.

Trigger: a table has hourly ranges of 8 buckets and a retention of 2 hours. Its backup is 300 days
old (the first boot of the servers has a wall clock offset). `restore --keep-expired` is the
documented way to get the rows.
Expected: the table is restored.
Observed: the last step wants a range for every hour since the backup, 57,600 empty tablets, and is
refused.
With --control, the backup is one day old.
"""

import signal
import sys
import time
from datetime import UTC, datetime, timedelta

import pyarrow as pa
from fault_cluster import Cluster, start_servers, stop_servers
from local_cluster import run_reproduction

import nyala


def detect_violation(directory):
    age = timedelta(days=1 if "--control" in sys.argv else 300)
    cluster = Cluster(directory)
    for server in cluster.servers:
        server.set_fault("clock_offset_nanos", -age.total_seconds() * 1e9)
    client = cluster.initialize_cluster()
    schema = pa.schema([("key", pa.int64()), ("time", pa.timestamp("us", "UTC"))])
    table = client.create_table(
        "events",
        schema,
        ["key", "time"],
        hash_columns=["key"],
        hash_buckets=8,
        range_columns=["time"],
        rolling_ranges=nyala.RollingRanges(timedelta(hours=1), timedelta(hours=2)),
    )
    table.insert([{"key": key, "time": datetime.now(UTC) - age} for key in range(100)])
    uri = directory / "backups"
    cluster.run_command("backup", "create", uri).check_returncode()
    client.drop_table("events")
    stop_servers(cluster.servers, signal.SIGTERM)
    for server in cluster.servers:
        server.set_fault("clock_offset_nanos", 0)
    start_servers(cluster.servers)
    assert cluster.wait_until_healthy()
    time.sleep(2)

    if (
        cluster.run_command("backup", "restore", uri, "--keep-expired", is_printed=True).returncode
        != 0
    ):
        return True
    return len(cluster.read_rows("events")) != 100


run_reproduction(detect_violation)
