"""`nyala backup` restores exactly the rows of its snapshot."""

import contextlib
import json
import shutil
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import nyala
from nyala.backup import (
    Archive,
    Shard,
    create_backup,
    creating,
    plan_backup,
    restore_backup,
    verify_backup,
)
from nyala.backup.checksums import compute_stored_checksum
from nyala.backup.reading import TableReader
from nyala.executables import find_executable
from support.load import wait_until
from support.pages import wait_for_witnesses
from support.s3_mock import SECRET_KEY, run_s3_mock
from support.tables import (
    SIMPLE_SCHEMA,
    VALUES_BY_FIELD,
    create_all_types_table,
    generate_all_types_rows,
    list_rows,
)

STORED_BACKUPS = Path(__file__).with_name("stored_backups")


def create_filled_table(client, name):
    table = client.create_table(
        name, SIMPLE_SCHEMA, ["id"], hash_buckets=2, range_columns=["id"], range_splits=[50]
    )
    table.insert([{"id": key, "name": f"n{key}", "count": key} for key in range(100)])
    return table


@pytest.fixture
def table(client, table_name):
    return create_filled_table(client, table_name)


@pytest.fixture
def archive(tmp_path):
    return Archive(str(tmp_path / "backups"))


def back_up_table(client, archive, table):
    plan_backup(client, archive, [table.name])
    return create_backup(client, archive)


def restore_table(client, archive, table, number=None):
    new_name = f"{table.name}_{number}"
    restore_backup(client, archive, number, {table.name: new_name})
    return client.open_table(new_name)


def test_each_backup_of_a_series_restores_its_snapshot(client, archive, table, tmp_path):
    steps = [
        lambda: None,
        lambda: (table.update([{"id": 1, "count": -1}]), table.delete([{"id": 2}, {"id": 60}])),
        lambda: table.insert([{"id": 60, "name": "again"}]),
        lambda: table.alter(
            rename_columns={"name": "label", "id": "key"},
            drop_columns=["count"],
            add_columns=[pa.field("note", pa.string())],
            defaults={"note": "none"},
        ),
        lambda: table.alter(drop_ranges=[(None, 50)], add_ranges=[(0, 50)]),
        lambda: table.upsert([{"key": 3, "note": None}]),
    ]
    snapshots = []
    for step in steps:
        step()
        snapshots.append(
            (back_up_table(client, archive, table), table.description, list_rows(table))
        )
    for backup, description, rows in snapshots:
        assert backup.tables[table.name].base_number == (backup.number - 1 or None)
        restored = restore_table(client, archive, table, backup.number)
        assert (list_rows(restored), restored.schema) == (rows, description.schema)
        assert restored.description.ranges == description.ranges
    changed_paths = tmp_path.glob("backups/000002/*.parquet")
    assert sum(pq.read_metadata(path).num_rows for path in changed_paths) == 3


def test_reused_column_name_gets_no_old_values(client, archive, table):
    back_up_table(client, archive, table)
    table.alter(drop_columns=["name"], add_columns=[pa.field("name", pa.int8())])
    assert back_up_table(client, archive, table).tables[table.name].base_number == 1
    assert list_rows(restore_table(client, archive, table)) == list_rows(table)


def test_recreated_table_gets_a_full_backup(client, archive, table):
    back_up_table(client, archive, table)
    client.drop_table(table.name)
    table = client.create_table(table.name, SIMPLE_SCHEMA, ["id"])
    assert back_up_table(client, archive, table).tables[table.name].base_number is None
    assert list_rows(restore_table(client, archive, table)) == []


def test_range_that_is_dropped_meanwhile_is_left_out_whole(client, archive, table):
    plan_backup(client, archive, [table.name])
    create_backup(client, archive, Shard(0, 2))
    table.alter(drop_ranges=[(None, 50)])
    expected = list_rows(table)
    table.delete([{"id": 70}])
    create_backup(client, archive)
    restored = restore_table(client, archive, table)
    assert (list_rows(restored), restored.description.ranges) == (expected, [(50, None)])


