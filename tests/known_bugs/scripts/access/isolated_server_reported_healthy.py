"""A tablet server that is cut off from the other tablet servers is reported as healthy.

Trigger: in a cluster of 3 masters and 5 tablet servers, a firewall drops all packets between one
tablet server and the four others for 75 s. It still reaches the masters. A client writes meanwhile.
Expected: the leader master's page and metrics give the verdict of `nyala cluster check`, within 7
s, so that an alert can fire; or the cut-off replicas are replaced on the spare servers.
Observed: `cluster check` says "degraded" and names under-replicated tablets for the whole time. The
page says "healthy", nyala_cluster_health_state is 0, there is no finding, and no replica is
replaced.
With --control, no link is cut.
"""

import json
import time

import access_cluster
from access_cluster import IS_CONTROL, assign_group_ids, cut_links
from local_cluster import create_table, insert_rows, run_reproduction

FAULT_SECONDS = 75


def detect_violation(directory):
    cluster = access_cluster.Cluster(directory, tserver_count=5, repair_delay="3s")
    assign_group_ids(cluster)
    table = create_table(cluster.initialize_cluster(), bucket_count=20)
    insert_rows(table, 0, 1000)
    assert cluster.wait_until_healthy(30)
    isolated_server, *other_servers = cluster.tservers
    if not IS_CONTROL:
        cut_links([(isolated_server, other) for other in other_servers])
    start_time = time.monotonic()
    disagreements = []
    while (elapsed_seconds := time.monotonic() - start_time) < FAULT_SECONDS:
        insert_rows(table, 1000 * (len(disagreements) + 1), 1000)
        time.sleep(5)
        health = cluster.check_cluster()
        leader = cluster.find_leader_master()
        page_state = json.loads(cluster.fetch_page(leader, "/?format=json")[1])["health"]["state"]
        metric_state = cluster.fetch_metrics(leader)["nyala_cluster_health_state"]
        replica_counts = {each["address"]: each["replica_count"] for each in health["tservers"]}
        print(
            f"{elapsed_seconds + 5:3.0f} s: cluster check: {health['state']}, "
            f"{health['under_replicated_count']} "
            f"under-replicated; page: {page_state}; nyala_cluster_health_state: "
            f"{metric_state:.0f}; "
            f"replicas on {isolated_server.address}: {replica_counts[isolated_server.address]}"
        )
        disagreements.append(
            health["under_replicated_count"] > 0 and (page_state == "healthy" or metric_state == 0)
        )
    return all(disagreements[-4:])


run_reproduction(detect_violation)
