"""`nyala local` with two copies of one cluster's directory, which have the same addresses."""

import shutil
from pathlib import Path

import pytest

import nyala
from nyala.local import LocalCluster


def test_start_is_refused_while_a_copy_runs(start_cluster, tmp_path):
    original = start_cluster(master_count=1, tserver_count=1)
    original.stop()
    shutil.copytree(original.directory, tmp_path / "copy")
    with LocalCluster(tmp_path / "copy").start():
        with pytest.raises(nyala.Error, match=f"listens on {original.masters}"):
            original.start()
        with pytest.raises(nyala.Error, match=f"listens on {original.masters}"):
            original.restart("master-0")
    original.start()
    assert all(process.pid for process in original.list_processes())


def test_copy_does_not_stop_the_servers_of_the_original(start_cluster, tmp_path):
    original = start_cluster(master_count=1, tserver_count=0)
    ignore_data = shutil.ignore_patterns("master-0")
    shutil.copytree(original.directory, tmp_path / "copy", ignore=ignore_data)
    LocalCluster(tmp_path / "copy").stop()
    assert original.find_process("master-0").pid is not None


def test_pid_file_has_the_format_of_the_previous_release(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=0)
    pid = cluster.find_process("master-0").pid
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    start_time = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
    assert (cluster.directory / "master-0.pid").read_text() == f"{pid} {boot_id} {start_time}"


def test_copy_finds_a_server_that_the_previous_release_started_in_it(start_cluster, tmp_path):
    original = start_cluster(master_count=1, tserver_count=0)
    ignore_data = shutil.ignore_patterns("master-0")
    shutil.copytree(original.directory, tmp_path / "copy", ignore=ignore_data)
    original.restart("master-0")
    # Release 0.3.0 replaces only the PID file.
    shutil.copy(original.directory / "master-0.pid", tmp_path / "copy")
    expected_pid = original.find_process("master-0").pid
    assert LocalCluster(tmp_path / "copy").find_process("master-0").pid == expected_pid
