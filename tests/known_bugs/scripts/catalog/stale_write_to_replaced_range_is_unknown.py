"""A write to a range that was replaced before the write began ends as permanently unknown.

Trigger: a client has a table cached. Another client drops a range and adds it again. One tablet
server then returns with an empty disk, and the cluster becomes healthy. The first client writes to
that range.
Expected: the rows are routed to the new range, and the write succeeds.
Observed: OutcomeUnknown with can_retry false ("it was dropped"), and some of the rows are missing.
No reply was lost: the new server has refused the request, which named its predecessor.
--control restarts that server with its disk.
"""

import shutil
import signal
import sys
import time

from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import SCHEMA, run_reproduction, stop_servers

ROWS = [{"key": key, "value": 1} for key in range(200)]


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=5)
    table = cluster.initialize_cluster().create_table(
        "rows", SCHEMA, ["key"], hash_buckets=10, range_columns=["key"], ranges=[(0, 1000)]
    )
    handle = cluster.connect_client().open_table("rows")
    handle.upsert(ROWS)
    table.alter(drop_ranges=[(0, 1000)], add_ranges=[(0, 1000)])
    time.sleep(2)
    server = cluster.tservers[0]
    stop_servers([server], signal.SIGKILL)
    if "--control" not in sys.argv:
        shutil.rmtree(server.data_directory)
    server.start_process()
    time.sleep(4)
    assert cluster.wait_until_healthy()

    result = call_or_describe_error(lambda: handle.upsert(ROWS, timeout=30))
    print(f"upsert: {result}\nThe table has {table.scan().count_rows()} of {len(ROWS)} rows")
    return isinstance(result, str)


run_reproduction(detect_violation)
