"""After a cold restore, a running client uses another table's child tablet as its own root.

A range that was added after the copy had the tablet ID that a split of another table now gets. A
request to a root has no bounds_checksum, and a child does not refuse that.

Expected: the write to the undone range fails, and table `other` is unchanged.
Observed: it is acknowledged, and overwrites a row of `other`; a get returns the rows of `other`.
--add-range gives the ID to a new range of `other` instead.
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
    client = cluster.connect()
    table = client.create_table(
        "rows", local_cluster.SCHEMA, ["key"], range_columns=["key"], ranges=[(0, 100)]
    )
    other = client.create_table(
        "other", local_cluster.SCHEMA, ["key"], range_columns=["key"], ranges=[(0, 100)]
    )
    uses_split = "--add-range" not in sys.argv
    if uses_split:
        other.alter(drop_ranges=[(0, 100)], add_ranges=[(0, 200)])
    cluster.stop()
    for process in cluster.list_processes():
        shutil.copytree(process.data_directory, directory / "copy" / process.name)
    cluster.start()
    table.alter(add_ranges=[(100, 200)])
    local_cluster.insert_rows(table, 100, 1)

    cluster.stop()
    if "--control" not in sys.argv:
        for process in cluster.list_processes():
            shutil.rmtree(process.data_directory)
            shutil.copytree(directory / "copy" / process.name, process.data_directory)
    cluster.start()
    other = cluster.connect().open_table("other")
    if uses_split:
        other.split_tablet({"key": 190})
    else:
        other.alter(add_ranges=[(100, 200)])
    local_cluster.insert_rows(other, 0, 200)
    try:
        print("get of key 160, which `rows` never had:", table.get({"key": 160}, timeout=10))
        table.upsert([{"key": 150, "value": -1}], timeout=10)
        print("The write to `rows` is acknowledged")
    except nyala.Error as error:
        print(error)
    row = other.get({"key": 150})
    print("`other` has", row)
    return row["value"] != 150


local_cluster.run_reproduction(detect_violation)
