"""While the source's masters are down, a standby gets none of the rows that the source accepts.

The table has no gaps between its ranges, so its change stream needs no master.

Expected: the running session keeps replicating, and a promotion has the rows of the outage.
Observed: no row arrives, not even for `--keep-later-changes`.
--control kills one master of three.
"""

import subprocess
import sys
import time

import local_cluster

from nyala.local.cluster import LocalCluster, LocalClusterOptions


def start_cluster(directory, **options):
    return LocalCluster(directory).start(LocalClusterOptions(memory_limit="128MiB", **options))


def run_command(cluster, *arguments):
    command = [sys.executable, "-m", "nyala", *arguments, "--masters", cluster.masters]
    subprocess.run(command, check=True)


def detect_violation(directory):
    source = start_cluster(directory / "source", master_count=3, tserver_count=5)
    standby = start_cluster(
        directory / "standby", master_count=1, tserver_count=3, replicator_count=1
    )
    table = local_cluster.create_table(source.connect(), bucket_count=2)
    local_cluster.insert_rows(table, 0, 100)
    run_command(
        standby, "replication", "create", "--all", "--source-masters", source.masters, "--wait"
    )
    for index in range(1 if "--control" in sys.argv else 2):
        source.kill(f"master-{index}")
    for second in range(1, 21):
        time.sleep(1)
        local_cluster.insert_rows(table, second * 100, 100)
    time.sleep(3)
    source.stop()
    options = ["--source-lost", "--keep-later-changes"]
    run_command(standby, "replication", "promote", "rows", *options)
    row_count = standby.connect().open_table("rows").scan().count_rows()
    print(f"The standby has {row_count} of 2100 acknowledged rows")
    return row_count != 2100


local_cluster.run_reproduction(detect_violation)
