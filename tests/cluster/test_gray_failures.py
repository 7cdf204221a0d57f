"""Servers that run but are degraded give up their leaderships, and `cluster check` says why."""

import contextlib
import dataclasses
import time

import pytest

import nyala
from nyala.bench.interference import Stutter
from nyala.certificates import create_authority, issue_certificate
from nyala.executables import find_executable
from support.load import TIMEOUT, Load, wait_until, wait_until_healthy
from support.tables import SIMPLE_SCHEMA


def get_server_status(client, address):
    return next(s for s in client.get_cluster_status()["tservers"] if s["address"] == address)


def test_stuttering_server_leads_again_only_after_it_has_recovered(start_cluster):
    cluster = start_cluster(tserver_count=4)
    victim = cluster.find_process("tserver-0")
    with cluster.connect() as client:
        with Load(client) as load, contextlib.ExitStack() as stack:
            stack.callback(Stutter(victim.pid, pause_seconds=0.3, run_seconds=0.05).release)
            expected_problem = f"tablet server {victim.address} has been degraded"
            wait_until(lambda: expected_problem in str(client.check_cluster()["problems"]))
            status = get_server_status(client, victim.address)
            assert "its peers" in status["degradation"]
            assert status["leader_count"] == 0
            load.wait_for_rounds()
        wait_until_healthy(client)
        wait_until(lambda: get_server_status(client, victim.address)["leader_count"] > 0)
        load.check_rows(client)


def test_new_clients_work_after_one_server_certificate_has_expired(start_cluster, tmp_path):
    create_authority(tmp_path / "authority")
    issue_certificate(tmp_path / "node", tmp_path / "authority", "node")
    cluster = start_cluster(tserver_count=4, certs_dir=str(tmp_path / "node"))
    lifetime_seconds = 10
    victim = cluster.find_process("tserver-0")
    rows = [{"id": key} for key in range(200)]
    with cluster.connect() as client:
        client.create_table("items", SIMPLE_SCHEMA, ["id"], hash_buckets=24).upsert(rows)
        cluster.kill(victim.name)
        issue_certificate(
            tmp_path / "short", tmp_path / "authority", "node", valid_days=lifetime_seconds / 86400
        )
        arguments = [
            each.replace(str(tmp_path / "node"), str(tmp_path / "short"))
            for each in victim.arguments
        ]
        dataclasses.replace(victim, arguments=arguments).spawn(
            find_executable("nyalad"), cluster.masters
        )
        time.sleep(lifetime_seconds + 1)
        for row in rows[:20]:
            with cluster.connect() as new_client:
                table = new_client.open_table("items")
                table.upsert([row])
                assert table.scan().count_rows() == len(rows)
        wait_until(lambda: get_server_status(client, victim.address)["leader_count"] == 0)


@pytest.mark.parametrize(
    ("replication_factor", "victim_count", "stop_action", "start_action"),
    [(1, 1, "kill", "restart"), (1, 1, "pause", "resume"), (3, 2, "pause", "resume")],
)
def test_unavailable_tablet_does_not_block_a_writer(
    start_cluster, replication_factor, victim_count, stop_action, start_action
):
    cluster = start_cluster(tserver_count=replication_factor + 2)
    victim_names = [f"tserver-{index}" for index in range(victim_count)]
    batch_count, batch_row_count = 400, 30
    with cluster.connect() as client:
        table = client.create_table(
            "items", SIMPLE_SCHEMA, ["id"], hash_buckets=30, replication_factor=replication_factor
        )
        table.upsert([{"id": 0}])
        for name in victim_names:
            getattr(cluster, stop_action)(name)
        # A blocked writer would continue only after a write had timed out, which flush() raises.
        with table.writer() as writer:
            for first_key in range(0, batch_count * batch_row_count, batch_row_count):
                keys = range(first_key, first_key + batch_row_count)
                writer.upsert([{"id": key, "name": "x" * 1000} for key in keys], TIMEOUT)
            with pytest.raises(nyala.Unavailable):
                table.scan(timeout=0.2).count_rows()
            for name in victim_names:
                getattr(cluster, start_action)(name)
        assert table.scan().count_rows() == batch_count * batch_row_count
