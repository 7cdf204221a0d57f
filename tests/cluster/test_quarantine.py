"""Damage costs only what it touched, and nothing deletes what may be the last copy of a row."""

import shutil
import subprocess
import time
from random import Random

import pytest

import nyala
from nyala.executables import find_executable
from support.damage import (
    destroy_parity,
    flip_random_bit,
    list_log_files,
    list_quarantined_directories,
    overwrite_bytes,
    quarantine_data_directory,
)
from support.load import wait_until, wait_until_healthy
from support.pages import read_metrics
from support.tables import SIMPLE_SCHEMA, list_rows


def make_rows(first_id, row_count):
    return [
        {"id": index, "name": f"row {index}", "count": 0}
        for index in range(first_id, first_id + row_count)
    ]


def create_filled_table(client, name="rows", **options):
    table = client.create_table(name, SIMPLE_SCHEMA, ["id"], hash_buckets=4, **options)
    table.insert(make_rows(0, 100))
    return table


def kill_processes(cluster, processes):
    for process in processes:
        cluster.kill(process.name)


def restart_processes(cluster, processes):
    for process in processes:
        cluster.restart(process.name)


def count_quarantined_directories(processes):
    return [len(list_quarantined_directories(each.data_directory)) for each in processes]


def get_live_server_ids(client):
    """Returns the IDs of the tablet servers by address."""
    servers = client.get_cluster_status()["tservers"]
    return {each["address"]: each["server_id"] for each in servers if each["live"]}


def read_counter(process, name):
    """Returns 0 until the process listens."""
    try:
        return read_metrics(process.http_address).get(name, 0)
    except OSError:
        return 0


def test_flipped_bit_in_every_log_file_costs_nothing(start_cluster):
    cluster = start_cluster(tserver_count=3)
    table = create_filled_table(cluster.connect())
    processes = cluster.list_processes()
    kill_processes(cluster, processes)
    random = Random(1)
    for process in processes:
        for path in list_log_files(process.data_directory):
            flip_random_bit(path, random)
    restart_processes(cluster, processes)
    wait_until_healthy(cluster.connect())
    assert list_rows(table) == make_rows(0, 100)
    assert count_quarantined_directories(processes) == [0] * 6


@pytest.mark.parametrize("is_quarantined", [False, True])
def test_each_tablet_recovers_from_its_most_recent_replica(
    start_cluster, run_nyala, is_quarantined
):
    cluster = start_cluster(tserver_count=3, repair_delay="2s")
    table = create_filled_table(cluster.connect())
    other_table = create_filled_table(cluster.connect(), "other_rows")
    *damaged, lagging = cluster.list_processes("tserver")
    client = cluster.connect()
    initial_ids = set(get_live_server_ids(client).values())
    cluster.kill(lagging.name)
    rows = [{"id": 100, "name": Random(index).randbytes(16).hex(), "count": 0} for index in (0, 1)]
    for each, row in zip([table, other_table], rows, strict=True):
        each.insert([row])
        each.insert(make_rows(101, 100))
    kill_processes(cluster, damaged)
    restart_processes(cluster, damaged)
    # The first summary of a boot follows its first sync.
    wait_until(lambda: all(read_counter(each, "wal_syncs_total") >= 3 for each in damaged))
    kill_processes(cluster, damaged)
    for process, row in zip(damaged, rows, strict=True):  # Each log loses another entry.
        path = list_log_files(process.data_directory)[0]
        overwrite_bytes(path, path.read_bytes().index(row["name"].encode()), bytes(32))
        destroy_parity(path)
        if is_quarantined:
            quarantine_data_directory(process.data_directory)
    restart_processes(cluster, [*damaged, lagging])
    if is_quarantined:
        wait_until(lambda: len(set(get_live_server_ids(client).values()) - initial_ids) == 2)
        wait_until(lambda: lagging.address in get_live_server_ids(client))
        wait_until(lambda: client.get_cluster_status()["unavailable_count"] == 8)
        addresses = [each.address for each in damaged]
        run_nyala("cluster", "recover", *addresses, "--yes", masters=cluster.masters)
    else:
        counter_name = "replicas_with_lost_records_total"
        wait_until(lambda: [read_counter(each, counter_name) for each in damaged] == [1, 1])

    for each, row in zip([table, other_table], rows, strict=True):
        assert list_rows(each) == [*make_rows(0, 100), row, *make_rows(101, 100)]
    wait_until_healthy(cluster.connect())
    time.sleep(6)  # A wrong removal would follow after 4 s, as it does without a forced recovery.
    wait_until(lambda: count_quarantined_directories(damaged) == [int(is_quarantined)] * 2)


