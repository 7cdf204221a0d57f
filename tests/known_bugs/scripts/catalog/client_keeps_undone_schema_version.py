"""A restore of all disks undoes an added column, and the restored table is then altered.

A running client's first request times out on the healthy cluster, since it keeps its undone schema
version. Expected: it succeeds. --control does not alter the restored table.
"""

import shutil

import local_cluster
import pyarrow as pa

import nyala


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory)
    table = local_cluster.create_table(cluster.initialize_cluster())
    local_cluster.insert_rows(table, 0, 200)
    local_cluster.stop_servers(cluster.servers)
    for server in cluster.servers:
        shutil.copytree(server.data_directory, directory / "copy" / server.name)
    local_cluster.start_servers(cluster.servers)
    table.alter(add_columns=[pa.field("extra", pa.int64())])
    local_cluster.insert_rows(table, 200, 200)
    local_cluster.stop_servers(cluster.servers)
    for server in cluster.servers:
        shutil.rmtree(server.data_directory)
        shutil.copytree(directory / "copy" / server.name, server.data_directory)
    local_cluster.start_servers(cluster.servers)
    assert cluster.wait_until_healthy(40)
    print("a new client counts", cluster.count_rows())

    if not local_cluster.IS_CONTROL:
        cluster.connect_client().open_table("rows").alter(new_name="renamed")
    results = []
    for _ in range(2):
        try:
            results.append(table.upsert([{"key": 1, "value": 1}], timeout=15))
        except nyala.Error as error:
            results.append(error)
    print(*results, sep="\n")
    return isinstance(results[0], nyala.Error)


local_cluster.run_reproduction(detect_violation)
