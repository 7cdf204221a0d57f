"""After half of all tablet servers that ever joined have been drained and stopped, no range
expires.

Trigger: the three tablet servers are replaced as the manual says: three new ones are started, and
each old one is drained with `nyala cluster drain` and stopped. Nothing fails.
Expected: a table with rolling ranges still drops each range `retention` after its upper bound.
Observed: no range is dropped any more, expired rows stay readable, the tablets accumulate, and
`nyala cluster check` says "Healthy".
--control leaves the processes of the drained servers running.
"""

import sys
import time
from datetime import UTC, datetime, timedelta

import pyarrow as pa
from catalog_cluster import Cluster
from local_cluster import run_reproduction, stop_servers

import nyala

INTERVAL = timedelta(seconds=2)
RETENTION = timedelta(seconds=4)
WAIT_SECONDS = 45


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=3)
    client = cluster.initialize_cluster()
    schema = pa.schema([("time", pa.timestamp("us", "UTC")), ("value", pa.int64())])
    table = client.create_table(
        "events",
        schema,
        ["time"],
        range_columns=["time"],
        rolling_ranges=nyala.RollingRanges(INTERVAL, RETENTION),
    )
    old_servers = cluster.tservers
    cluster.tservers = [cluster.create_server("tserver") for _ in old_servers]
    for server in cluster.tservers:
        server.start_process()
    assert cluster.wait_until_ready(cluster.tservers)
    time.sleep(2)
    for server in old_servers:
        cluster.run_command("cluster", "drain", server.address).check_returncode()
        if "--control" not in sys.argv:
            stop_servers([server])
    time.sleep(3)

    table.insert([{"time": datetime.now(UTC), "value": 1}])
    first_range_count = len(table.refresh().ranges)
    time.sleep(WAIT_SECONDS)
    cluster.run_command("cluster", "check", is_printed=True)
    ranges = table.refresh().ranges
    expired_count = sum(
        upper + RETENTION + timedelta(seconds=10) < datetime.now(UTC) for _, upper in ranges
    )
    print(
        f"{first_range_count} ranges became {len(ranges)}; {expired_count} expired more than "
        f"10 s ago"
    )
    return expired_count != 0


run_reproduction(detect_violation)
