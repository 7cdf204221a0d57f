"""A rolling upgrade and a rollback under load, between two executables.

`nyalad-previous` supports only feature level 1, and cannot apply the commands of later levels.
NYALA_PREVIOUS_SERVER replaces it with the path of another build.
"""

import os
import signal
from datetime import timedelta

import pyarrow as pa
import pytest

import nyala
from nyala.backup import Archive, create_backup, plan_backup, restore_backup
from nyala.executables import find_executable
from nyala.standby import StandbyAdmin
from support.load import TIMEOUT, Load, wait_until, wait_until_healthy
from support.pages import read_metrics, wait_for_verdict
from support.tables import SIMPLE_SCHEMA

LATEST_LEVEL = 5


def test_upgrade_rollback_and_finalization_under_load(start_cluster, run_nyala, monkeypatch):
    new_server = find_executable("nyalad")
    old_server = os.environ.get("NYALA_PREVIOUS_SERVER") or find_executable("nyalad-previous")
    monkeypatch.setattr("nyala.local.cluster.find_executable", lambda name: old_server)
    cluster = start_cluster(tserver_count=4)
    client = cluster.connect()
    masters, tservers = cluster.list_processes("master"), cluster.list_processes("tserver")

    def start_executable(process, executable):
        process.send_signal(signal.SIGTERM)
        assert process.wait_for_exit(TIMEOUT)
        process.spawn(executable, cluster.masters)

    def restart_in_turn(processes, executable):
        for process in processes:
            start_executable(process, executable)
            wait_until_healthy(client)
            load.table.alter(add_columns=[pa.field("note", pa.string())])
            load.wait_for_rounds()
            load.table.alter(drop_columns=["note"])

    def finalize_upgrade(exit_code):
        arguments = ("cluster", "finalize-upgrade")
        result = run_nyala(*arguments, masters=cluster.masters, exit_code=exit_code)
        return result.stdout + result.stderr

    def check_conditions_are_refused():
        with claims.writer() as writer:
            refused = writer.upsert([{"id": 1, "name": "refused"}], expected={"name": None})
            writer.upsert([{"id": 2}])
            assert "need feature level 5" in str(refused.exception())
        assert claims.get({"id": 1}) is None
        with cluster.connect() as new_client, pytest.raises(nyala.Error, match="feature level 5"):
            new_client.create_table("groups", SIMPLE_SCHEMA, ["id"], atomic_key_columns=["id"])
        with pytest.raises(nyala.Error, match="feature level 5"):
            StandbyAdmin(cluster.masters).set_read_only("claims", True)

    with Load(client) as load:
        claims = client.create_table("claims", SIMPLE_SCHEMA, ["id"])
        old_level = client.get_cluster_status()["feature_level"]
        assert old_level == 1 or "NYALA_PREVIOUS_SERVER" in os.environ
        restart_in_turn(masters + tservers, new_server)
        findings = wait_for_verdict(cluster, "warning", "unfinished_upgrade")
        assert f"support feature level {LATEST_LEVEL}" in findings["unfinished_upgrade"]["message"]
        if old_level == 1:
            with pytest.raises(nyala.Error, match="need feature level 2"):
                load.table.alter(history_retention=timedelta(hours=2))
        check_conditions_are_refused()

        restart_in_turn(masters + tservers, old_server)
        check_conditions_are_refused()
        wait_for_verdict(cluster, "healthy")

        restart_in_turn(tservers[1:] + masters, new_server)
        findings = wait_for_verdict(cluster, "warning", "unfinished_upgrade")
        assert "different releases" in findings["unfinished_upgrade"]["message"]
        refusal = finalize_upgrade(1)
        assert f"{tservers[0].address} supports only feature level {old_level}" in refusal
        cluster.kill(tservers[0].name)
        wait_until(lambda: "its release is unknown" in finalize_upgrade(1))
        restart_in_turn(tservers[:1], new_server)
        wait_for_verdict(cluster, "warning", "unfinished_upgrade")
        assert f"feature level {LATEST_LEVEL}" in finalize_upgrade(0)
        load.table.alter(history_retention=timedelta(hours=2))
        claims.upsert([{"id": 1, "name": "first"}], expected={"name": None})
        with pytest.raises(nyala.RowErrors, match="does not have the expected values"):
            claims.upsert([{"id": 1, "name": "second"}], expected={"name": None})

        for process in (masters[0], tservers[0]):
            wait_until(
                lambda each=process: (
                    read_metrics(each.http_address)["feature_level"] == LATEST_LEVEL
                )
            )
            start_executable(process, old_server)
            assert process.wait_for_exit(TIMEOUT)
            assert f"supports at most level {old_level}" in process.read_log_tail(1)
            restart_in_turn([process], new_server)
    wait_for_verdict(cluster, "healthy")
    load.check_rows(client)
    for process in masters + tservers:
        assert "is corrupt" not in process.log_path.read_text()


