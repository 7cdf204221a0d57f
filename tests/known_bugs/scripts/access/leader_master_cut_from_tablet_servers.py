"""A leader master that is cut off from the tablet servers keeps leading, and DDL and repair stop.

Trigger: with default settings, 3 masters and 4 tablet servers, a firewall drops the packets between
the leader master and the tablet servers for 90 s. The other two masters reach everything, and so
does the client. After 10 s, one tablet server is killed.
Expected: the links are relayed through the other masters, or another master takes over. So DDL
continues, the lost replicas are replaced, and `cluster check` and the metrics give one verdict.
Observed: the same master leads throughout. CREATE TABLE is refused ("only 0 live tablet servers"),
nothing is repaired, and the metrics report unavailable tablets, although every write succeeds.
With --control, only the link to one tablet server is cut.
"""

import signal
import time

import access_cluster
from access_cluster import IS_CONTROL, assign_group_ids, cut_links
from local_cluster import SCHEMA, create_table, insert_rows, run_reproduction, stop_servers

import nyala

FAULT_SECONDS = 90
KILL_SECONDS = 10


def detect_violation(directory):
    cluster = access_cluster.Cluster(directory, tserver_count=4, repair_delay="30s")
    assign_group_ids(cluster)
    client = cluster.initialize_cluster()
    table = create_table(client)
    assert cluster.wait_until_healthy(30)
    old_leader = cluster.find_leader_master()
    cut_links([(old_leader, each) for each in cluster.tservers[: 1 if IS_CONTROL else None]])
    start_time = time.monotonic()
    refusals = []
    while (elapsed_seconds := time.monotonic() - start_time + 5) < FAULT_SECONDS:
        time.sleep(5)
        if elapsed_seconds > KILL_SECONDS and cluster.tservers[-1].process.poll() is None:
            stop_servers(cluster.tservers[-1:], signal.SIGKILL)
            time.sleep(3)
        insert_rows(table, 100 * len(refusals), 100)
        try:
            client.create_table(
                f"table_{len(refusals)}", SCHEMA, ["key"], hash_buckets=2, timeout=10
            )
            refusals.append(None)
        except nyala.Error as error:
            refusals.append(str(error)[:110])
        health = cluster.check_cluster()
        leader = cluster.find_leader_master()
        print(
            f"{elapsed_seconds:3.0f} s: same leader: {leader is old_leader}; check: "
            f"{health['state']}, "
            f"{health['under_replicated_count']} under-replicated; metrics: "
            f"{leader and sorted(cluster.fetch_metric_findings(leader))}; CREATE TABLE: "
            f"{refusals[-1] or 'succeeded'}"
        )
    return all(refusals[1:4]) or refusals[-1] is not None or health["under_replicated_count"] > 0


run_reproduction(detect_violation)
