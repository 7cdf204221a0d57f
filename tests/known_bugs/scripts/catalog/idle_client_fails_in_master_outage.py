"""After any change of a table's columns or history retention, an idle client cannot use it without
the masters.

Trigger: a client has opened a table and written to all of its tablets. Another client adds a
column. Later the masters lose their majority (one of three still runs), and the first client reads
and writes again, with the columns that it knows.
Expected: the calls succeed ("existing tablets keep serving reads and writes; only DDL, repair and
open_table stop").
Observed: every write, get and scan raises Unavailable until the masters return.
--control leaves out the alteration.
"""

import signal
import sys
import time

import pyarrow as pa
from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import create_table, insert_rows, run_reproduction, stop_servers


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=5)
    operator_table = create_table(cluster.initialize_cluster())
    table = cluster.connect_client().open_table("rows")
    insert_rows(table, 0, 500)
    if "--control" not in sys.argv:
        operator_table.alter(add_columns=[pa.field("comment", pa.string())])
    time.sleep(3)
    stop_servers(cluster.masters[:2], signal.SIGKILL)
    time.sleep(2)
    calls = {
        "upsert": lambda: table.upsert([{"key": 1, "value": 2}], timeout=20),
        "get": lambda: table.get({"key": 1}, timeout=20),
        "scan": lambda: table.scan(["key", "value"], timeout=20).to_arrow().num_rows,
    }
    results = {name: call_or_describe_error(call) for name, call in calls.items()}
    for name, result in results.items():
        print(f"{name}: {result}")
    return any(isinstance(result, str) for result in results.values())


run_reproduction(detect_violation)
