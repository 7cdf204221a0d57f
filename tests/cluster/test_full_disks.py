"""Servers on small file systems, which their own data or another program fills."""

import errno
import os
import subprocess
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from nyala.local import LocalCluster, LocalClusterOptions
from support.load import TIMEOUT, Load, wait_until, wait_until_healthy
from support.pages import read_metrics, wait_for_verdict
from support.tables import SIMPLE_SCHEMA

DISK_MIB = 80
MASTER_NAMES = [f"master-{index}" for index in range(3)]
TSERVER_NAMES = [f"tserver-{index}" for index in range(4)]
BLOB_SCHEMA = pa.schema([("id", pa.int64()), ("payload", pa.binary())])
BATCH_ROW_COUNT = 500


@pytest.fixture
def disks(tmp_path):
    """One tmpfs per server, by name. They are mounted in the namespace of a holder process."""
    names = MASTER_NAMES + TSERVER_NAMES
    script = f'for name; do mkdir "$name"; mount -t tmpfs -o size={DISK_MIB}m tmpfs "$name"; done'
    script += "; echo mounted; exec cat"
    command = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh", *names]
    with subprocess.Popen(
        command, cwd=tmp_path, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as holder:
        if not holder.stdout.readline():
            pytest.skip("the system refuses a mount namespace")
        yield {name: Path(f"/proc/{holder.pid}/cwd/{name}") for name in names}


@pytest.fixture
def cluster(tmp_path, disks):
    directory = tmp_path / "cluster"
    directory.mkdir()
    for name, disk in disks.items():
        (disk / "data").mkdir()
        (directory / name).symlink_to(disk / "data")
    options = LocalClusterOptions(tserver_count=len(TSERVER_NAMES), memory_limit="256MiB")
    with LocalCluster(directory).start(options) as cluster:
        yield cluster
        for process in cluster.list_processes():
            assert process.pid is not None, process.read_log_tail()


def fill_disk(disk):
    with open(disk / "foreign", "ab", buffering=0) as file, pytest.raises(OSError) as error:
        while True:
            file.write(bytes(1 << 20))
    assert error.value.errno == errno.ENOSPC


def wait_until_full(cluster, name):
    http_address = cluster.find_process(name).http_address
    wait_until(lambda: read_metrics(http_address)["disk_is_full"])


def make_blob_rows(first_key):
    keys = range(first_key, first_key + BATCH_ROW_COUNT)
    return [{"id": key, "payload": os.urandom(2000)} for key in keys]


def test_full_tserver_gives_its_replicas_away_and_fails_no_write(cluster, disks):
    client = cluster.connect()
    address = cluster.find_process("tserver-0").address

    def get_victim_status():
        servers = client.get_cluster_status()["tservers"]
        return next(server for server in servers if server["address"] == address)

    with Load(client) as load:
        status = get_victim_status()
        assert status["disk"] == "normal" and status["version"].count(".") == 2
        assert 0 < status["stored_bytes"] < status["free_bytes"] < DISK_MIB << 20
        fill_disk(disks["tserver-0"])
        wait_until(lambda: get_victim_status()["replica_count"] == 0)
        assert get_victim_status()["disk"] == "full"
        assert f"the disk of tablet server {address} is full" in client.check_cluster()["problems"]
        wait_for_verdict(cluster, "degraded", "disk_full")
        load.wait_for_rounds()
        (disks["tserver-0"] / "foreign").unlink()
        wait_until(lambda: get_victim_status()["replica_count"] > 0)
    wait_until_healthy(client)
    load.check_rows(client)


def test_full_cluster_refuses_writes_but_restarts_reads_drops_and_resumes(cluster):
    client = cluster.connect()
    split_key = 50 * BATCH_ROW_COUNT
    table = client.create_table(
        "blobs", BLOB_SCHEMA, ["id"], hash_buckets=8, range_columns=["id"], range_splits=[split_key]
    )
    row_count = 0
    with pytest.raises(nyala.Error, match=r"the disk of \S+ is full; free disk space"):
        while row_count < 10 * split_key:
            # This timeout exceeds that of the test, so the refusal must end the call.
            table.upsert(make_blob_rows(row_count), timeout=3600)
            row_count += BATCH_ROW_COUNT

    for name in TSERVER_NAMES:
        cluster.kill(name)
    cluster.start()
    is_acknowledged = pc.field("id") < row_count
    assert table.scan(filter=is_acknowledged, timeout=TIMEOUT).count_rows() == row_count

    table.alter(drop_ranges=[(None, split_key)], timeout=TIMEOUT)
    table.upsert(make_blob_rows(row_count), timeout=TIMEOUT)
    wait_until_healthy(client)
    keys = table.scan(["id"], ordered=True).to_arrow()["id"].to_pylist()
    assert keys == list(range(split_key, row_count + BATCH_ROW_COUNT))


def test_full_masters_refuse_new_tables_but_restart_and_drop(cluster, disks):
    client = cluster.connect()
    leader_name = cluster.find_process(client.get_cluster_status()["leader_master"]).name
    fill_disk(disks[leader_name])
    wait_until_full(cluster, leader_name)
    client.create_table("first", SIMPLE_SCHEMA, ["id"])

    for name in MASTER_NAMES:
        cluster.kill(name)
        fill_disk(disks[name])
    cluster.start()
    with pytest.raises(nyala.Error, match=r"masters cannot add tablets .* is full"):
        client.create_table("second", SIMPLE_SCHEMA, ["id"])
    cluster.connect().open_table("first").insert([{"id": 1}])
    client.drop_table("first")

    for name in MASTER_NAMES:
        (disks[name] / "foreign").unlink()
    wait_until_healthy(client)
    client.create_table("second", SIMPLE_SCHEMA, ["id"])
    assert client.list_tables() == ["second"]
