"""Masters that return on each other's addresses never form a group again.

Trigger: all three masters are stopped and started with their own data directories on new addresses,
and all servers get the new list as --masters. The new addresses are a permutation of the old ones,
as when volumes are attached to other machines, or a pool assigns the addresses again.
Expected: the masters elect a leader (docs/operations.md: "The masters get new addresses, even all
at once").
Observed: each master keeps dialing its peers at their old addresses, and waits for its witnesses
forever. There is no DDL, repair or open_table.
--control gives the masters addresses that none of them had.
"""

import sys

from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import create_table, insert_rows, run_reproduction, start_servers, stop_servers


def detect_violation(directory):
    cluster = Cluster(directory)
    with cluster.initialize_cluster() as client:
        insert_rows(create_table(client), 0, 100)
    assert cluster.wait_until_healthy()

    hosts = [master.host for master in cluster.masters]
    new_hosts = hosts[1:] + hosts[:1]
    if "--control" in sys.argv:
        new_hosts = ["10.77.0.11", "10.77.0.12", "10.77.0.13"]
    stop_servers(cluster.servers)
    for master, host in zip(cluster.masters, new_hosts, strict=False):
        master.host = host
    start_servers(cluster.servers)

    is_ready = cluster.wait_until_ready(cluster.servers, 60)
    for master in cluster.masters:
        print(master.address, master.get_readiness())
    client = cluster.connect_client()
    result = call_or_describe_error(
        lambda: client.open_table("rows", timeout=10).scan(timeout=10).count_rows()
    )
    print("Row count:", result)
    return not is_ready or result != 100


run_reproduction(detect_violation)
