"""Gets fail although their tablet has a majority, once too few witnesses answer.

Trigger: with three tservers, all masters are killed, and then the tserver that leads the tablet.
Expected: "While too few of a server's witnesses answer ... a get needs only a majority"; only
writes and scans wait.
Observed: the tablet elects no leader, and every get times out.
--control kills a follower instead.
"""

import sys
import time

import local_cluster
from machine_cluster import Cluster

import nyala


def detect_violation(directory):
    cluster = Cluster(directory, tserver_flags=["--memory-limit=96MiB"])
    client = cluster.initialize_cluster()
    table = client.create_table(
        "rows", local_cluster.SCHEMA, ["key"], range_columns=["key"], range_splits=[]
    )
    table.insert([{"key": 1, "value": 1}])
    time.sleep(3)
    leader_address = table.list_tablets()[0]["leader"]
    for master in cluster.masters:
        master.stop_process()
    time.sleep(5)
    kills_leader = "--control" not in sys.argv
    next(
        server for server in cluster.tservers if (server.address == leader_address) == kills_leader
    ).stop_process()
    time.sleep(2)
    try:
        print(table.get({"key": 1}, timeout=20))
    except nyala.Unavailable as error:
        print("Unavailable:", error)
        return True
    return False


local_cluster.run_reproduction(detect_violation)
