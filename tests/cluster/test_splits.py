"""Tablets split under load and faults, and every reader and backup gives the same rows."""

import itertools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import nyala
from nyala.backup import (
    Archive,
    create_backup,
    creating,
    plan_backup,
    restore_backup,
    verify_backup,
)
from nyala.scan import Scan
from support.load import (
    BATCH_ROW_COUNT,
    COUNTER_COUNT,
    TIMEOUT,
    Load,
    wait_until,
    wait_until_healthy,
)
from support.tables import SIMPLE_SCHEMA, VALUES_BY_FIELD, list_rows

ROW_COUNT = 1000
ROWS = [{"id": key, "name": f"n{key % 7}", "count": key * 37 % 1000} for key in range(ROW_COUNT)]


@pytest.fixture
def table(client, table_name):
    table = client.create_table(
        table_name, SIMPLE_SCHEMA, ["id"], hash_buckets=2, range_columns=["id"], range_splits=[500]
    )
    table.insert(ROWS)
    return table


@pytest.fixture
def archive(tmp_path):
    return Archive(str(tmp_path / "backups"))


def split_at_ids(table, ids):
    for key in ids:
        table.split_tablet({"id": key}, TIMEOUT)


def list_bounds(table):
    return [(each["key_start"], each["key_end"]) for each in table.list_tablets()]


def restore_table(client, archive, table, number):
    new_name = f"{table.name}_{number}"
    restore_backup(client, archive, number, {table.name: new_name})
    return client.open_table(new_name)


def test_command_splits_and_describes_the_bounds(client, run_nyala, table_name):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id", "name"])
    for _ in range(2):
        assert "id=7 name=a" in run_nyala("table", "split", table_name, "name=a", "id=7").stdout
    key = {"id": 7, "name": "a"}
    assert list_bounds(table) == [(None, key), (key, None)]
    assert "Tablets: 2" in run_nyala("table", "describe", table_name).stdout
    definition = json.loads(run_nyala("table", "describe", table_name, "--json").stdout)
    assert definition["split_tablets"][1]["key_start"] == {"id": "7", "name": "a"}
    message = run_nyala("table", "split", table_name, "id=7", exit_code=1).stderr
    assert "exactly the columns id, name" in message


@pytest.mark.parametrize("key", [{}, {"id": None}, {"id": "x"}, {"id": 1, "name": "a"}, 5])
def test_invalid_key_is_refused(table, key):
    with pytest.raises(nyala.InvalidArgument):
        table.split_tablet(key)
    assert len(table.list_tablets()) == 4


def test_stale_client_splits_by_the_current_names(shared_cluster, client, table_name):
    schema = pa.schema([("origin", pa.int64()), ("target", pa.int64())])
    table = client.create_table(table_name, schema, schema.names)
    key = {"origin": 1, "target": 2}
    with shared_cluster.connect() as other_client:
        stale_table = other_client.open_table(table_name)
        table.alter(rename_columns={"origin": "target", "target": "origin"})
        stale_table.split_tablet(key)
    assert list_bounds(table) == [(None, key), (key, None)]


def test_key_without_a_range_is_refused(table):
    table.alter(drop_ranges=[(500, None)])
    with pytest.raises(nyala.InvalidArgument, match="range"):
        table.split_tablet({"id": 600})