def test_finalization_asks_each_server_and_waits_for_its_disk(start_cluster, monkeypatch):
    new_server, old_server = find_executable("nyalad"), find_executable("nyalad-previous")
    monkeypatch.setattr("nyala.local.cluster.find_executable", lambda name: old_server)
    cluster = start_cluster(master_count=3, tserver_count=3)
    client = cluster.connect()
    client.create_table("rows", SIMPLE_SCHEMA, ["id"])
    wait_until(lambda: client.get_cluster_status()["feature_level"] == 1)
    processes = cluster.list_processes()
    for process in processes:
        cluster.kill(process.name)
        process.spawn(new_server, cluster.masters)
        wait_until_healthy(client)
    wait_for_verdict(cluster, "warning", "unfinished_upgrade")
    with pytest.raises(nyala.InvalidArgument, match="change stream needs feature level 5"):
        list(client.open_table("rows").stream_changes())

    # The masters' last heartbeat from this server still names the new release.
    tserver = cluster.find_process("tserver-0")
    cluster.kill(tserver.name)
    with pytest.raises(nyala.Error, match=f"{tserver.address} is not live"):
        client.finalize_upgrade()
    assert client.get_cluster_status()["feature_level"] == 1
    tserver.spawn(new_server, cluster.masters)
    wait_for_verdict(cluster, "warning", "unfinished_upgrade")

    assert client.finalize_upgrade() == LATEST_LEVEL
    for process in processes:
        process.send_signal(signal.SIGKILL)
    for process in processes:
        assert process.wait_for_exit(TIMEOUT)
        process.spawn(old_server, cluster.masters)
        assert process.wait_for_exit(TIMEOUT)
        assert "supports at most level 1" in process.read_log_tail(1)


@pytest.mark.parametrize("repetition", range(5))
def test_first_table_of_a_cluster_has_its_feature_level(start_cluster, repetition):
    cluster = start_cluster(master_count=1, tserver_count=3)
    with cluster.connect() as client:
        client.create_table("rows", SIMPLE_SCHEMA, ["id"])
        for process in cluster.list_processes("tserver"):
            assert read_metrics(process.http_address)["feature_level"] == LATEST_LEVEL


def test_new_cluster_refuses_a_server_of_an_earlier_level(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=1)
    client = cluster.connect()
    wait_until(lambda: client.get_cluster_status()["feature_level"] > 1)
    process = cluster.find_process("tserver-0")
    cluster.kill(process.name)
    process.data_directory.rename(cluster.directory / "removed")
    process.spawn(find_executable("nyalad-previous"), cluster.masters)
    wait_until(lambda: "supports at most level 1" in process.read_log_tail())
    wait_until(lambda: not any(each["live"] for each in client.get_cluster_status()["tservers"]))


def test_backup_is_restored_at_the_first_feature_level(start_cluster, monkeypatch, tmp_path):
    old_server = find_executable("nyalad-previous")
    monkeypatch.setattr("nyala.local.cluster.find_executable", lambda name: old_server)
    client = start_cluster(master_count=1, tserver_count=3).connect()
    client.create_table("rows", SIMPLE_SCHEMA, ["id"], hash_buckets=2).insert([{"id": 1}])
    archive = Archive(str(tmp_path / "backups"))
    plan_backup(client, archive)
    create_backup(client, archive)
    restore_backup(client, archive, new_names={"rows": "restored"})
    assert client.open_table("restored").get({"id": 1})
