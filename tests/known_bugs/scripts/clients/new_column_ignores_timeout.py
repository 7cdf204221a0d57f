"""A write of dicts with a new column raises Unavailable after 2 s, whatever its timeout.

Trigger: another client has added a column. The masters are paused for 4 s. A client that opened the
table earlier upserts a dict with the new column, with timeout=60.
Expected: the call waits for a master and succeeds. Unavailable means that the timeout has passed.
Observed: Unavailable after 2 s.
With --control, the same row is written as a pyarrow table.
"""

import signal
import sys
import threading
import time

import pyarrow as pa
from local_cluster import Cluster, create_table, run_reproduction

import nyala


def send_signal(servers, signal_number):
    for server in servers:
        server.process.send_signal(signal_number)


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=5)
    table = create_table(cluster.initialize_cluster())
    stale_table = cluster.connect_client().open_table("rows")
    table.alter(add_columns=[pa.field("note", pa.string())])
    send_signal(cluster.masters, signal.SIGSTOP)
    threading.Timer(4, send_signal, [cluster.masters, signal.SIGCONT]).start()
    rows, start_time = [{"key": 1, "note": "fragile"}], time.monotonic()
    try:
        stale_table.upsert(
            pa.Table.from_pylist(rows) if "--control" in sys.argv else rows, timeout=60
        )
    except nyala.Unavailable as error:
        print(f"after {time.monotonic() - start_time:.1f} s: {error!r}")
        return True
    return False


run_reproduction(detect_violation)
