"""A data directory is replaced by a copy, which only witnesses can tell from the original."""

import re
import shutil
import signal
import subprocess
import urllib.error
import urllib.request

import pytest

import nyala
from nyala.executables import find_executable
from support.load import wait_until, wait_until_healthy
from support.pages import wait_for_witnesses
from support.tables import SIMPLE_SCHEMA


def replace_directory(copy_directory, data_directory):
    shutil.rmtree(data_directory)
    subprocess.check_call(["cp", "--archive", copy_directory, data_directory])


def overwrite_all_files(copy_directory, data_directory):
    """Keeps the inodes, and sets the current modification time."""
    subprocess.check_call(["cp", "--recursive", f"{copy_directory}/.", data_directory])


def overwrite_changed_files(copy_directory, data_directory):
    """Keeps the inodes, and restores the modification time, as `rsync --archive --inplace` does."""
    for source_path in copy_directory.rglob("*"):
        target_path = data_directory / source_path.relative_to(copy_directory)
        if source_path.is_file() and source_path.read_bytes() != target_path.read_bytes():
            shutil.copy2(source_path, target_path)


def kill_together(cluster, names):
    for process in [cluster.find_process(name) for name in names]:
        process.send_signal(signal.SIGKILL)
    for name in names:
        cluster.kill(name)


def get_readiness(process):
    try:
        return urllib.request.urlopen(f"http://{process.http_address}/readyz").read().decode()
    except urllib.error.HTTPError as error:
        return error.read().decode()


def create_counter(cluster):
    table = cluster.connect().create_table("counter", SIMPLE_SCHEMA, ["id"])
    table.insert([{"id": 1, "count": 1}])
    return table


@pytest.mark.parametrize(
    "restore_files", [replace_directory, overwrite_all_files, overwrite_changed_files]
)
def test_restored_server_waits_for_the_replica_with_the_write(
    start_cluster, tmp_path, restore_files
):
    cluster = start_cluster(tserver_count=3)
    table = create_counter(cluster)
    restored = cluster.find_process("tserver-1")
    master_names = [each.name for each in cluster.list_processes("master")]
    cluster.kill("tserver-2")
    table.update([{"id": 1, "count": 1}])
    cluster.pause(restored.name)
    subprocess.check_call(["cp", "--archive", restored.data_directory, tmp_path / "copy"])
    cluster.resume(restored.name)
    table.update([{"id": 1, "count": 2}])
    kill_together(cluster, [*master_names, "tserver-0", "tserver-1"])
    restore_files(tmp_path / "copy", restored.data_directory)
    for name in [*master_names, "tserver-2"]:
        cluster.restart(name)

    for _ in range(2):  # The detection survives a restart.
        cluster.restart("tserver-1")
        with pytest.raises(nyala.Unavailable):
            pytest.fail(f"read {table.get({'id': 1}, timeout=3)} from the restored server")
    cluster.restart("tserver-0")
    assert table.get({"id": 1})["count"] == 2
    wait_until_healthy(cluster.connect())


def test_moved_server_keeps_its_identity_and_later_restarts_without_a_peer(start_cluster, tmp_path):
    cluster = start_cluster(tserver_count=3)
    wait_for_witnesses(cluster)
    table = create_counter(cluster)
    moved = cluster.find_process("tserver-1")
    cluster.kill(moved.name)
    moved.data_directory.rename(tmp_path / "old")
    shutil.copytree(tmp_path / "old", moved.data_directory)
    cluster.restart(moved.name)
    wait_until_healthy(cluster.connect())
    assert not list(moved.data_directory.glob("discarded-*"))

    cluster.kill("tserver-0")
    table.update([{"id": 1, "count": 2}])
    cluster.kill(moved.name)
    cluster.restart(moved.name)
    assert table.get({"id": 1})["count"] == 2


def test_copied_directory_starts_while_a_peer_is_down(start_cluster, tmp_path):
    cluster = start_cluster(tserver_count=3)
    wait_for_witnesses(cluster)
    table = create_counter(cluster)
    moved = cluster.find_process("tserver-1")
    kill_together(cluster, ["tserver-0", moved.name])
    moved.data_directory.rename(tmp_path / "old")
    shutil.copytree(tmp_path / "old", moved.data_directory)
    cluster.restart(moved.name)
    assert table.get({"id": 1})["count"] == 1


def test_two_servers_alone_acknowledge_nothing(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3)
    table = create_counter(cluster)
    wait_for_witnesses(cluster)
    kill_together(cluster, ["master-0", "tserver-0"])
    with pytest.raises((nyala.Unavailable, nyala.OutcomeUnknown)):
        table.update([{"id": 1, "count": 2}], timeout=2)
    cluster.restart("master-0")
    table.update([{"id": 1, "count": 3}])


def test_operator_starts_a_server_whose_witnesses_are_lost(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3)
    create_counter(cluster)
    master = cluster.find_process("master-0")
    wait_for_witnesses(cluster)
    kill_together(cluster, ["tserver-0", "tserver-1", master.name])
    cluster.restart(master.name)
    wait_until(lambda: "--lost-witnesses" in master.log_path.read_text())
    witness_ids = re.findall(r"([0-9a-f]{16}) at ", get_readiness(master))
    assert len(witness_ids) == 2

    cluster.kill(master.name)
    master.arguments.append(f"--lost-witnesses={','.join(witness_ids)}")
    master.spawn(find_executable("nyalad"), cluster.masters)
    assert cluster.connect().list_tables() == ["counter"]


def test_servers_restart_after_most_of_their_witnesses_were_drained_and_stopped(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=9)
    client = cluster.connect()
    wait_for_witnesses(cluster)
    removed_names = [f"tserver-{index}" for index in range(3, 9)]
    for name in removed_names:
        client.set_server_mode(cluster.find_process(name).address, "draining")
    kill_together(cluster, removed_names)
    wait_for_witnesses(cluster)
    remaining_names = ["master-0", "tserver-0", "tserver-1", "tserver-2"]
    kill_together(cluster, remaining_names)
    for name in remaining_names:
        cluster.restart(name)
    assert create_counter(cluster).get({"id": 1})["count"] == 1
