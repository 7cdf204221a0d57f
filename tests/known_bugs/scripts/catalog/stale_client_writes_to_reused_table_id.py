"""After a cold restore, a running client writes to another table that has reused its table's ID.

Expected: the write to the table that the restore has undone fails, and `other` is unchanged.
Observed: it is acknowledged, and overwrites a row of `other`.
--control restarts the servers with their current disks.
"""

import shutil
import sys

import local_cluster

import nyala
from nyala.local.cluster import LocalCluster, LocalClusterOptions


def detect_violation(directory):
    options = LocalClusterOptions(master_count=1, tserver_count=3, memory_limit="128MiB")
    cluster = LocalCluster(directory / "cluster").start(options)
    cluster.stop()
    for process in cluster.list_processes():
        shutil.copytree(process.data_directory, directory / "copy" / process.name)
    cluster.start()
    table = local_cluster.create_table(cluster.connect(), bucket_count=2)
    local_cluster.insert_rows(table, 0, 200)

    cluster.stop()
    if "--control" not in sys.argv:
        for process in cluster.list_processes():
            shutil.rmtree(process.data_directory)
            shutil.copytree(directory / "copy" / process.name, process.data_directory)
    cluster.start()
    other = local_cluster.create_table(cluster.connect(), "other", bucket_count=2)
    local_cluster.insert_rows(other, 0, 200)
    try:
        table.upsert([{"key": 150, "value": -1}], timeout=10)
    except nyala.Error as error:
        print(error)
    return other.get({"key": 150})["value"] != 150


local_cluster.run_reproduction(detect_violation)
