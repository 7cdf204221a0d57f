"""`nyala local` with two copies of one cluster's directory, which have the same addresses."""

import shutil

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
