"""Once a cluster has had 10,000 DDL calls, every rename makes a table's history unreadable.

Trigger: 10,000 DDL calls of any outcome, here calls of create_table that raise AlreadyExists. A
table is then written, and renamed to a name that no table has ever had.
Expected: a scan at the write's timestamp includes the write.
Observed: "the name ... has passed to another table ...; give the table an unused name", under every
name.
--control makes 9,000 calls.
"""

import contextlib
import sys

from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import SCHEMA, insert_rows, run_reproduction

import nyala


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=3)
    client = cluster.initialize_cluster()
    table = client.create_table("rows", SCHEMA, ["key"])
    for _ in range(9_000 if "--control" in sys.argv else 10_000):
        with contextlib.suppress(nyala.AlreadyExists):
            client.create_table("rows", SCHEMA, ["key"])
    timestamp = insert_rows(table, 0, 100).timestamp
    results = []
    for name in ("first_unused_name", "second_unused_name", "rows"):
        table.alter(new_name=name)
        results.append(call_or_describe_error(lambda: table.scan(timestamp=timestamp).count_rows()))
        print(f"As {name!r}: {results[-1]}")
    return results != [100] * 3


run_reproduction(detect_violation)
