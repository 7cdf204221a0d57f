"""Damage to the last second of two logs stops a tablet whose records are all intact.

Trigger: while the third replica is down, two servers are killed right after a write, and each log
loses a record of another table.
Expected: the intact table serves.
Observed: both servers quarantine everything.
--control damages only one of the two logs.
"""

import sys
import time

import local_cluster
import log_records
from fault_cluster import Cluster, start_servers, stop_servers


def detect_violation(directory):
    cluster = Cluster(directory, repair_delay="10m")
    client = cluster.initialize_cluster()
    table, other_table = (
        local_cluster.create_table(client, name, bucket_count=1) for name in ("rows", "other")
    )
    local_cluster.insert_rows(table, 0, 100)
    time.sleep(1)
    *damaged_servers, lagging_server = cluster.tservers
    stop_servers([lagging_server])
    time.sleep(2)
    markers = [0x1122334455667700 + index for index in range(2)]
    local_cluster.insert_rows(table, 100, 100)
    time.sleep(4)
    for key, value in enumerate([*markers, 0, 0]):
        other_table.insert([{"key": key, "value": value}])
    stop_servers(damaged_servers)
    for server, marker in list(zip(damaged_servers, markers, strict=False))[
        : 1 if "--control" in sys.argv else 2
    ]:
        records = [
            record
            for record in log_records.list_records(server)
            if marker.to_bytes(8, "little") in record.contents
        ]
        assert len(records) == 1
        log_records.destroy_records(records)
    start_servers(cluster.tservers)
    rows = cluster.read_rows(timeout=30)
    print(
        "quarantined:", [server.name for server in cluster.tservers if server.has_discarded_data()]
    )
    print(rows if isinstance(rows, str) else f"{len(rows)} of 200 rows")
    return isinstance(rows, str) or len(rows) != 200


local_cluster.run_reproduction(detect_violation)
