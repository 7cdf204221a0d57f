"""Each operator procedure runs under the freight workload and a recorded history."""

import dataclasses
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from history.checkers import check_history
from history.checkers.statistics import compute_statistics
from history.recording import Recorder, load_history
from history.session import Session, SessionOptions, wait_until_healthy
from nyala.bench.cluster import NyalaCluster, fetch_page
from nyala.bench.runner import Runner, RunObserver
from nyala.bench.workload import load_workload
from nyala.executables import find_executable
from nyala.local.ports import reserve_ports

TESTS_DIRECTORY = Path(__file__).parent.parent
CORE_COUNT = len(os.sched_getaffinity(0))
FREIGHT_OVERRIDES = [
    "warmup=0",
    "duration=3600",
    "request_timeout=120",
    "process_count=1",
    "tables.sensor_events.hash_buckets=12",
    "tables.sensor_events.preload_row_count=20000",
    "tables.sensor_events.writer_count=6",
    "tables.shipments.hash_buckets=24",
    "tables.shipments.key_count=100000",
    "tables.shipments.writer_count=3",
    f"writers.rows_per_second={min(1000 * CORE_COUNT, 20_000)}",
    "writers.max_batch_rows=500",
    "small_clients.count=40",
    "small_clients.reads_per_second=200",
    "small_clients.writes_per_second=100",
    "analysts.count=2",
]


class RowCounter(RunObserver):
    row_count = 0

    def show_progress(self, progress):
        self.row_count = progress.row_count


def wait_until(predicate):
    deadline = time.monotonic() + 120
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.1)


@contextmanager
def run_checked_load(masters, directory):
    """No freight request may fail, and both loads must pass all of their checks."""
    history_directory, freight_directory = directory / "history", directory / "freight"
    history_directory.mkdir()
    freight_directory.mkdir()
    workload_path = TESTS_DIRECTORY.parent / "bench" / "workloads" / "dense" / "freight.toml"
    workload = load_workload(workload_path, FREIGHT_OVERRIDES)
    counter = RowCounter()
    runner = Runner(workload, NyalaCluster(masters), freight_directory, counter)
    recorder = Recorder(history_directory, "controller")
    options = SessionOptions(
        history_directory, seconds=0, seed=1, client_count=2, tablet_count=12, pause_seconds=0.015
    )
    session = Session(options, masters, recorder)

    def wait_for_more_rows():
        expected_count = counter.row_count + 2 * workload.writers.rows_per_second
        wait_until(lambda: counter.row_count >= expected_count or freight.done())

    with ThreadPoolExecutor() as executor:
        session.start_clients()
        freight = executor.submit(runner.run_and_verify)
        try:
            wait_for_more_rows()
            yield
            wait_for_more_rows()
            assert not freight.done(), freight.result()["problems"]
        finally:
            session.stop_clients()
            workload.row_limit = 1  # Ends the traffic.
    assert freight.result()["problems"] == []
    wait_until_healthy(masters, recorder, "end")
    session.record_final_state()
    history = load_history(history_directory)
    assert {name: each[:5] for name, each in check_history(history).items() if each} == {}
    assert compute_statistics(history)["calls"]["write_ok"] >= 20


@pytest.fixture(autouse=True)
def let_clients_import_history(monkeypatch):
    monkeypatch.chdir(TESTS_DIRECTORY)


def fetch_pages(cluster, client, path="/"):
    """Returns the leader master's status page."""
    for process in cluster.list_processes():
        if process.pid is not None:
            assert "nyala_" in fetch_page(process.http_address, "/metrics")
    leader = cluster.find_process(client.get_cluster_status()["leader_master"])
    return fetch_page(leader.http_address, path)


@pytest.mark.parametrize("uses_tls", [False, True])
def test_routine_procedures(start_cluster, run_nyala, tmp_path, monkeypatch, uses_tls):
    certs_dir = None
    if uses_tls:
        authority_directory, certs_dir = tmp_path / "authority", str(tmp_path / "node")
        run_nyala("cert", "create-authority", authority_directory, masters="")
        options = ["--authority", authority_directory, "--role", "node", "--host", "127.0.0.1"]
        run_nyala("cert", "issue", certs_dir, *options, masters="")
        monkeypatch.setenv("NYALA_CERTS_DIR", certs_dir)
    cluster = start_cluster(tserver_count=4, certs_dir=certs_dir)

    def run_procedure(*arguments):
        run_nyala(*arguments, masters=cluster.masters)

    def wait_for_health():
        run_procedure("cluster", "check", "--wait", 120)
        assert "sensor_events" in fetch_pages(cluster, client, "/?q=sensor")

    def is_balanced():
        counts = [each["replica_count"] for each in client.get_cluster_status()["tservers"]]
        return min(counts) >= 0.9 * sum(counts) / len(counts)

    with cluster.connect() as client, run_checked_load(cluster.masters, tmp_path):
        cluster.add_tservers(1)
        wait_until(is_balanced)
        first, second, third = cluster.list_processes("tserver")[:3]

        run_procedure("cluster", "maintenance", "enter", first.address)
        cluster.restart(first.name)
        run_procedure("cluster", "maintenance", "exit", first.address)
        wait_for_health()

        leader_address = client.get_cluster_status()["leader_master"]
        run_procedure("master", "remove", leader_address)
        run_procedure("master", "add", leader_address)
        wait_for_health()

        for process in cluster.list_processes():
            cluster.restart(process.name)
            wait_for_health()

        run_procedure("cluster", "drain", second.address, "--wait", 120)
        cluster.kill(second.name)
        wait_for_health()

        [port] = reserve_ports(cluster.directory / "cluster.lock", "127.0.0.1", 1)
        cluster.kill(third.name)
        moved = dataclasses.replace(third, address=f"127.0.0.1:{port}")
        moved.spawn(find_executable("nyalad"), cluster.masters)
        wait_for_health()


def test_recovery_of_tablets_without_a_majority(start_cluster, run_nyala, tmp_path):
    cluster = start_cluster(tserver_count=5, repair_delay="10m")
    lost = cluster.list_processes("tserver")[:2]
    with cluster.connect() as client, run_checked_load(cluster.masters, tmp_path):
        # Between the two losses, the survivors receive every acknowledged write. So the recovery
        # has nothing to lose, and every promise must hold.
        for live_count, process in zip([4, 3], lost, strict=True):
            cluster.kill(process.name)
            wait_until(
                lambda expected=live_count: (
                    sum(each["live"] for each in client.get_cluster_status()["tservers"])
                    == expected
                )
            )
            time.sleep(2)
        assert client.check_cluster()["unavailable_count"] > 0
        assert "majority" in fetch_pages(cluster, client)
        addresses = [process.address for process in lost]
        run_nyala("cluster", "recover", *addresses, "--yes", masters=cluster.masters)
        # The old members return with their disks, and must not serve them.
        for process in lost:
            cluster.restart(process.name)
        run_nyala("cluster", "check", "--wait", 120, masters=cluster.masters)
