"""Drain, maintenance mode and changes to the master group, on real processes."""

import threading
import time
from contextlib import contextmanager

import pyarrow as pa

SCHEMA = pa.schema([("id", pa.int64()), ("value", pa.int64())])


def create_table(client, name="events"):
    return client.create_table(
        name, SCHEMA, primary_key=["id"], hash_columns=["id"], hash_buckets=24
    )


@contextmanager
def write_continuously(table):
    """Inserts rows during the block, then checks that no insert failed and that each is stored."""
    stop_event = threading.Event()
    written_ids = []
    errors = []

    def insert_rows():
        try:
            while not stop_event.is_set():
                ids = range(len(written_ids), len(written_ids) + 50)
                table.insert([{"id": row_id, "value": row_id} for row_id in ids])
                written_ids.extend(ids)
        except Exception as error:
            errors.append(error)

    thread = threading.Thread(target=insert_rows)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
    assert not errors
    assert sorted(table.scan().to_arrow()["id"].to_pylist()) == written_ids


def get_tserver(client, address):
    return next(each for each in client.check_cluster()["tservers"] if each["address"] == address)


def test_drain_and_maintenance_under_load(start_cluster, run_nyala):
    cluster = start_cluster(tserver_count=4)
    first, second = (each.address for each in cluster.list_processes("tserver")[:2])
    with cluster.connect() as client, write_continuously(create_table(client)):
        run_nyala("cluster", "maintenance", "enter", first, masters=cluster.masters)
        assert get_tserver(client, first)["leader_count"] == 0
        assert get_tserver(client, first)["mode"] == "maintenance"
        cluster.restart(first)
        run_nyala("cluster", "maintenance", "exit", first, masters=cluster.masters)
        run_nyala("cluster", "check", "--wait", 60, masters=cluster.masters)

        run_nyala("cluster", "drain", second, "--wait", 60, masters=cluster.masters)
        refusal = run_nyala("cluster", "drain", first, masters=cluster.masters, exit_code=1)
        assert "start another tablet server" in refusal.stderr
        cluster.kill(second)
    run_nyala("cluster", "check", "--checksum", "--wait", 60, masters=cluster.masters)
    unknown = run_nyala("cluster", "drain", "127.0.0.1:1", masters=cluster.masters, exit_code=1)
    assert "no tablet server has the address" in unknown.stderr


def test_leader_master_is_removed_and_added_again_under_load(start_cluster, run_nyala):
    cluster = start_cluster(tserver_count=3)
    with cluster.connect() as client, write_continuously(create_table(client)):
        leader = client.get_cluster_status()["leader_master"]
        run_nyala("master", "remove", leader, masters=cluster.masters)
        assert len(client.get_cluster_status()["masters"]) == 2
        repeated = run_nyala("master", "remove", leader, masters=cluster.masters, exit_code=1)
        assert "is not one of the masters" in repeated.stderr
        create_table(client, "second")
        run_nyala("master", "add", leader, masters=cluster.masters)
        assert leader in client.get_cluster_status()["masters"]
    run_nyala("cluster", "check", "--wait", 60, masters=cluster.masters)


def test_tablets_without_a_majority_are_recovered_on_request(start_cluster, run_nyala):
    cluster = start_cluster(tserver_count=5)
    lost = [each.address for each in cluster.list_processes("tserver")[:2]]
    with cluster.connect() as client:
        table = create_table(client)
        table.insert([{"id": row_id, "value": row_id} for row_id in range(1000)])
        run_nyala("cluster", "check", "--checksum", "--wait", 60, masters=cluster.masters)
        refusal = run_nyala("cluster", "recover", *lost, masters=cluster.masters, exit_code=1)
        assert "is live" in refusal.stderr
        for address in lost:
            cluster.kill(address)
        while sum(each["live"] for each in client.get_cluster_status()["tservers"]) != 3:
            time.sleep(0.1)

        run_nyala("cluster", "recover", *lost, masters=cluster.masters, input="n", exit_code=1)
        assert client.check_cluster()["unavailable_count"] > 0
        result = run_nyala("cluster", "recover", *lost, "--yes", masters=cluster.masters)
        assert "may be lost" in result.stdout
        run_nyala("cluster", "check", "--checksum", "--wait", 60, masters=cluster.masters)
        assert table.scan().to_arrow().num_rows == 1000
