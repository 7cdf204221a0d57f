"""After a restore of all disks has undone the drop of a range, a running client's scan lacks it.

Expected: 200 rows, or an error. --control drops no range.
"""

import shutil
import time

import local_cluster

import nyala


def count_rows(table):
    try:
        return table.scan(timeout=5).count_rows()
    except nyala.Error as error:
        return str(error)


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory)
    client = cluster.initialize_cluster()
    ranges = {"range_columns": ["key"], "range_splits": [100], "range_bounds": (0, 200)}
    table = client.create_table("rows", local_cluster.SCHEMA, ["key"], **ranges)
    local_cluster.insert_rows(table, 0, 200)
    local_cluster.stop_servers(cluster.servers)
    for server in cluster.servers:
        shutil.copytree(server.data_directory, directory / "copy" / server.name)
    local_cluster.start_servers(cluster.servers)
    if not local_cluster.IS_CONTROL:
        table.alter(drop_ranges=[(0, 100)])
    print("before the restore:", count_rows(table))
    local_cluster.stop_servers(cluster.servers)
    for server in cluster.servers:
        shutil.rmtree(server.data_directory)
        shutil.copytree(directory / "copy" / server.name, server.data_directory)
    local_cluster.start_servers(cluster.servers)
    assert cluster.wait_until_healthy(40)
    time.sleep(10)
    counts = [count_rows(table), count_rows(client.open_table("rows"))]
    print("new client:", cluster.count_rows(), "running client, and after open_table:", counts)
    return 100 in counts


local_cluster.run_reproduction(detect_violation)
