"""A restart of a whole cluster demotes healthy servers, and leaderships then move for
minutes.

Trigger: 100 tablet servers with 9,000 replicas each and no client are killed, and started again at
once.
Expected: each tablet elects one leader, no server is demoted, and the idle cluster is then quiet.
Observed: servers that still process the elections of the start are demoted for slow responses, and
hand over thousands of leaderships each. The master returns them at 1,000 a second for the whole
cluster.
With --control, nothing is restarted.
"""

import sys
import time

import local_cluster
from load_cluster import SCHEMA, Cluster, log_message, sum_metric, wait_until

TSERVER_COUNT = 100
TABLE_COUNT = 6
BUCKET_COUNT = 50_000
OBSERVATION_SECONDS = 20


def detect_violation(directory):
    cluster = Cluster(
        directory, TSERVER_COUNT, ["--threads=2", "--memory-limit=256MiB"], ["--threads=2"]
    )
    client = cluster.initialize_cluster()
    for index in range(TABLE_COUNT):
        client.create_table(
            f"table{index}", SCHEMA, ["key"], hash_buckets=BUCKET_COUNT, timeout=120
        )
    time.sleep(3)
    initial_demotion_count = sum_metric(
        cluster.collect_metrics(cluster.tservers), "server_degradations_total"
    )
    if "--control" not in sys.argv:
        for server in cluster.servers:
            server.process.kill()
        for server in cluster.servers:
            server.process.wait()
        for server in cluster.servers:
            server.start_process()
        initial_demotion_count = 0
        cluster.last_metrics.clear()
        log_message("restarted")

    def is_recovered():
        metrics = cluster.get_leader_master_metrics()
        return (
            metrics.get("master_live_tservers") == TSERVER_COUNT
            and metrics.get("master_unavailable_tablets") == 0
        )

    if not wait_until(is_recovered, 90):
        log_message("the cluster has not recovered after 90 s")
        return True
    log_message("all tablets are available")
    for _ in range(OBSERVATION_SECONDS // 4):
        time.sleep(4)
        metrics = cluster.collect_metrics(cluster.tservers)
        demotion_count = sum_metric(metrics, "server_degradations_total") - initial_demotion_count
        leader_counts = [entry["leader_count"] for entry in client.get_cluster_status()["tservers"]]
        log_message(
            f"demotions: {demotion_count}, elections: "
            f"{sum_metric(metrics, 'elections_started_total')}, "
            f"transfers by the master: "
            f"{cluster.get_leader_master_metrics().get('master_requested_transfers_total')}, "
            f"leaderships per server: {min(leader_counts)} to {max(leader_counts)}"
        )
    return demotion_count > 0


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
