"""A server in maintenance mode is handed leaderships by a server that is drained or stopped.

Trigger: `nyala cluster maintenance enter` returns for one server. Another server is then drained.
Expected: until `exit`, the first server leads no tablet, since each tablet has a third voter in
normal service.
Observed: it leads several tablets for up to a second, until the leader balancer moves them again.
--control leaves out the drain.
"""

import sys
import time

from catalog_cluster import Cluster
from local_cluster import create_table, insert_rows, run_reproduction


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=6)
    client = cluster.initialize_cluster()
    insert_rows(create_table(client, bucket_count=240), 0, 1000)
    maintained_server, drained_server = cluster.tservers[:2]
    time.sleep(3)
    cluster.run_command(
        "cluster", "maintenance", "enter", maintained_server.address
    ).check_returncode()
    if "--control" not in sys.argv:
        client.set_server_mode(drained_server.address, "draining")
    max_leader_count = 0
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        for status in client.get_cluster_status()["tservers"]:
            if status["address"] == maintained_server.address:
                max_leader_count = max(max_leader_count, status["leader_count"])
        time.sleep(0.02)
    print(f"The server in maintenance mode led up to {max_leader_count} tablets")
    return max_leader_count != 0


run_reproduction(detect_violation)
