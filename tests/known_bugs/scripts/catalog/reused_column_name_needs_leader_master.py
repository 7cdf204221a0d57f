"""Without any master, an idle client cannot count or split a scan after a column was replaced.

Trigger: one alteration drops the column "value" and adds it again. It returns, and all masters are
killed. A client that was idle then reads a scan's tokens.
Expected: "Without a leader master, tokens and datasets work, and so does a client that was idle
during an alteration."
Observed: Unavailable, "the alteration that gives the name 'value' to another column has not
finished". The tablet servers' description is from before the alteration got its timestamp.
With --control, the added column has an unused name.
"""

import signal
import sys

import pyarrow as pa
from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import create_table, insert_rows, run_reproduction, stop_servers


def detect_violation(directory):
    cluster = Cluster(directory)
    table = create_table(cluster.initialize_cluster(), bucket_count=2)
    idle_client = cluster.connect_client()
    idle_table = idle_client.open_table("rows")
    insert_rows(idle_table, 0, 10)
    name = "other" if "--control" in sys.argv else "value"
    table.alter(drop_columns=["value"], add_columns=[pa.field(name, pa.int64())])
    stop_servers(cluster.masters, signal.SIGKILL)

    def count_rows():
        tokens = idle_table.scan(timeout=5).to_tokens()
        return sum(idle_client.open_scan_token(each, timeout=5).count_rows() for each in tokens)

    result = call_or_describe_error(count_rows)
    print(result)
    return result != 10


run_reproduction(detect_violation)
