"""Processes fail under load. No write fails, and every acknowledged row is read back once."""

import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import nyala
from nyala.table import SCHEMA_REFRESH_TIMEOUT
from support.load import TIMEOUT, Load, wait_until, wait_until_healthy
from support.pages import wait_for_witnesses
from support.tables import SIMPLE_SCHEMA


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(tserver_count=4, repair_delay="2s")


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_lost_tserver_is_replaced(cluster, client, fault):
    with Load(client) as load:
        getattr(cluster, fault)("tserver-0")
        load.wait_for_rounds()
        health = wait_until_healthy(client)
        assert sum(each["replica_count"] for each in health["tservers"] if each["live"]) == 3 * 48
        cluster.resume("tserver-0") if fault == "pause" else cluster.restart("tserver-0")
        load.wait_for_rounds()
    wait_until_healthy(client)
    load.check_rows(client)


@pytest.mark.parametrize("name", ["tserver-0", "master-0"])
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_server_returns_with_another_disk(cluster, client, tmp_path, name, disk):
    data_directory = cluster.find_process(name).data_directory
    with Load(client) as load:
        cluster.kill(name)
        shutil.copytree(data_directory, tmp_path / "old")
        cluster.restart(name)
        wait_until_healthy(client)
        client.create_table("later", SIMPLE_SCHEMA, ["id"])
        load.wait_for_rounds()
        cluster.kill(name)
        shutil.rmtree(data_directory)
        if disk == "old":
            (tmp_path / "old").rename(data_directory)
        cluster.restart(name)
        load.wait_for_rounds()
        wait_until_healthy(client)
    assert client.list_tables() == ["later", "load"]
    load.check_rows(client)


def test_leader_master_dies_before_a_repair(cluster, client):
    with Load(client) as load:
        leader_address = client.get_cluster_status()["leader_master"]
        cluster.kill("tserver-0")
        cluster.kill(leader_address)
        client.create_table("later", SIMPLE_SCHEMA, ["id"]).insert([{"id": 1}])
        load.wait_for_rounds()
        cluster.restart(leader_address)
        wait_until_healthy(client)
    load.check_rows(client)


def test_reads_and_writes_continue_without_masters(cluster, client):
    with Load(client) as load:
        for process in cluster.list_processes("master"):
            cluster.kill(process.name)
        load.wait_for_rounds()
        cluster.kill("tserver-1")
        load.wait_for_rounds()
        with pytest.raises(nyala.Unavailable):
            client.list_tables(timeout=0.5)
        cluster.start()
    load.check_rows(client)


def test_all_processes_are_killed_and_restarted(cluster, client):
    with Load(client) as load:
        snapshot = load.table.scan(ordered=True)
        expected = snapshot.to_arrow()
        for _ in range(2):
            for process in cluster.list_processes():
                process.send_signal(signal.SIGKILL)
            cluster.stop()
            cluster.start()
            load.wait_for_rounds()
    wait_until_healthy(client)
    load.check_rows(cluster.connect())
    assert snapshot.to_arrow() == expected


def test_minority_refuses_and_retry_applies_once(start_cluster):
    cluster = start_cluster(tserver_count=3)
    table = cluster.connect().create_table("counter", SIMPLE_SCHEMA, ["id"])
    table.insert([{"id": 1, "count": 0}])
    leader_address = table.list_tablets()[0]["leader"]
    followers = [
        each for each in cluster.list_processes("tserver") if each.address != leader_address
    ]
    for follower in followers:
        cluster.pause(follower.name)
    with pytest.raises(nyala.OutcomeUnknown) as raised:
        table.increment([{"id": 1, "count": 1}], timeout=1)
    with pytest.raises(nyala.OutcomeUnknown) as raised_again:
        raised.value.retry(timeout=0.5)
    assert raised.value.can_retry and raised_again.value.can_retry
    with pytest.raises(nyala.Unavailable):
        table.get({"id": 1}, timeout=0.5)
    with pytest.raises(nyala.Unavailable):
        table.scan(timeout=0.5).to_arrow()
    for follower in followers:
        cluster.resume(follower.name)
    assert raised_again.value.retry() == raised.value.retry()
    assert table.get({"id": 1})["count"] == 1


