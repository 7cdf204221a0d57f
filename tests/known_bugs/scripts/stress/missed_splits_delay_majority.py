"""A server that has missed successive splits gives the children a majority only after a minute.

One of three servers is down while a table is split at 199 ascending keys. A second server fails,
and the first starts again. Two intact voters of every tablet then run.

Expected: a scan succeeds within 20 s.
Observed: the tablets become available one after another, about 0.4 s apart.
--control splits before the first server stops.
"""

import signal
import sys
import time

import local_cluster

ROW_COUNT = 800
TIMEOUT = 20


def split_table(table):
    for key in range(4, ROW_COUNT, 4):
        table.split_tablet({"key": key})


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory)
    table = cluster.initialize_cluster().create_table("rows", local_cluster.SCHEMA, ["key"])
    failing, _, lagging = cluster.tservers
    if "--control" in sys.argv:
        split_table(table)
    assert cluster.wait_until_healthy(60)
    local_cluster.stop_servers([lagging], signal.SIGKILL)
    split_table(table)  # Idempotent.
    local_cluster.insert_rows(table, 0, ROW_COUNT)
    time.sleep(3)

    local_cluster.stop_servers([failing], signal.SIGKILL)
    lagging.start_process()
    start_time = time.monotonic()
    row_count = cluster.count_rows(timeout=150)
    duration = time.monotonic() - start_time
    print(f"the scan gave {row_count} after {duration:.1f} s")
    return row_count != ROW_COUNT or duration > TIMEOUT


local_cluster.run_reproduction(detect_violation)
