"""A range addition that begins just after a tablet server died blocks every later drop and
alteration of its table.

Trigger: one of three tablet servers is killed, and alter(add_ranges=) follows before the masters
have noticed.
Expected: the addition is refused or completes; drops need only a majority of each tablet.
With --control, the addition follows 10 s later, when the masters refuse it.
"""

import sys
import time

import fault_cluster
import local_cluster
from fault_cluster import call_or_describe_error


def detect_violation(directory):
    cluster = fault_cluster.Cluster(directory, repair_delay="3s")
    client = cluster.initialize_cluster()
    table = client.create_table(
        "rows",
        local_cluster.SCHEMA,
        ["key"],
        range_columns=["key"],
        range_bounds=(0, 20),
        range_splits=[10],
    )
    local_cluster.insert_rows(table, 0, 20)
    fault_cluster.stop_servers(cluster.tservers[:1])
    if "--control" in sys.argv:
        time.sleep(10)
    print(
        "add range:", call_or_describe_error(lambda: table.alter(add_ranges=[(20, 30)], timeout=15))
    )
    table.upsert([{"key": key, "value": 0} for key in range(20)])  # Every tablet has a majority.
    errors = [
        call_or_describe_error(lambda: table.alter(drop_ranges=[(0, 10)], timeout=10) and None),
        call_or_describe_error(lambda: client.drop_table("rows", timeout=15)),
    ]
    print("drop range:", errors[0], "\ndrop table:", errors[1])
    print(
        *(
            line
            for line in cluster.run_command("cluster", "check").stdout.splitlines()
            if line.startswith(("- ", "Error"))
        ),
        sep="\n",
    )
    return any(errors)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