def test_readers_give_the_same_rows(shared_cluster, client, table, run_nyala, tmp_path):
    start = table.get_snapshot_timestamp()
    tokens = table.scan().to_tokens()
    table.delete([{"id": 3}])
    with shared_cluster.connect() as other_client:
        split_at_ids(other_client.open_table(table.name), range(50, ROW_COUNT, 100))
    table.update([{"id": 900, "count": -1}])
    rows = [row | {"count": -1} if row["id"] == 900 else row for row in ROWS if row["id"] != 3]

    assert list_rows(table) == rows
    assert table.scan(timestamp=start, ordered=True).to_arrow().to_pylist() == ROWS
    assert table.scan(replicas="follower").to_arrow().sort_by("id").to_pylist() == rows
    new_tokens = table.scan().to_tokens()
    assert (len(tokens), len(new_tokens)) == (4, 14)
    for each_tokens, expected in ((tokens, ROWS), (new_tokens, rows)):
        parts = [client.open_scan_token(token).to_arrow() for token in each_tokens]
        assert pa.concat_tables(parts).sort_by("id").to_pylist() == expected
    assert table.scan().count_rows() == len(rows)
    assert table.scan(filter=pc.field("id").isin([2, 3, 150, 999])).count_rows() == 3
    changes = table.scan_changes(start).to_arrow().sort_by("id").to_pydict()
    assert (changes["id"], changes["_is_deleted"]) == ([3, 900], [True, False])

    def run_sql(query):
        return json.loads(run_nyala("sql", "--json", query.format(table.name)).stdout)

    assert run_sql("SELECT name, count(*) AS n FROM {} GROUP BY name ORDER BY name") == [
        {"name": f"n{index}", "n": sum(row["id"] % 7 == index for row in rows)}
        for index in range(7)
    ]
    top_rows = sorted(rows, key=lambda row: row["count"])[:5]
    assert run_sql('SELECT * FROM {} ORDER BY "count" LIMIT 5') == top_rows
    assert run_sql("SELECT * FROM {} ORDER BY id DESC LIMIT 2") == rows[:-3:-1]
    run_nyala("table", "export", table.name, tmp_path / "rows.parquet")
    assert pq.read_table(tmp_path / "rows.parquet").sort_by("id").to_pylist() == rows
    wait_until_healthy(client)


def test_each_backup_across_splits_restores_its_rows_and_tablets(client, archive, table):
    states = []
    for index, ids in enumerate([[], [100, 200, 700], [], [150]]):
        table.delete([{"id": 10 + index}, {"id": 310 + index}])
        split_at_ids(table, ids)
        table.increment([{"id": key, "count": 1} for key in range(index, ROW_COUNT, 100)])
        plan_backup(client, archive, [table.name])
        parts = create_backup(client, archive).tables[table.name].parts
        states.append((list_rows(table), list_bounds(table)))
        if index >= 2:
            assert sum(part.is_full for part in parts.values()) == 2 * len(ids)
    for number, state in enumerate(states, 1):
        verify_backup(archive, number)
        restored = restore_table(client, archive, table, number)
        assert (list_rows(restored), list_bounds(restored)) == state


def test_backup_survives_splits_at_each_step(client, archive, table, monkeypatch):
    plan_backup(client, archive, [table.name])
    create_backup(client, archive)
    table.delete([{"id": key} for key in range(0, ROW_COUNT, 9)])
    create_tokens, ids = Scan._create_tokens_by_tablet_id, itertools.count(520, 20)

    def split_and_create_tokens(scan):
        split_at_ids(table, [next(ids)])
        return create_tokens(scan)

    monkeypatch.setattr(Scan, "_create_tokens_by_tablet_id", split_and_create_tokens)
    split_at_ids(table, [100, 200])
    plan_backup(client, archive, [table.name])
    split_at_ids(table, [150, *range(610, ROW_COUNT, 100)])
    table.alter(drop_ranges=[(None, 500)])
    assert create_backup(client, archive).tables[table.name].dropped_ranges == [[None, ["500"]]]
    assert list_rows(restore_table(client, archive, table, 2)) == list_rows(table)


def test_bounds_of_every_key_type_survive_a_backup(client, archive, table_name):
    fields = [field for field in VALUES_BY_FIELD if not pa.types.is_floating(field.type)]
    table = client.create_table(table_name, pa.schema(fields), [field.name for field in fields])
    keys = [{field.name: VALUES_BY_FIELD[field][index] for field in fields} for index in (-1, 0)]
    table.insert(keys)
    for key in keys:
        table.split_tablet(key)
    assert [lower for lower, _ in list_bounds(table)] == [None, *list_rows(table)]
    plan_backup(client, archive, [table.name])
    create_backup(client, archive)
    assert list_bounds(restore_table(client, archive, table, 1)) == list_bounds(table)


