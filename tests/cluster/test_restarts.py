"""Servers stop, start, move and join under load. No write fails."""

import dataclasses
import re
import shutil
import signal

import pytest

from nyala.executables import find_executable
from nyala.local.ports import reserve_ports
from support.load import Load, wait_until, wait_until_healthy
from support.pages import fetch_page, read_metrics


@pytest.fixture
def cluster(start_cluster):
    """The repair delay outlasts each test, so that no silence starts a copy."""
    return start_cluster(tserver_count=4, repair_delay="1h")


@pytest.fixture
def client(cluster):
    with cluster.connect() as client:
        yield client


def list_tserver_counts(client, field):
    return [each[field] for each in client.check_cluster()["tservers"]]


def test_sigterm_hands_leaderships_over_before_the_exit(start_cluster):
    cluster = start_cluster(tserver_count=3)
    client = cluster.connect()
    load = Load(client)
    wait_until_healthy(client)
    stopping = cluster.find_process("tserver-0")
    wait_until(lambda: min(list_tserver_counts(client, "leader_count")) > 0)
    with load:
        stopping.send_signal(signal.SIGTERM)
        assert stopping.wait_for_exit(timeout=60)
        load.wait_for_rounds()
    assert re.search(r"Handed over [1-9]\d* of \d+ leaderships", stopping.read_log_tail())
    load.check_rows(client)


def test_rolling_restart_fails_no_write_and_copies_nothing(cluster, client):
    with Load(client) as load:
        for process in cluster.list_processes():
            cluster.restart(process.name)
            wait_until_healthy(client)
            load.wait_for_rounds()
    load.check_rows(client)
    for process in cluster.list_processes():
        assert read_metrics(process.http_address).get("copies_installed_total", 0) == 0


def test_tserver_returns_on_another_address(cluster, client):
    old_process = cluster.find_process("tserver-0")
    [port] = reserve_ports(cluster.directory / "cluster.lock", "127.0.0.1", 1)
    new_process = dataclasses.replace(old_process, address=f"127.0.0.1:{port}")
    with Load(client) as load:
        cluster.kill(old_process.name)
        new_process.spawn(find_executable("nyalad"), cluster.masters)
        health = wait_until_healthy(client)
        addresses = [each["address"] for each in health["tservers"]]
        assert new_process.address in addresses and old_process.address not in addresses
        wait_until(lambda: min(list_tserver_counts(client, "leader_count")) > 0)
        load.wait_for_rounds()
    load.check_rows(client)
    assert read_metrics(new_process.http_address).get("copies_installed_total", 0) == 0


def test_rolled_back_tserver_rejoins_in_the_same_process(cluster, client, tmp_path):
    process = cluster.find_process("tserver-0")

    def get_live_server_id():
        tservers = wait_until_healthy(client)["tservers"]
        [server_id] = (
            each["server_id"]
            for each in tservers
            if each["address"] == process.address and each["live"]
        )
        return server_id

    with Load(client) as load:
        cluster.kill(process.name)
        shutil.copytree(process.data_directory, tmp_path / "old")
        cluster.restart(process.name)
        old_server_id = get_live_server_id()
        load.wait_for_rounds()
        cluster.kill(process.name)
        shutil.rmtree(process.data_directory)
        (tmp_path / "old").rename(process.data_directory)
        cluster.restart(process.name)
        pid = process.pid
        wait_until(lambda: process.log_path.read_text().count(" listens on ") == 4)
        wait_until(lambda: fetch_page(process.http_address, "/readyz")[0] == 200)
        assert read_metrics(process.http_address)["has_discarded_data"] == 1
        assert get_live_server_id() != old_server_id
        assert process.pid == pid
        load.wait_for_rounds()
    load.check_rows(client)


def test_added_tservers_fill_to_within_a_tenth_of_the_mean(cluster, client):
    def is_balanced():
        health = client.check_cluster()
        counts = [each["replica_count"] for each in health["tservers"]]
        mean = 3 * health["tablet_count"] / len(counts)
        return health["healthy"] and all(abs(count - mean) <= mean / 10 for count in counts)

    with Load(client) as load:
        cluster.add_tservers(2)
        wait_until(is_balanced)
        load.wait_for_rounds()
    wait_until_healthy(client)
    load.check_rows(client)
