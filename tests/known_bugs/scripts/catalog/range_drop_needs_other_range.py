"""The drop of a healthy range hangs, with its tablet sealed, while the table's older range is
unavailable.

Trigger: a table has two ranges with one replica each, on different servers. The older range's
server is down.
Expected, as in 0.3.0: the newer range is dropped, and can be added and written again.
Observed: the drop times out, and the table takes no further DDL until that server returns.
--control drops the older range while the newer one's server is down.
"""

import signal
import sys
import time

from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import SCHEMA, run_reproduction, stop_servers


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=4)
    ranges = [(0, 100), (100, 200)]
    table = cluster.initialize_cluster().create_table(
        "rows", SCHEMA, ["key"], range_columns=["key"], ranges=ranges, replication_factor=1
    )
    voters = [tablet["voters"] for tablet in table.list_tablets()]
    assert voters[0] != voters[1]
    dropped_index = 0 if "--control" in sys.argv else 1
    stop_servers(
        [server for server in cluster.tservers if server.address in voters[1 - dropped_index]],
        signal.SIGKILL,
    )
    time.sleep(5)
    dropped_range = ranges[dropped_index]
    results = [
        call_or_describe_error(call)
        for call in (
            lambda: table.alter(drop_ranges=[dropped_range], timeout=15),
            lambda: table.alter(add_ranges=[dropped_range], timeout=5),
            lambda: table.insert([{"key": dropped_range[0], "value": 0}], timeout=5),
        )
    ]
    print(*results, sep="\n")
    return any(isinstance(result, str) for result in results)


run_reproduction(detect_violation)
