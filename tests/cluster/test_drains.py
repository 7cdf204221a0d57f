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


def count_replicas(client, address):
    servers = client.get_cluster_status()["tservers"]
    return next(each["replica_count"] for each in servers if each["address"] == address)


def test_drain_finishes_while_another_server_is_down_for_maintenance(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=4)
    client = cluster.connect()
    table = client.create_table("rows", SIMPLE_SCHEMA, ["id"], hash_buckets=8)
    table.insert([{"id": key} for key in range(1000)])
    drained, stopped = cluster.list_processes("tserver")[:2]
    client.set_server_mode(stopped.address, "maintenance")
    cluster.kill(stopped.name)
    cluster.add_tservers(1)
    wait_until(lambda: client.check_cluster()["under_replicated_count"] > 0)
    client.set_server_mode(drained.address, "draining")
    wait_until(lambda: count_replicas(client, drained.address) == 0)
    assert count_replicas(client, stopped.address) == 6
    assert table.scan().count_rows() == 1000


def test_drain_of_the_third_location_is_a_finding(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=6, location_count=3)
    client = cluster.connect()
    client.create_table("rows", SIMPLE_SCHEMA, ["id"], hash_buckets=4)
    servers = client.get_cluster_status()["tservers"]
    addresses = [each["address"] for each in servers if each["location"] == "location-2"]
    for index, mode, is_expected in [
        (0, "draining", False),
        (1, "draining", True),
        (0, "normal", False),
    ]:
        client.set_server_mode(addresses[index], mode)
        kinds = [each["kind"] for each in client.check_cluster()["findings"]]
        assert ("too_few_locations" in kinds) == is_expected
