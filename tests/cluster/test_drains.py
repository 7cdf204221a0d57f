"""A drain outlasts a change of address, and maintenance mode."""

import dataclasses
from concurrent.futures import ThreadPoolExecutor

from nyala.executables import find_executable
from support.load import wait_until
from support.tables import SIMPLE_SCHEMA


def test_drain_follows_a_server_to_its_new_address(start_cluster, run_nyala):
    cluster = start_cluster(tserver_count=2)
    client = cluster.connect()
    client.create_table("rows", SIMPLE_SCHEMA, ["id"], hash_buckets=4, replication_factor=1)
    server = cluster.list_processes("tserver")[0]
    moved = dataclasses.replace(server, address=server.address.replace("127.0.0.1", "127.0.0.2"))

    def find_status(address):
        servers = client.get_cluster_status()["tservers"]
        return next((each for each in servers if each["address"] == address), None)

    # The only replicas cannot move while their server is down.
    assert find_status(server.address)["replica_count"] > 0
    cluster.kill(server.name)
    with ThreadPoolExecutor() as executor:
        arguments = ["cluster", "drain", server.address, "--wait", 120]
        drain = executor.submit(run_nyala, *arguments, masters=cluster.masters)
        wait_until(lambda: find_status(server.address)["mode"] == "draining")
        moved.spawn(find_executable("nyalad"), cluster.masters)
        assert f"{moved.address} is drained" in drain.result().stdout
    assert find_status(moved.address)["replica_count"] == 0


def test_drain_and_maintenance_do_not_end_each_other(start_cluster, run_nyala):
    cluster = start_cluster(tserver_count=1)
    client = cluster.connect()
    address = cluster.list_processes("tserver")[0].address
    for arguments, expected_mode in [
        (["drain"], "draining"),
        (["maintenance", "enter"], "draining"),
        (["maintenance", "exit"], "draining"),
        (["drain", "--cancel"], "normal"),
        (["maintenance", "enter"], "maintenance"),
        (["drain", "--cancel"], "maintenance"),
    ]:
        run_nyala("cluster", *arguments, address, masters=cluster.masters)
        assert client.get_cluster_status()["tservers"][0]["mode"] == expected_mode, arguments
