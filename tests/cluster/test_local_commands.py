"""`nyala local` and `nyala cluster`."""

import json
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import nyala
from nyala.executables import find_executable
from nyala.local import LocalCluster
from nyala.local.ports import reserve_ports
from support.tables import SIMPLE_SCHEMA


@pytest.fixture
def directory(tmp_path):
    cluster = LocalCluster(tmp_path / "local cluster")
    yield cluster.directory
    if cluster.exists:
        cluster.stop()


def test_cluster_lifecycle(run_nyala, directory):
    def run_local(*arguments, **options):
        return run_nyala("local", *arguments, "--dir", directory, **options)

    def get_pids():
        processes = json.loads(run_local("status", "--json").stdout)["processes"]
        return {process["name"]: process["pid"] for process in processes}

    def check_cluster(*arguments, **options):
        result = run_nyala("cluster", "check", "--json", *arguments, masters=masters, **options)
        return json.loads(result.stdout)

    run_local("start", "--tservers", 3, "--locations", 3, "--memory-limit", "128MiB")
    masters = json.loads(run_local("status", "--json").stdout)["masters"]
    table = nyala.connect(masters).create_table("kept", SIMPLE_SCHEMA, ["id"], hash_buckets=6)
    table.insert([{"id": 1}])
    run_nyala("cluster", "init", masters=masters)
    assert check_cluster("--checksum", "--wait", 60)["tablet_count"] == 6

    run_local("kill", "tserver-1")
    assert get_pids()["tserver-1"] is None
    assert "not running" in run_local("pause", "tserver-1", exit_code=1).stderr
    health = check_cluster(exit_code=1)
    assert health["under_replicated_count"] + health["unavailable_count"] == 6
    run_local("restart", "tserver-1")
    run_local("pause", "tserver-2")
    check_cluster(exit_code=1)
    run_local("resume", "tserver-2")
    run_local("add", "--tservers", 1)
    assert len(check_cluster("--wait", 60)["tservers"]) == 4

    run_local("stop")
    assert set(get_pids().values()) == {None}
    assert not check_cluster(exit_code=1)["healthy"]
    run_local("start")
    assert table.get({"id": 1}) is not None


def test_join_adds_tservers_to_other_masters(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=1)
    joined_cluster = start_cluster(join=cluster.masters, tserver_count=2)
    assert [process.role for process in joined_cluster.list_processes()] == ["tserver"] * 2
    cluster.connect().create_table("spread", SIMPLE_SCHEMA, ["id"]).insert([{"id": 1}])


def test_table_creation_waits_for_tservers_after_a_late_initialization(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=0)
    (master,) = cluster.list_processes()
    cluster.kill(master.name)
    shutil.rmtree(master.data_directory)
    master.spawn(find_executable("nyalad"), cluster.masters)
    time.sleep(3)  # Exceeds the liveness timeout of 2 s.
    with cluster.connect() as client:
        start_time = time.monotonic()
        client.initialize_cluster()
        with pytest.raises(nyala.Error, match="only 0 live tablet servers"):
            client.create_table("first", SIMPLE_SCHEMA, ["id"])
        assert time.monotonic() - start_time > 1.5


def test_failed_start_reports_the_cause_and_leaves_nothing(run_nyala, directory):
    result = run_nyala("local", "start", "--dir", directory, "--memory-limit", "lots", exit_code=1)
    assert "lots" in result.stderr
    run_nyala("local", "start", "--dir", directory, "--masters", 1, "--tservers", 1)


def test_missing_cluster_and_process_are_named(run_nyala, directory, start_cluster):
    assert "no cluster" in run_nyala("local", "stop", "--dir", directory, exit_code=1).stderr
    with pytest.raises(nyala.Error, match="tserver-9"):
        start_cluster(master_count=1, tserver_count=0).kill("tserver-9")


def test_reused_pid_is_not_signalled(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=0)
    cluster.kill("master-0")
    pid_path = cluster.directory / "master-0.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        pid_path.write_text(f"{unrelated_process.pid} {pid_path.read_text().partition(' ')[2]}")
        cluster.kill("master-0")
        assert unrelated_process.poll() is None


def test_concurrent_reservations_are_disjoint(tmp_path):
    with ThreadPoolExecutor(8) as executor:
        lists = list(executor.map(lambda _: reserve_ports(tmp_path, "127.0.0.1", 500), range(8)))
    assert len({port for ports in lists for port in ports}) == 8 * 500
