"""A write that follows a provisional range drop can never be scanned at its timestamp.

Trigger: a range is dropped and added again while another tablet of its table lacks a majority.
Expected: once that is back, a scan at the timestamp of a write to the new range has its row.
Observed: the scan is refused.
With --control, that tablet keeps its majority.
"""

import signal
import time

import local_cluster
import pyarrow.compute as pc
from local_cluster import IS_CONTROL

import nyala


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, tserver_count=6, repair_delay="60s")
    table = cluster.initialize_cluster().create_table(
        "rows",
        local_cluster.SCHEMA,
        ["key"],
        range_columns=["key"],
        range_bounds=(0, 60),
        range_splits=range(10, 60, 10),
    )
    assert cluster.wait_until_healthy(60)
    voters = [set(tablet["voters"]) for tablet in table.list_tablets()]
    addresses = sorted(voters[0])[: 1 if IS_CONTROL else 2]
    key = 10 * next(index for index, each in enumerate(voters) if len(each & set(addresses)) < 2)
    servers = [server for server in cluster.tservers if server.address in addresses]
    local_cluster.stop_servers(servers, signal.SIGKILL)
    time.sleep(4)
    table.alter(drop_ranges=[(key, key + 10)])
    table.alter(add_ranges=[(key, key + 10)])
    time.sleep(1)
    timestamp = local_cluster.insert_rows(table, key, 1).timestamp
    time.sleep(1)
    local_cluster.start_servers(servers)
    assert cluster.wait_until_healthy(60)
    time.sleep(12)

    table = cluster.connect_client().open_table("rows")
    try:
        return table.scan(filter=pc.field("key") == key, timestamp=timestamp).count_rows() != 1
    except nyala.Error as error:
        print(error)
        return True


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