@pytest.mark.parametrize("is_flushed", [False, True])
def test_restored_table_still_ignores_late_writes_to_deleted_keys(
    start_cluster, archive, is_flushed
):
    with start_cluster(master_count=1, tserver_count=3, memory_limit="64MiB").connect() as client:
        table = client.create_table("versioned", SIMPLE_SCHEMA, ["id"], version_column="count")

        def flush_memtables():
            for _ in range(100 if is_flushed else 0):
                table.upsert([{"id": 0, "name": "x" * 2**20, "count": 5}])

        table.insert([{"id": key, "count": 5} for key in range(5)])
        table.delete([{"id": 1, "count": 7}, {"id": 2, "count": 5}, {"id": 9, "count": 7}])
        flush_memtables()
        back_up_table(client, archive, table)
        table.delete([{"id": 3, "count": 7}])
        table.insert([{"id": 2, "count": 8}])
        plan_backup(client, archive, [table.name])
        table.delete([{"id": 4, "count": 7}])
        flush_memtables()
        create_backup(client, archive)

        restored = restore_table(client, archive, table)
        restored.upsert([{"id": key, "count": 6} for key in (0, 1, 2, 3, 4, 9)])
        assert {row["id"]: row["count"] for row in list_rows(restored)} == {0: 6, 2: 8, 4: 6}


def test_restore_of_two_tables_under_one_name_is_refused(client, archive, table):
    other_table = create_filled_table(client, f"{table.name}_other")
    names = plan_backup(client, archive, [table.name, other_table.name]).tables
    create_backup(client, archive)
    with pytest.raises(nyala.InvalidArgument, match="same name"):
        restore_backup(client, archive, new_names=dict.fromkeys(names, "merged"))


def test_damaged_file_publishes_no_table_and_the_restore_resumes(client, archive, table, tmp_path):
    back_up_table(client, archive, table)
    path = max(tmp_path.glob("backups/*/*.parquet"))
    content = path.read_bytes()
    path.write_bytes(content[:20] + bytes([content[20] ^ 1]) + content[21:])
    for action in (lambda: verify_backup(archive), lambda: restore_table(client, archive, table)):
        with pytest.raises(nyala.Error, match=f"{path.name} is damaged"):
            action()
    assert f"{table.name}_None" not in client.list_tables()
    path.write_bytes(content)
    assert list_rows(restore_table(client, archive, table)) == list_rows(table)
    with pytest.raises(nyala.AlreadyExists, match="NEW_NAME"):
        restore_table(client, archive, table)


def test_shards_survive_the_loss_of_a_server(start_cluster, run_nyala, tmp_path):
    cluster = start_cluster(master_count=1, tserver_count=4)

    def run_backup(command, *options, **keywords):
        uri = (tmp_path / "backups").as_uri()
        return run_nyala("backup", command, uri, *options, masters=cluster.masters, **keywords)

    with cluster.connect() as client:
        expected = [list_rows(create_filled_table(client, name)) for name in "ab"]
        assert "no complete backup" in run_backup("restore", exit_code=1).stderr
        run_backup("create", "--plan-only")
        run_backup("create", "--shard", "0/3")
        client.open_table("b").delete([{"id": key} for key in range(100)])
        cluster.kill("tserver-0")
        run_backup("create", "--shard", "1/3")
        report = json.loads(run_backup("create", "--json").stdout)
        assert [each["row_count"] for each in report["tables"]] == [100, 100]
        cluster.restart("tserver-0")
        for name in "ab":
            client.drop_table(name)
        run_backup("restore", "--shard", "1/2")
        assert not {"a", "b"} & set(client.list_tables())
        run_backup("restore")
        assert client.list_tables() == ["a", "b"]
        assert [list_rows(client.open_table(name)) for name in "ab"] == expected