def test_rolled_back_and_lagging_servers_wait_for_a_witness(start_cluster, tmp_path):
    """The two are a majority that lacks an acknowledged write, and every witness is down."""
    cluster = start_cluster(tserver_count=3)
    wait_for_witnesses(cluster)
    client = cluster.connect()
    table = client.create_table("counter", SIMPLE_SCHEMA, ["id"])
    table.insert([{"id": 1, "count": 1}])
    data_directory = cluster.find_process("tserver-1").data_directory
    cluster.kill("tserver-2")
    cluster.kill("tserver-1")
    shutil.copytree(data_directory, tmp_path / "copy")
    cluster.restart("tserver-1")
    table.update([{"id": 1, "count": 2}])
    witness_names = ["tserver-0", *(each.name for each in cluster.list_processes("master"))]
    for name in [*witness_names, "tserver-1"]:
        cluster.kill(name)
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "copy", data_directory)
    cluster.restart("tserver-1")
    cluster.restart("tserver-2")

    with pytest.raises(nyala.Unavailable):
        table.get({"id": 1}, timeout=3)
    for name in witness_names:
        cluster.restart(name)
    assert table.get({"id": 1})["count"] == 2
    wait_until(lambda: client.check_cluster(checksum=True)["healthy"])


def test_tablet_servers_witness_a_rolled_back_master(start_cluster, tmp_path):
    """It and a lagging master are a majority that lacks a table, and the third master is down."""
    cluster = start_cluster(tserver_count=3)
    wait_for_witnesses(cluster)
    client = cluster.connect()
    client.create_table("first", SIMPLE_SCHEMA, ["id"])
    data_directory = cluster.find_process("master-1").data_directory
    cluster.kill("master-2")
    cluster.kill("master-1")
    shutil.copytree(data_directory, tmp_path / "copy")
    cluster.restart("master-1")
    client.create_table("second", SIMPLE_SCHEMA, ["id"])
    cluster.kill("master-0")
    cluster.kill("master-1")
    shutil.rmtree(data_directory)
    shutil.copytree(tmp_path / "copy", data_directory)
    cluster.restart("master-1")
    cluster.restart("master-2")

    with pytest.raises(nyala.Unavailable):
        client.list_tables(timeout=3)
    cluster.restart("master-0")
    assert client.list_tables() == ["first", "second"]
    wait_until(lambda: client.check_cluster()["healthy"])


def test_stale_client_does_not_deny_a_new_column_without_masters(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3)
    table = cluster.connect().create_table("counter", SIMPLE_SCHEMA, ["id"])
    stale_table = cluster.connect().open_table("counter")
    table.alter(add_columns=[pa.field("note", pa.string())])
    cluster.kill("master-0")
    with pytest.raises(nyala.Unavailable, match="'note'"):
        stale_table.upsert([{"id": 1, "note": "a"}], timeout=0.5)
    with pytest.raises(nyala.Unavailable, match="'note'"):
        stale_table.scan(["note"], timeout=0.5)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(stale_table.upsert, [{"id": 1, "note": "a"}])
        time.sleep(SCHEMA_REFRESH_TIMEOUT + 0.5)  # Only the write's own timeout ends its wait.
        cluster.start()
        write.result()


def test_ctrl_c_interrupts_a_blocked_call(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=0)
    cluster.pause("master-0")
    script = """
import os, signal, sys, threading, nyala
threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT]).start()  # Needs the GIL.
signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    nyala.connect(sys.argv[1]).list_tables(timeout=3600)
except KeyboardInterrupt:
    print("interrupted")
"""
    command = [sys.executable, "-c", script, cluster.masters]
    assert subprocess.check_output(command, text=True, timeout=TIMEOUT) == "interrupted\n"


def test_table_of_ten_times_the_memory_limit(start_cluster):
    memory_limit_mib, cell_bytes, batch_row_count = 64, 1024, 1024
    batch_count = 10 * memory_limit_mib
    cluster = start_cluster(tserver_count=3, memory_limit=f"{memory_limit_mib}MiB")
    client = cluster.connect()
    schema = pa.schema([("id", pa.int64()), ("payload", pa.binary())])
    table = client.create_table("large", schema, ["id"], hash_buckets=12)

    def generate_payload(key):
        return random.Random(key).randbytes(cell_bytes)

    with table.writer() as writer:
        for batch_index in range(batch_count):
            keys = range(batch_index * batch_row_count, (batch_index + 1) * batch_row_count)
            writer.upsert([{"id": key, "payload": generate_payload(key)} for key in keys], TIMEOUT)
    for process in cluster.list_processes():
        cluster.kill(process.name)
    cluster.start()
    next_key = 0
    for batch in table.scan(ordered=True).to_batches():
        for row in batch.to_pylist():
            assert row == {"id": next_key, "payload": generate_payload(next_key)}
            next_key += 1
    assert next_key == batch_count * batch_row_count
    wait_until_healthy(client)
