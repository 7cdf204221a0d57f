"""A tablet whose replicas are all corrupt is "unavailable" for `cluster check`, but only lagging
for the alerts.

Trigger: 64 bytes of each extent file are overwritten, on all three servers of a tablet, while they
are stopped.
Expected: one verdict. `cluster check` reports unavailable_tablets, so the page and the metrics do
too, and the critical alert fires after 30 s.
Observed: scans fail for good, and `cluster check` says "unavailable". The page and the metrics say
"degraded" with lagging_replicas ("They are restored from other replicas"), which alerts as a
warning after 15 minutes. nyala_table_unavailable_tablets is 0.
With --control, no file is changed.
"""

import json
import os
import time

import access_cluster
import pyarrow as pa
from access_cluster import IS_CONTROL
from local_cluster import run_reproduction, stop_servers

import nyala


def detect_violation(directory):
    cluster = access_cluster.Cluster(directory, tserver_count=3, repair_delay="30s")
    table = cluster.initialize_cluster().create_table(
        "rows", pa.schema([("key", pa.int64()), ("value", pa.binary())]), ["key"], hash_buckets=1
    )
    for first_key in range(0, 48_000, 4000):
        table.insert(
            [{"key": key, "value": os.urandom(1000)} for key in range(first_key, first_key + 4000)]
        )
    time.sleep(3)
    stop_servers(cluster.tservers)
    paths = [
        path for server in cluster.tservers for path in server.data_directory.rglob("*.extents")
    ]
    assert paths, "no memtable was flushed"
    for path in [] if IS_CONTROL else paths:
        with open(path, "r+b") as file:
            file.seek(path.stat().st_size // 3)
            file.write(b"\xff" * 64)
    for server in cluster.tservers:
        cluster.start_server(server)
    assert cluster.wait_until_ready(cluster.tservers)

    for _ in range(4):
        try:
            print(
                "scan:", sum(batch.num_rows for batch in table.scan(timeout=4).to_batches()), "rows"
            )
        except nyala.Error as error:
            print(f"scan: {type(error).__name__}: {error}"[:150])
        time.sleep(6)
        check_state = cluster.check_cluster()["state"]
        leader = cluster.find_leader_master()
        page_state = json.loads(cluster.fetch_page(leader, "/?format=json")[1])["health"]["state"]
        findings = cluster.fetch_metric_findings(leader)
        print(
            f"cluster check: {check_state}; page: {page_state}; nyala_cluster_findings: {findings}"
        )
    return check_state != page_state or (check_state == "unavailable") != (
        "unavailable_tablets" in findings
    )


run_reproduction(detect_violation)