@pytest.fixture
def s3_mock(monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required")
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    with run_s3_mock() as server:
        yield server


def test_s3_backups_resume_add_changes_and_detect_damage(client, run_nyala, table, s3_mock):
    uri = s3_mock.get_uri("nightly")
    create = ("backup", "create", uri, "--table", table.name, "--jobs=1")
    last_tablet_id = max(each["tablet_id"] for each in table.list_tablets())
    s3_mock.is_write_denied = lambda key: f"/{last_tablet_id}-" in key
    assert "ACCESS_DENIED" in run_nyala(*create, exit_code=1).stderr
    message = run_nyala("backup", "verify", uri, exit_code=1).stderr
    assert "no complete backup" in message and SECRET_KEY not in message

    s3_mock.is_write_denied = lambda key: False
    table.delete([{"id": 3}])
    run_nyala(*create)
    run_nyala(*create)
    file_keys = [key for key in s3_mock.objects if key.endswith(".parquet")]
    assert [key.split("/")[1] for key in file_keys] == 4 * ["000001"] + ["000002"]
    run_nyala("backup", "restore", uri, f"--table={table.name}={table.name}_s3")
    assert list_rows(client.open_table(f"{table.name}_s3")) == list_rows(table)

    s3_mock.objects[file_keys[0]] += b"x"
    assert "is damaged" in run_nyala("backup", "verify", uri, exit_code=1).stderr
    missing_uri = s3_mock.get_uri("nightly", bucket="missing")
    assert (
        "'missing'"
        in run_nyala("backup", "create", missing_uri, "--table", table.name, exit_code=1).stderr
    )


# The archive of 0.3.0 ends with an unfinished backup, whose number is not reused.
@pytest.mark.parametrize(("release", "next_number"), [("0.3.0", 4), ("0.4.0", 3), ("0.5.0", 3)])
def test_backups_of_each_release_restore_and_continue(
    client, table_name, tmp_path, release, next_number
):
    shutil.copytree(STORED_BACKUPS / release, tmp_path / "backups")
    archive = Archive(str(tmp_path / "backups"))
    assert verify_backup(archive).number == 2
    restore_backup(client, archive, new_names={"parcels": table_name})
    table = client.open_table(table_name)
    table.upsert([{"id": key, "count": 6} for key in (1, 15)])
    expected = {
        key: {"id": key, "label": f"n{key}", "count": 5, "note": "none"} for key in range(20)
    }
    expected[2] |= {"label": "changed", "count": 6, "note": None}
    assert list_rows(table) == [row for key, row in expected.items() if key not in (1, 15)]
    assert back_up_table(client, archive, table).number == next_number


@pytest.mark.parametrize("release", ["0.3.0", None])
def test_no_flipped_bit_in_a_manifest_changes_the_verified_rows(
    client, archive, table, tmp_path, release
):
    if release:
        shutil.copytree(STORED_BACKUPS / release, tmp_path / "backups")
    else:
        back_up_table(client, archive, table)
        table.update([{"id": 1, "count": -1}])
        back_up_table(client, archive, table)
    path = tmp_path / "backups/000002/manifest.json"
    content, expected = path.read_bytes(), archive.read_manifest(2)
    # Without a checksum, the restore compares the row counts, and file names must exist.
    unchecked = {
        "tables": {
            "parcels": {"parts": {"__all__": {"row_count": True, "deletions": {"row_count"}}}}
        }
    }
    for offset in range(len(content)):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << offset % 8
        path.write_bytes(damaged)
        with contextlib.suppress(nyala.Error, FileNotFoundError):
            actual = verify_backup(archive, 2, job_count=1)
            assert release, offset
            assert actual.model_dump(exclude=unchecked) == expected.model_dump(exclude=unchecked)


def test_base_from_another_series_is_refused(client, archive, table, tmp_path):
    back_up_table(client, Archive(str(tmp_path / "other")), table)
    table.update([{"id": 1, "count": -1}])
    back_up_table(client, archive, table)
    back_up_table(client, archive, table)
    shutil.rmtree(tmp_path / "backups/000001")
    shutil.copytree(tmp_path / "other/000001", tmp_path / "backups/000001")
    with pytest.raises(nyala.Error, match="another backup 1"):
        verify_backup(archive)
    assert back_up_table(client, archive, table).tables[table.name].base_number is None


@pytest.mark.parametrize("is_manifest_late", [False, True])
def test_files_of_a_deleted_backup_with_the_same_number_are_ignored(
    client, archive, table, tmp_path, is_manifest_late
):
    directory, deleted = tmp_path / "backups/000001", tmp_path / "deleted"
    back_up_table(client, archive, table)
    directory.rename(deleted)
    table.update([{"id": key, "count": -1} for key in range(100)])
    plan_backup(client, archive, [table.name])
    if is_manifest_late:
        create_backup(client, archive)
    shutil.copytree(
        deleted, directory, ignore=shutil.ignore_patterns("plan.json"), dirs_exist_ok=True
    )
    if not is_manifest_late:
        create_backup(client, archive)
    assert list_rows(restore_table(client, archive, table)) == list_rows(table)


def test_stalled_restore_cannot_change_the_published_table(client, archive, table, monkeypatch):
    back_up_table(client, archive, table)
    read_rows = TableReader.read_rows

    def publish_and_read_rows(reader, tablet_id):
        monkeypatch.undo()
        published = restore_table(client, archive, table)
        published.update([{"id": key, "count": -1} for key in range(100)])
        return read_rows(reader, tablet_id)

    monkeypatch.setattr(TableReader, "read_rows", publish_and_read_rows)
    names = {table.name: f"{table.name}_None"}
    with pytest.raises(nyala.Error):
        restore_backup(client, archive, None, names, Shard(0, 2), job_count=1)
    assert {row["count"] for row in list_rows(client.open_table(names[table.name]))} == {-1}


def test_stalled_restore_cannot_rename_the_published_table(client, archive, table, monkeypatch):
    back_up_table(client, archive, table)
    alter = nyala.Table.alter

    def publish_and_alter(handle, **steps):
        monkeypatch.undo()
        restore_table(client, archive, table)
        alter(handle, **steps)

    monkeypatch.setattr(nyala.Table, "alter", publish_and_alter)
    with pytest.raises(nyala.NotFound):
        restore_table(client, archive, table)
    assert list_rows(client.open_table(f"{table.name}_None")) == list_rows(table)


def test_restore_publishes_its_table_while_one_of_three_servers_is_down(
    start_cluster, archive, monkeypatch
):
    cluster = start_cluster(master_count=1, tserver_count=3)
    alter = nyala.Table.alter

    def count_live_servers():
        return sum(server["live"] for server in client.get_cluster_status()["tservers"])

    def kill_server_and_alter(handle, **steps):
        monkeypatch.undo()
        cluster.kill(cluster.list_processes("tserver")[0].name)
        wait_until(lambda: count_live_servers() == 2)
        alter(handle, **steps)

    with cluster.connect() as client:
        table = create_filled_table(client, "rows")
        back_up_table(client, archive, table)
        wait_for_witnesses(cluster)
        monkeypatch.setattr(nyala.Table, "alter", kill_server_and_alter)
        restored = restore_table(client, archive, table)
        assert list_rows(restored) == list_rows(table)
        assert restored.description.replication_factor == 3
        assert client.list_tables() == [table.name, restored.name]


def test_restore_depends_on_no_table_with_one_replica(client, archive, table, monkeypatch):
    back_up_table(client, archive, table)
    create_table, replication_factors = nyala.Client.create_table, set()

    def create_and_record_table(*arguments, **options):
        replication_factors.add(options["replication_factor"])
        return create_table(*arguments, **options)

    monkeypatch.setattr(nyala.Client, "create_table", create_and_record_table)
    restore_table(client, archive, table)
    assert replication_factors == {3}


def restart_cluster(cluster, copy_directory, change_directory):
    processes = cluster.list_processes()
    for process in processes:
        cluster.kill(process.name)
    for process in processes:
        change_directory(process.data_directory, copy_directory / process.name)
    for process in processes:
        process.spawn(find_executable("nyalad"), cluster.masters)


def restore_directory(current, copy):
    shutil.rmtree(current)
    copy.rename(current)


def test_backup_after_the_cluster_lost_writes_has_the_present_rows(
    start_cluster, archive, tmp_path
):
    cluster = start_cluster(master_count=1, tserver_count=3)
    with cluster.connect() as client:
        table = create_filled_table(client, "rows")
        restart_cluster(cluster, tmp_path, shutil.copytree)
        table.update([{"id": 1, "count": -1}])
        base = back_up_table(client, archive, table)
    restart_cluster(cluster, tmp_path, restore_directory)
    with cluster.connect() as client:
        table = client.open_table("rows")
        assert table.scan(timestamp=base.timestamp).count_rows() == 100  # Moves the clocks past it.
        parts = back_up_table(client, archive, table).tables["rows"].parts
        assert sum(part.is_full for part in parts.values()) == 1
        assert list_rows(restore_table(client, archive, table)) == list_rows(table)


def open_expired_token(token):
    raise nyala.SnapshotExpired("the timestamp is older than the history retention")


@pytest.mark.parametrize("is_incremental", [False, True])
def test_tablet_that_loses_writes_while_it_is_read_is_written_again(
    start_cluster, archive, tmp_path, monkeypatch, is_incremental
):
    cluster = start_cluster(master_count=1, tserver_count=3)
    write_file = creating._write_file

    def write_file_after_rollback(*arguments):
        monkeypatch.setattr(creating, "_write_file", write_file)
        restart_cluster(cluster, tmp_path, restore_directory)
        return write_file(*arguments)

    with cluster.connect() as client:
        table = client.create_table("rows", SIMPLE_SCHEMA, ["id"], hash_buckets=1)
        table.insert([{"id": 1}])
        if is_incremental:
            back_up_table(client, archive, table)
        restart_cluster(cluster, tmp_path, shutil.copytree)
        table.insert([{"id": 2}])
        monkeypatch.setattr(creating, "_write_file", write_file_after_rollback)
        with pytest.raises(nyala.Unavailable, match="changed while it was read"):
            back_up_table(client, archive, table)
        create_backup(client, archive)
        assert [row["id"] for row in list_rows(restore_table(client, archive, table))] == [1]


def test_lost_rows_are_detected_if_the_snapshot_expires_after_the_scan(
    client, archive, table, monkeypatch
):
    write_file = creating._write_file

    def write_incomplete_file(scan, *arguments):
        monkeypatch.setattr(client, "open_scan_token", open_expired_token)
        return write_file(table.scan(limit=1), *arguments)

    monkeypatch.setattr(creating, "_write_file", write_incomplete_file)
    plan_backup(client, archive, [table.name])
    with pytest.raises(nyala.Unavailable, match="changed while it was read"):
        create_backup(client, archive, Shard(0, 4))


@pytest.mark.parametrize("is_incremental", [False, True])
@pytest.mark.parametrize("is_read_after_rollback", [False, True])
def test_lost_update_is_detected_if_the_snapshot_expires_after_the_scan(
    start_cluster, archive, tmp_path, monkeypatch, is_read_after_rollback, is_incremental
):
    cluster = start_cluster(master_count=1, tserver_count=3)
    write_file = creating._write_file

    def write_file_after_rollback(scan, *arguments):
        if is_read_after_rollback:
            scan.to_arrow()  # Discards the page that the scan fetched when it was opened.
        restart_cluster(cluster, tmp_path, restore_directory)
        part = write_file(scan, *arguments)
        monkeypatch.setattr(client, "open_scan_token", open_unexpired_token)
        return part

    def open_unexpired_token(token):
        return (open_expired_token if token == plan.checksum_token else open_token)(token)

    with cluster.connect() as client:
        open_token = client.open_scan_token
        table = client.create_table("rows", SIMPLE_SCHEMA, ["id"], hash_buckets=1)
        table.insert([{"id": 1, "count": 1}])
        if is_incremental:
            back_up_table(client, archive, table)
        restart_cluster(cluster, tmp_path, shutil.copytree)
        table.update([{"id": 1, "count": 2}])
        monkeypatch.setattr(creating, "_write_file", write_file_after_rollback)
        (plan,) = plan_backup(client, archive).tables["rows"].planned_tablets.values()
        if is_read_after_rollback:
            with pytest.raises(nyala.Unavailable, match="changed while it was read"):
                create_backup(client, archive)
        else:
            create_backup(client, archive)
            assert [row["count"] for row in list_rows(restore_table(client, archive, table))] == [2]


@pytest.mark.parametrize("is_incremental", [False, True])
@pytest.mark.parametrize("version_column", [None, "name"])
@pytest.mark.parametrize("event", ["column_drop", "range_drop", "expiration"])
def test_tablet_is_kept_if_its_snapshot_becomes_unreadable_after_the_scan(
    client, archive, table_name, monkeypatch, event, version_column, is_incremental
):
    table = client.create_table(
        table_name,
        SIMPLE_SCHEMA,
        ["id"],
        hash_buckets=1,
        range_columns=["id"],
        ranges=[(0, 9)],
        version_column=version_column,
    )
    table.insert([{"id": 1, "name": "a", "count": 2}])
    if is_incremental:
        back_up_table(client, archive, table)
    table.insert([{"id": 2, "name": "a", "count": 3}])
    expected_rows = list_rows(table)
    write_file = creating._write_file

    def write_file_before_event(scan, *arguments):
        part = write_file(scan, *arguments)
        if "count" not in scan.schema.names:  # The scan of the deletes.
            return part
        if event == "column_drop":
            table.alter(drop_columns=["count"])
        elif event == "range_drop":
            table.alter(drop_ranges=[(0, 9)])
        else:
            monkeypatch.setattr(client, "open_scan_token", open_expired_token)
        return part

    monkeypatch.setattr(creating, "_write_file", write_file_before_event)
    back_up_table(client, archive, table)
    assert list_rows(restore_table(client, archive, table)) == expected_rows


def test_checksum_of_the_files_equals_that_of_the_servers(client, archive, table_name):
    random = Random(1)
    table, _ = create_all_types_table(client, table_name, random, row_count=3000)
    back_up_table(client, archive, table)
    added_fields = [
        (field.with_name(f"{field.name}_{index}"), value)
        for field, values in VALUES_BY_FIELD.items()
        for index, value in enumerate([None, *values])
    ]
    table.alter(
        add_columns=[field for field, _ in added_fields],
        defaults={field.name: value for field, value in added_fields if value is not None},
    )
    table.upsert(generate_all_types_rows(random, 100))
    table.delete([{"id": key} for key in range(50, 150)])
    back_up_table(client, archive, table)
    for number in (1, 2):
        reader = TableReader.create_readers(archive, archive.read_manifest(number))[table_name]
        assert [part.is_full for part in reader.table.parts.values()] == 4 * [number == 1]
        for tablet_id, part in reader.table.parts.items():
            assert compute_stored_checksum(reader, tablet_id) == (part.row_count, part.row_checksum)


def test_changes_to_a_lost_base_are_refused_if_the_snapshot_becomes_unreadable(
    start_cluster, archive, tmp_path, monkeypatch
):
    cluster = start_cluster(master_count=1, tserver_count=3)
    write_file = creating._write_file

    def write_file_and_drop_column(*arguments):
        part = write_file(*arguments)
        table.alter(drop_columns=["count"])
        return part

    with cluster.connect() as client:
        table = client.create_table("rows", SIMPLE_SCHEMA, ["id"], hash_buckets=1)
        table.insert([{"id": 1, "count": 1}])
        restart_cluster(cluster, tmp_path, shutil.copytree)
        table.update([{"id": 1, "count": 2}])
        base = back_up_table(client, archive, table)
    restart_cluster(cluster, tmp_path, restore_directory)
    with cluster.connect() as client:
        table = client.open_table("rows")
        assert table.scan(timestamp=base.timestamp).count_rows() == 1  # Moves the clocks past it.
        monkeypatch.setattr(creating, "_write_file", write_file_and_drop_column)
        with pytest.raises(nyala.Error, match="was dropped; pass --restart"):
            back_up_table(client, archive, table)


@pytest.mark.parametrize("column_name", [".source", "_is_deleted", "2"])
def test_any_column_name_can_be_backed_up_twice(client, archive, table, column_name):
    table.alter(rename_columns={"name": column_name})
    back_up_table(client, archive, table)
    table.update([{"id": 1, "count": -1}])
    back_up_table(client, archive, table)
    assert list_rows(restore_table(client, archive, table)) == list_rows(table)


def test_table_under_the_name_of_another_is_backed_up(client, archive, table, table_name):
    successor = create_filled_table(client, f"{table_name}_next")
    back_up_table(client, archive, successor)
    client.drop_table(table_name)
    successor.alter(new_name=table_name)
    back_up_table(client, archive, successor)
    assert list_rows(restore_table(client, archive, successor)) == list_rows(successor)


def test_rows_that_added_columns_made_oversized_are_restored(client, archive, table_name):
    schema = pa.schema([("id", pa.int64()), ("first", pa.binary()), ("second", pa.binary())])
    table = client.create_table(table_name, schema, ["id"], hash_buckets=2)

    def insert_row(key, slack_bytes, **cells):
        second = b"b" * (2**24 - slack_bytes)
        table.insert([{"id": key, "first": b"a" * 2**24, "second": second} | cells])

    insert_row(1, 100)
    table.alter(add_columns=[pa.field("note", pa.string())], defaults={"note": "x" * 200})
    insert_row(2, 100, note="own")
    table.insert([{"id": 3, "first": b"small"}])
    back_up_table(client, archive, table)
    table.alter(add_columns=[pa.field("tag", pa.string())], defaults={"tag": "y" * 200})
    back_up_table(client, archive, table)
    restored = restore_table(client, archive, table)
    assert restored.description.defaults == table.description.defaults
    assert restored.scan(ordered=True).to_arrow().equals(table.scan(ordered=True).to_arrow())


def test_range_that_is_replaced_during_the_planning_is_backed_up(
    client, archive, table, monkeypatch
):
    get_timestamp = nyala.Table.get_snapshot_timestamp
    bounds = table.description.ranges[0]

    def get_timestamp_and_replace_range(handle):
        monkeypatch.undo()
        timestamp = get_timestamp(handle)
        table.alter(drop_ranges=[bounds], add_ranges=[bounds])
        table.insert([{"id": 1, "count": -1}])
        return timestamp

    monkeypatch.setattr(nyala.Table, "get_snapshot_timestamp", get_timestamp_and_replace_range)
    back_up_table(client, archive, table)
    assert list_rows(restore_table(client, archive, table)) == list_rows(table)


@pytest.mark.parametrize(
    "alteration",
    [
        {"rename_columns": {"name": "label"}},
        {"rename_columns": {"name": "count", "count": "name"}},
        {"drop_columns": ["name"]},
        {"drop_columns": ["name"], "add_columns": [pa.field("name", pa.int8())]},
    ],
    ids=["rename", "exchange", "drop", "replacement"],
)
def test_columns_that_are_altered_during_the_planning_are_backed_up(
    client, archive, table, monkeypatch, alteration
):
    create_tokens = nyala.Scan._create_tokens_by_tablet_id

    def create_tokens_and_alter_table(scan):
        monkeypatch.undo()
        tokens = create_tokens(scan)
        table.alter(**alteration)
        return tokens

    monkeypatch.setattr(nyala.Scan, "_create_tokens_by_tablet_id", create_tokens_and_alter_table)
    first_schema = table.schema
    back_up_table(client, archive, table)
    assert table.schema != first_schema
    assert list_rows(restore_table(client, archive, table)) == list_rows(table)


def test_range_that_is_dropped_during_the_planning_is_reported(
    client, archive, table, run_nyala, monkeypatch
):
    get_timestamp = nyala.Table.get_snapshot_timestamp
    lower_bounds = iter(range(-100, 0))
    table.alter(drop_ranges=[(None, 50)], add_ranges=[(key, key + 1) for key in range(-100, -95)])

    def get_timestamp_and_drop_range(handle):
        timestamp, lower = get_timestamp(handle), next(lower_bounds)
        table.alter(drop_ranges=[(lower, lower + 1)])
        return timestamp

    monkeypatch.setattr(nyala.Table, "get_snapshot_timestamp", get_timestamp_and_drop_range)
    plan_backup(client, archive, [table.name])
    table.alter(drop_ranges=[(-96, -95)])
    output = run_nyala("backup", "create", archive.uri).stdout
    assert "range from ['-100'] to ['-99']" in output and "from ['-96'] to ['-95']" in output
    assert list_rows(restore_table(client, archive, table)) == list_rows(table)


def test_tablet_whose_changes_have_expired_is_stored_in_full(client, archive, table, monkeypatch):
    back_up_table(client, archive, table)
    table.update([{"id": 1, "count": -1}])
    plan = plan_backup(client, archive, [table.name]).tables[table.name]
    open_token = client.open_scan_token

    def open_unexpired_token(token):
        scan = open_token(token)
        if "_is_deleted" in scan.schema.names:
            raise nyala.SnapshotExpired("the start timestamp is older than the history retention")
        return scan

    monkeypatch.setattr(client, "open_scan_token", open_unexpired_token)
    assert plan.base_number == 1
    create_backup(client, archive)
    assert list_rows(restore_table(client, archive, table)) == list_rows(table)


def test_backup_of_all_tables_does_not_complete_one_of_some(client, archive, table):
    plan_backup(client, archive, [table.name], plan_only=False)
    with pytest.raises(nyala.InvalidArgument, match="other options"):
        plan_backup(client, archive)


def test_restore_continues_after_a_newer_backup_and_leaves_no_history(start_cluster, archive):
    with start_cluster(master_count=1, tserver_count=3).connect() as client:
        table = create_filled_table(client, "rows")
        client.create_table("scratch", SIMPLE_SCHEMA, ["id"], replication_factor=1)
        expected, names = list_rows(table), {"rows": "restored"}
        plan_backup(client, archive)
        create_backup(client, archive)
        restore_backup(client, archive, new_names=names, shard=Shard(0, 2))
        staged_tables = [each for each in client.describe_tables() if each.name[0] == "_"]
        assert [each.replication_factor for each in staged_tables] == [3, 3]
        timestamp = table.delete([{"id": 1}]).timestamp
        assert list(plan_backup(client, archive).tables) == ["rows", "scratch"]
        create_backup(client, archive)

        assert restore_backup(client, archive, new_names=names).number == 1
        assert client.list_tables() == ["restored", "rows", "scratch"]
        assert list_rows(client.open_table("restored")) == expected
        with pytest.raises(nyala.Error, match="scan at timestamp"):
            client.open_table("restored").scan(timestamp=timestamp)


def test_restored_table_remembers_deletes_of_keys_that_were_written_again(start_cluster, archive):
    with start_cluster(master_count=1, tserver_count=3, memory_limit="64MiB").connect() as client:
        table = client.create_table("versioned", SIMPLE_SCHEMA, ["id"], version_column="count")

        def flush_and_merge():
            for _ in range(100):
                table.upsert([{"id": 0, "name": "x" * 2**20, "count": 5}])

        table.delete([{"id": 1, "count": 10}])
        flush_and_merge()  # A merge supersedes this tombstone, and a flush the next.
        table.delete([{"id": 2, "count": 10}])
        plan = plan_backup(client, archive, [table.name])
        table.upsert([{"id": key, "count": 20} for key in (1, 2)])
        flush_and_merge()
        assert table.scan(["id"], timestamp=plan.timestamp).to_arrow()["id"].to_pylist() == [0]
        create_backup(client, archive)

        restored = restore_table(client, archive, table)
        restored.upsert([{"id": key, "count": 5} for key in (1, 2)])
        assert [row["id"] for row in list_rows(restored)] == [0]


@pytest.mark.parametrize("version_type", [pa.int64(), pa.decimal128(38, 0), pa.string()], ids=str)
def test_backup_stores_only_the_last_delete_of_a_key(client, archive, table_name, version_type):
    """A scan page cannot end within a key, so all of its deletes could exceed the frame limit."""
    schema = pa.schema([("id", pa.int64()), pa.field("version", version_type, False)])
    table = client.create_table(table_name, schema, ["id"], version_column="version")
    versions = sorted(pa.array(range(-300, 400, 50)).cast(version_type).to_pylist())
    for version in versions:
        table.delete([{"id": key, "version": version} for key in range(3)])
    backup = back_up_table(client, archive, table)
    reader = TableReader(archive, backup, table_name, archive.read_manifest)
    deletions = [
        (row["id"], row["version"])
        for tablet_id in reader.table.parts
        for rows in reader.read_deletions(tablet_id)
        for row in rows.to_pylist()
    ]
    assert sorted(deletions) == [(key, versions[-1]) for key in range(3)]


def test_restore_of_the_newest_backup_ignores_an_abandoned_one(client, archive, table):
    back_up_table(client, archive, table)
    back_up_table(client, archive, table)
    names = {table.name: f"{table.name}_restored"}
    restore_backup(client, archive, 1, names, Shard(0, 2))
    assert restore_backup(client, archive, new_names=names).number == 2


def test_series_that_release_0_3_0_has_continued_is_restored(client, archive, table):
    back_up_table(client, archive, table)
    backup = back_up_table(client, archive, table)
    backup.plan_id = backup.tables[table.name].base_plan_id = None
    archive.write_record(2, "manifest.json", backup)
    assert list_rows(restore_table(client, archive, table, 2)) == list_rows(table)


def test_restore_takes_only_the_deletes_of_its_own_backup(client, archive, table_name, tmp_path):
    """The base may have deletes that the cluster has lost since."""
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"], version_column="count")
    table.delete([{"id": 1, "count": 7}])
    back_up_table(client, archive, table)
    assert back_up_table(client, archive, table).tables[table_name].base_number == 1
    (base_deletions,) = tmp_path.glob("backups/000001/*.parquet")
    base_deletions.unlink()
    restored = restore_table(client, archive, table)
    restored.upsert([{"id": 1, "count": 6}])
    assert list_rows(restored) == []
