"""Masters that have moved never find each other if the network fails during their first seconds.

Trigger: all servers are restarted, with the masters on three unused addresses and the new list as
--masters. For the first 8 s, connections to the new addresses are refused (a firewall or a route
that follows the start).
Expected: the masters elect a leader once the network works.
Observed: they keep dialing the old addresses, and never become ready.
--control applies the same fault without a change of the addresses.
"""

import sys
import time

from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import (
    create_table,
    insert_rows,
    run_program,
    run_reproduction,
    start_servers,
    stop_servers,
)


def detect_violation(directory):
    cluster = Cluster(directory)
    with cluster.initialize_cluster() as client:
        insert_rows(create_table(client), 0, 100)
    assert cluster.wait_until_healthy()
    stop_servers(cluster.servers)
    if "--control" not in sys.argv:
        for number, master in enumerate(cluster.masters):
            master.host = f"10.77.0.{11 + number}"
    run_program(
        "nft",
        "add table ip fault; add chain ip fault input { type filter hook input priority 0; }; "
        "add rule ip fault input tcp dport 7051 reject with tcp reset",
    )
    start_servers(cluster.servers)
    time.sleep(8)
    run_program("nft", "delete table ip fault")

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
