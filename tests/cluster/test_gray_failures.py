"""Servers that run but are degraded give up their leaderships, and `cluster check` says why."""

import contextlib

import pytest

import nyala
from nyala.bench.interference import Stutter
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


def test_unavailable_tablet_does_not_block_a_writer(start_cluster):
    cluster = start_cluster(tserver_count=3)
    batch_count, batch_row_count = 400, 30
    with cluster.connect() as client:
        table = client.create_table(
            "single", SIMPLE_SCHEMA, ["id"], hash_buckets=12, replication_factor=1
        )
        table.upsert([{"id": 0}])
        cluster.kill("tserver-0")
        # A blocked writer would continue only after a write had timed out, which flush() raises.
        with table.writer() as writer:
            for first_key in range(0, batch_count * batch_row_count, batch_row_count):
                keys = range(first_key, first_key + batch_row_count)
                writer.upsert([{"id": key, "name": "x" * 1000} for key in keys], TIMEOUT)
            with pytest.raises(nyala.Unavailable):
                table.scan(timeout=0.2).count_rows()
            cluster.restart("tserver-0")
        assert table.scan().count_rows() == batch_count * batch_row_count