def test_server_that_advertises_a_live_address_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(master_count=1, tserver_count=3)
    client = cluster.connect()
    create_filled_table(client)
    server_ids = get_live_server_ids(client)
    command = [find_executable("nyalad"), "tserver", "--data-dir", tmp_path / "second"]
    command += ["--listen", "127.0.0.1:0", "--masters", cluster.masters]
    command += ["--advertise", cluster.find_process("tserver-0").address]
    master_address = cluster.find_process("master-0").http_address
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            counter_name = "master_refused_address_claims_total"
            wait_until(lambda: read_metrics(master_address).get(counter_name, 0) >= 10)
            servers = wait_until_healthy(client)["tservers"]
            assert {each["address"]: each["server_id"] for each in servers} == server_ids
            assert len(servers) == 3
        finally:
            process.terminate()
        assert "correct --advertise" in process.stderr.read()
    assert not list_quarantined_directories(tmp_path / "second")
    assert read_metrics(master_address).get("master_requested_repairs_total", 0) == 0


def wipe_two_masters(masters):
    for master in masters[:2]:
        shutil.rmtree(master.data_directory)


def quarantine_all_masters(masters):
    for master in masters:
        quarantine_data_directory(master.data_directory)


def test_clients_advise_recovery_if_only_a_quarantined_catalog_is_left(start_cluster):
    cluster = start_cluster(tserver_count=1)
    masters = cluster.list_processes("master")
    kill_processes(cluster, masters)
    wipe_two_masters(masters)
    quarantine_data_directory(masters[2].data_directory)
    restart_processes(cluster, masters)
    with pytest.raises(nyala.Error, match="nyala master recover"):
        cluster.connect().list_tables()


@pytest.mark.parametrize("destroy_majority", [wipe_two_masters, quarantine_all_masters])
def test_master_group_is_rebuilt_after_an_outage(start_cluster, run_nyala, destroy_majority):
    cluster = start_cluster(tserver_count=3)
    create_filled_table(cluster.connect(), auto_split=False)
    refusal = run_nyala("master", "recover", "--yes", masters=cluster.masters, exit_code=1)
    assert "has its majority" in refusal.stderr
    kill_processes(cluster, cluster.list_processes())
    destroy_majority(cluster.list_processes("master"))
    restart_processes(cluster, cluster.list_processes())

    run_nyala("cluster", "init", masters=cluster.masters, exit_code=1)
    result = run_nyala("master", "recover", masters=cluster.masters, input="y\n")
    assert "nothing that the copy lacks" in result.stdout
    client = cluster.connect()
    wait_until_healthy(client)
    assert len(client.get_cluster_status()["masters"]) == 3
    assert list_rows(client.open_table("rows")) == make_rows(0, 100)
    assert list_rows(create_filled_table(client, "later")) == make_rows(0, 100)


def test_master_group_is_rebuilt_from_an_old_backup(start_cluster, run_nyala, tmp_path):
    cluster = start_cluster(tserver_count=3)
    client = cluster.connect()
    masters = cluster.list_processes("master")
    ranges = {"range_columns": ["id"], "range_splits": [50], "range_bounds": (0, 100)}
    altered = create_filled_table(client, "altered", **ranges)
    renamed = create_filled_table(client, "old_name")
    create_filled_table(client, "dropped")
    wait_until_healthy(client)
    cluster.kill(masters[0].name)
    shutil.copytree(masters[0].data_directory, tmp_path / "backup")
    cluster.restart(masters[0].name)

    client.drop_table("dropped")
    renamed.alter(new_name="new_name")
    recovered_name = f"recovered_{create_filled_table(client, 'created').description.table_id}"
    altered.alter(drop_ranges=[(0, 50)], add_ranges=[(100, 200)])
    altered.insert(make_rows(100, 100))
    altered.alter(rename_columns={"count": "amount"})
    expected_rows = list_rows(altered)
    kill_processes(cluster, cluster.list_processes())
    for master in masters:
        master.data_directory.rename(tmp_path / master.name)
    shutil.copytree(tmp_path / "backup", masters[0].data_directory)
    restart_processes(cluster, cluster.list_processes())

    plan = run_nyala("master", "recover", "--dry-run", masters=cluster.masters).stdout
    assert "'dropped' was dropped" in plan
    assert "'altered' has altered columns" in plan
    assert "'altered' has 1 added and 1 dropped ranges" in plan
    assert f"'{recovered_name}' was created" in plan
    assert run_nyala("master", "recover", "--yes", masters=cluster.masters).stdout == plan
    client = cluster.connect()
    create_filled_table(client, "later")
    wait_until_healthy(client)
    table_names = ["altered", "later", "old_name", recovered_name]
    assert client.list_tables() == table_names
    assert list_rows(client.open_table("altered")) == expected_rows
    for name in table_names[1:]:
        assert list_rows(client.open_table(name)) == make_rows(0, 100)

    # A majority of the former group returns, and must not serve its catalog.
    kill_processes(cluster, masters)
    for master in masters[1:]:
        shutil.rmtree(master.data_directory)
        (tmp_path / master.name).rename(master.data_directory)
    restart_processes(cluster, masters[1:])
    wait_until(lambda: count_quarantined_directories(masters) == [1, 1, 1])


