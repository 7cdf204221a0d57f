"""Without a majority of the masters, to_tokens(), to_dataset(), to_polars() and some scans fail.

Trigger: two of the three masters are killed. A client with a current cache reads a hash-partitioned
table, whose single range is unbounded, in each of those ways.
Expected: existing tablets keep serving reads; only DDL, repair and open_table stop.
Observed: each call raises Unavailable at its timeout, although a plain scan succeeds.
With --control, no master is killed.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow.compute as pc
from local_cluster import Cluster, create_table, insert_rows, run_reproduction, stop_servers

import nyala


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=5)
    table = create_table(cluster.initialize_cluster())
    insert_rows(table, 0, 100)
    time.sleep(3)
    if "--control" not in sys.argv:
        stop_servers(cluster.masters[:2], signal.SIGKILL)
    time.sleep(5)
    assert table.scan().to_arrow().num_rows == 100
    calls = {
        "to_tokens": lambda: table.scan(timeout=20).to_tokens(),
        "to_dataset": lambda: table.to_dataset().to_table(),
        "to_polars": lambda: table.to_polars().collect(),
        "isin([])": lambda: table.scan(filter=pc.field("key").isin([]), timeout=20).to_arrow(),
    }
    with ThreadPoolExecutor(len(calls)) as executor:
        futures = {name: executor.submit(call) for name, call in calls.items()}
    for name, future in futures.items():
        print(f"{name}: {future.exception()!r}"[:150])
    return any(isinstance(future.exception(), nyala.Unavailable) for future in futures.values())


run_reproduction(detect_violation)
