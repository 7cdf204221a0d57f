"""One expired tablet without a majority stops the rolling ranges, so the whole table rejects all
current rows.

Trigger: two of seven tablet servers are killed, and they hold a majority of one tablet of a range
that then expires.
Expected: the cluster keeps `ahead_count` future ranges on the five live servers, and current rows
are accepted.
With --control, the same servers are killed, but no range ever expires.
"""

import sys
import time
from datetime import UTC, datetime, timedelta

import fault_cluster
import local_cluster
import pyarrow as pa

import nyala

INTERVAL = timedelta(seconds=4)


def detect_violation(directory):
    cluster = fault_cluster.Cluster(directory, tserver_count=7, repair_delay="3s")
    client = cluster.initialize_cluster(settle_seconds=4)
    policy = nyala.RollingRanges(
        interval=INTERVAL,
        retention=None if "--control" in sys.argv else INTERVAL * 2,
        ahead_count=2,
    )
    table = client.create_table(
        "events",
        pa.schema([("time", pa.timestamp("us", "UTC")), ("value", pa.int64())]),
        ["time"],
        range_columns=["time"],
        rolling_ranges=policy,
    )
    tablet = table.list_tablets()[-3]  # That of the current range.
    killed_servers = [server for server in cluster.tservers if server.address in str(tablet)][:2]
    assert len(killed_servers) == 2, tablet
    fault_cluster.stop_servers(killed_servers)
    time.sleep(30)  # The ranges that were placed before the kill have passed.
    local_cluster.insert_rows(
        local_cluster.create_table(client), 0, 100
    )  # New tablets are possible.
    result = fault_cluster.call_or_describe_error(
        lambda: table.insert([{"time": datetime.now(UTC), "value": 1}], timeout=10)
    )
    print("insert of a current row:", result)
    print(
        *(
            line
            for line in cluster.run_command("cluster", "check").stdout.splitlines()
            if line.startswith("- ")
        ),
        sep="\n",
    )
    return isinstance(result, str)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
