"""Without a majority of the masters, a client that was idle during an alteration cannot use the
table.

Trigger: a client has written to a table. Another client adds a column, and that call returns. Two
of the three masters are killed. The first client then writes, gets and scans only the former
columns.
Expected: existing tablets keep serving reads and writes; only DDL, repair and open_table stop.
Observed: every call raises Unavailable for as long as the outage lasts.
With --control, no column is added.
"""

import signal
import sys
import time

import pyarrow as pa
from local_cluster import Cluster, create_table, insert_rows, run_reproduction, stop_servers

import nyala


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=5)
    altering_table = create_table(cluster.initialize_cluster())
    table = cluster.connect_client().open_table("rows")
    insert_rows(table, 0, 100)
    if "--control" not in sys.argv:
        altering_table.alter(add_columns=[pa.field("note", pa.string())])
    time.sleep(3)
    stop_servers(cluster.masters[:2], signal.SIGKILL)
    time.sleep(5)
    calls = {
        "upsert": lambda: table.upsert([{"key": 1, "value": 2}], timeout=20),
        "get": lambda: table.get({"key": 1}, timeout=20),
        "scan": lambda: table.scan(["key"], timeout=20).to_arrow(),
    }
    has_violation = False
    for name, call in calls.items():
        try:
            call()
        except nyala.Unavailable as error:
            print(f"{name}: {error!r}")
            has_violation = True
    return has_violation


run_reproduction(detect_violation)