def test_client_follows_splits_without_a_master(start_cluster):
    cluster = start_cluster(tserver_count=3)
    with cluster.connect() as client, cluster.connect() as other_client:
        table = client.create_table("events", SIMPLE_SCHEMA, ["id"])
        split_at_ids(other_client.open_table("events"), range(100, ROW_COUNT, 100))
        for master in cluster.list_processes("master"):
            cluster.kill(master.name)
        table.insert(ROWS)
        assert list_rows(table) == ROWS


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_splits_under_load_outlast_a_lost_tserver_and_master(start_cluster, fault):
    cluster = start_cluster(tserver_count=4, repair_delay="2s")
    random = Random(1)
    with cluster.connect() as client, cluster.connect() as other_client:
        with Load(client) as load, ThreadPoolExecutor(4) as executor:
            table = other_client.open_table("load")
            ids = random.sample(range(-COUNTER_COUNT, 0), 30)
            ids += random.sample(range(100 * BATCH_ROW_COUNT), 90)
            random.shuffle(ids)
            leader_master = client.get_cluster_status()["leader_master"]
            splits = [executor.submit(split_at_ids, table, [key]) for key in ids]
            for index, name in ((30, "tserver-0"), (60, leader_master)):
                splits[index].result()
                getattr(cluster, fault)(name)
            for split in splits:
                split.result()
            for name in ("tserver-0", leader_master):
                cluster.resume(name) if fault == "pause" else cluster.restart(name)
            load.wait_for_rounds()
        assert wait_until_healthy(client)["tablet_count"] == 48 + len(ids)
        load.check_rows(client)


def test_auto_split_is_set_described_and_restored(client, run_nyala, table_name, table, archive):
    assert table.description.auto_split
    assert "splits: off" in run_nyala("table", "alter", table_name, "--no-auto-split").stdout
    for number, is_enabled in enumerate([False, True], 1):
        table.alter(auto_split=is_enabled)
        table.alter(hash_buckets=number + 2)
        plan_backup(client, archive, [table_name])
        create_backup(client, archive)
        assert restore_table(client, archive, table, number).description.auto_split == is_enabled


def test_large_tablet_is_split_unless_that_is_turned_off(start_cluster):
    cluster = start_cluster(tserver_count=3, master_arguments=["--split-size=1MiB"])
    random = Random(1)
    rows = [{"id": key, "name": random.randbytes(500).hex(), "count": 0} for key in range(8000)]
    with cluster.connect() as client:
        fixed = client.create_table("fixed", SIMPLE_SCHEMA, ["id"], auto_split=False)
        growing = client.create_table("growing", SIMPLE_SCHEMA, ["id"])
        for table in (fixed, growing):
            table.insert(rows)
        wait_until(lambda: len(growing.list_tablets()) >= 4)
        assert len(fixed.list_tablets()) == 1
        fixed.alter(auto_split=True)
        wait_until(lambda: len(fixed.list_tablets()) >= 4)
        assert list_rows(fixed) == list_rows(growing) == rows


def test_incremental_backup_ignores_a_base_whose_tablet_ids_were_reused(
    start_cluster, archive, tmp_path, monkeypatch
):
    cluster = start_cluster(master_count=1, tserver_count=1)
    table = cluster.connect().create_table("rows", SIMPLE_SCHEMA, ["id"], replication_factor=1)
    table.insert(ROWS)
    cluster.stop()
    for process in cluster.list_processes():
        shutil.copytree(process.data_directory, tmp_path / process.name)
    cluster.start()
    split_at_ids(table, [300])
    undone_ids = [each["tablet_id"] for each in table.list_tablets()]
    client = cluster.connect()
    base_timestamp = plan_backup(client, archive).timestamp
    create_backup(client, archive)
    cluster.stop()
    for process in cluster.list_processes():
        shutil.rmtree(process.data_directory)
        shutil.copytree(tmp_path / process.name, process.data_directory)
    cluster.start()

    client = cluster.connect()
    table = client.open_table("rows")
    split_at_ids(table, [700])
    new_ids = [each["tablet_id"] for each in table.list_tablets()]
    assert not set(new_ids) & set(undone_ids)
    # Only a cluster below feature level 5 reuses IDs, and that has no splits.
    reused_ids = dict(zip(undone_ids, new_ids, strict=True))
    read_base_tablets = creating._read_base_tablets
    monkeypatch.setattr(
        creating,
        "_read_base_tablets",
        lambda *arguments: {
            (table_id, reused_ids[tablet_id]): base
            for (table_id, tablet_id), base in read_base_tablets(*arguments).items()
        },
    )
    # The clocks of the restored servers may be behind the base's snapshot.
    wait_until(lambda: table.get_snapshot_timestamp() > base_timestamp)
    table.update([{"id": key, "count": -1} for key in range(400, 600)], TIMEOUT)
    plan_backup(client, archive)
    backup = create_backup(client, archive)
    assert backup.tables["rows"].base_number == 1
    assert list_rows(restore_table(client, archive, table, backup.number)) == list_rows(table)