def test_recovered_catalog_refuses_a_scan_before_the_creation(start_cluster, run_nyala):
    cluster = start_cluster(master_count=3, tserver_count=3)
    client = cluster.connect()
    timestamp = create_filled_table(client).scan().timestamp
    client.drop_table("rows")
    create_filled_table(client)
    wait_until_healthy(client)
    masters = cluster.list_processes("master")
    kill_processes(cluster, masters)
    wipe_two_masters(masters)
    restart_processes(cluster, masters)
    run_nyala("master", "recover", "--yes", masters=cluster.masters)
    with pytest.raises(nyala.SnapshotExpired, match="precedes the table's creation"):
        cluster.connect().open_table("rows").scan(timestamp=timestamp).to_arrow()


def back_up_master(cluster, tmp_path):
    master = cluster.list_processes("master")[0]
    wait_until_healthy(cluster.connect())
    cluster.kill(master.name)
    shutil.copytree(master.data_directory, tmp_path / "backup")
    cluster.restart(master.name)


def restart_masters_on_backup(cluster, tmp_path):
    masters = cluster.list_processes("master")
    kill_processes(cluster, masters)
    for master in masters:
        master.data_directory.rename(tmp_path / master.name)
    shutil.copytree(tmp_path / "backup", masters[0].data_directory)
    restart_processes(cluster, masters)


@pytest.mark.parametrize("is_lost", [False, True])
def test_master_recovery_needs_every_tablet_server(start_cluster, run_nyala, tmp_path, is_lost):
    cluster = start_cluster(tserver_count=4)
    back_up_master(cluster, tmp_path)
    table = cluster.connect().create_table("rows", SIMPLE_SCHEMA, ["id"], replication_factor=1)
    server = cluster.find_process(table.list_tablets()[0]["voters"][0])
    cluster.kill(server.name)
    restart_masters_on_backup(cluster, tmp_path)
    refusal = run_nyala("master", "recover", "--yes", masters=cluster.masters, exit_code=1)
    assert f"tablet server {server.address} " in refusal.stderr

    if not is_lost:
        cluster.restart(server.name)
    arguments = ["--lost", server.address] if is_lost else []
    result = run_nyala("master", "recover", "--yes", *arguments, masters=cluster.masters)
    assert ("is banned for good" in result.stdout) == is_lost
    recovered_name = f"recovered_{table.description.table_id}"
    assert cluster.connect().list_tables() == ([] if is_lost else [recovered_name])


def test_drain_fails_until_the_server_has_reported_after_a_recovery(
    start_cluster, run_nyala, tmp_path
):
    cluster = start_cluster(tserver_count=4)
    back_up_master(cluster, tmp_path)
    restart_masters_on_backup(cluster, tmp_path)
    run_nyala("master", "recover", "--yes", masters=cluster.masters)
    wait_until_healthy(cluster.connect())
    server = cluster.list_processes("tserver")[0]
    masters = cluster.list_processes("master")
    kill_processes(cluster, [server, *masters])
    restart_processes(cluster, masters)
    arguments = ["cluster", "drain", server.address]
    result = run_nyala(*arguments, masters=cluster.masters, exit_code=1)
    assert "has not reported its replicas" in result.stderr

    cluster.restart(server.name)
    client = cluster.connect()
    wait_until(lambda: all(each["live"] for each in client.get_cluster_status()["tservers"]))
    assert "is drained" in run_nyala(*arguments, masters=cluster.masters).stdout


def test_drain_fails_while_the_server_has_omitted_replicas(start_cluster, run_nyala, tmp_path):
    cluster = start_cluster(tserver_count=4)
    back_up_master(cluster, tmp_path)
    table = cluster.connect().create_table("rows", SIMPLE_SCHEMA, ["id"])
    address, *other_addresses = table.list_tablets()[0]["voters"]
    stale_server = cluster.find_process(address)
    cluster.kill(stale_server.name)
    client = cluster.connect()
    client.drop_table("rows")
    other_servers = [cluster.find_process(each) for each in other_addresses]
    wait_until(lambda: all(read_counter(each, "replicas_deleted_total") for each in other_servers))
    restart_masters_on_backup(cluster, tmp_path)
    cluster.restart(stale_server.name)
    run_nyala("master", "recover", "--yes", masters=cluster.masters)

    # The restarted server may not have reported to the new leader master yet.
    client = cluster.connect()
    wait_until(
        lambda: "omitted_replicas" in [each["kind"] for each in client.check_cluster()["findings"]]
    )
    wait_until(lambda: all(each["live"] for each in client.get_cluster_status()["tservers"]))
    result = run_nyala("cluster", "drain", address, masters=cluster.masters, exit_code=1)
    assert "--discard-omitted-replicas" in result.stderr
    arguments = ["cluster", "drain", address, "--discard-omitted-replicas"]
    assert "is drained" in run_nyala(*arguments, masters=cluster.masters).stdout
