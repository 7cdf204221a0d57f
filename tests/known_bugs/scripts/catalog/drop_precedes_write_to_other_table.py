"""A range's drop gets a lower timestamp than an earlier write to another table.

Trigger: the servers of that table are cut off from all others, and their clocks are 20 s fast.
Expected: a scan at the write's timestamp has the dropped range, or fails.
Observed: it silently lacks the range.
With --control, the clocks are right.
"""

import itertools
import time

import fault_cluster
import local_cluster
from local_cluster import IS_CONTROL


def detect_violation(directory):
    cluster = fault_cluster.Cluster(directory)
    client = cluster.initialize_cluster()
    schema = local_cluster.SCHEMA
    ranged_table = client.create_table(
        "ranged", schema, ["key"], range_columns=["key"], ranges=[(0, 10), (10, 20)]
    )
    local_cluster.insert_rows(ranged_table, 0, 20)
    main_servers = cluster.servers
    remote_servers = [cluster.add_tserver() for _ in range(3)]
    for server in remote_servers:
        server.set_fault("clock_offset_nanos", 0)
        server.start_process()
    assert local_cluster.wait_until(
        lambda: sum(each["live"] for each in client.get_cluster_status()["tservers"]) == 6, 30
    )
    other_table = local_cluster.create_table(client, "other", bucket_count=1)
    assert set(other_table.list_tablets()[0]["voters"]) == {each.address for each in remote_servers}
    local_cluster.insert_rows(other_table, 0, 1)
    assert cluster.wait_until_healthy()

    pairs = list(itertools.product(main_servers, remote_servers))
    fault_cluster.drop_packets(
        [(first.group_id, second) for first, second in pairs]
        + [(second.group_id, first) for first, second in pairs]
    )
    for server in remote_servers:
        server.set_fault("clock_offset_nanos", 0 if IS_CONTROL else 20e9)
    time.sleep(8)
    timestamp = local_cluster.insert_rows(other_table, 1, 1).timestamp
    cluster.connect_client().open_table("ranged").alter(drop_ranges=[(0, 10)])
    outcome = fault_cluster.call_or_describe_error(
        lambda: client.open_table("ranged").scan(timestamp=timestamp).count_rows()
    )
    print(f"a scan of 20 rows at the write's timestamp gives {outcome}")
    return isinstance(outcome, int) and outcome != 20


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
