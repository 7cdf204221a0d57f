"""A standby keeps rows that a restore of its source has undone, and reports no error.

The source is copied cold, takes writes for 10 s while its master is down, and is restored.
Expected: an error, or equal tables. --control starts the master with the others.
"""

import shutil
import subprocess
import sys
import time

import local_cluster

from nyala.local.cluster import LocalCluster, LocalClusterOptions


def start_cluster(directory, **options):
    return LocalCluster(directory).start(
        LocalClusterOptions(master_count=1, tserver_count=3, memory_limit="128MiB", **options)
    )


def run_command(cluster, *arguments, check=True):
    command = [sys.executable, "-m", "nyala", *arguments, "--masters", cluster.masters]
    return subprocess.run(command, check=check, stdout=subprocess.PIPE, text=True)


def detect_violation(directory):
    source = start_cluster(directory / "source")
    standby = start_cluster(directory / "standby", replicator_count=1)
    table = local_cluster.create_table(source.connect(), bucket_count=3)
    local_cluster.insert_rows(table, 0, 100)
    run_command(
        standby, "replication", "create", "--all", "--source-masters", source.masters, "--wait"
    )
    time.sleep(2)
    processes = source.list_processes()
    source.stop()
    for process in processes:
        shutil.copytree(process.data_directory, directory / "copy" / process.name)
    for process in source.list_processes(None if local_cluster.IS_CONTROL else "tserver"):
        source.spawn_process(process, source.masters)
    for first_key in range(100, 200, 10):
        local_cluster.insert_rows(table, first_key, 10)
        time.sleep(1)
    time.sleep(2)
    print(run_command(standby, "replication", "status", check=False).stdout)

    source.stop()
    for process in processes:
        shutil.rmtree(process.data_directory)
        shutil.copytree(directory / "copy" / process.name, process.data_directory)
    source.start()
    source_table = source.connect().open_table("rows")
    local_cluster.insert_rows(source_table, 1000, 1)
    time.sleep(15)
    print(run_command(standby, "replication", "status", check=False).stdout)
    result = run_command(standby, "replication", "promote", "rows", check=False)
    print(result.stdout)
    counts = [each.connect().open_table("rows").scan().count_rows() for each in (source, standby)]
    print("source and standby:", counts)
    return result.returncode == 0 and counts[0] != counts[1]


local_cluster.run_reproduction(detect_violation)
