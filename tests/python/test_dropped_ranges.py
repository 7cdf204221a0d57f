"""Exports and backups of a table that loses a range while they read it."""

import json

import pyarrow.parquet as pq
import pytest

import nyala
from nyala.backup import Archive, create_backup, plan_backup, restore_backup
from nyala.cli.table_files import export_table
from support.tables import SIMPLE_SCHEMA

OLD_ROW_COUNT = 100  # Of 1 MiB each, which is more than a scan reads ahead.
OLD_RANGE = (None, OLD_ROW_COUNT)
NEW_KEYS = [OLD_ROW_COUNT, OLD_ROW_COUNT + 1]


@pytest.fixture
def table(client, table_name):
    table = client.create_table(
        table_name, SIMPLE_SCHEMA, ["id"], range_columns=["id"], range_splits=[OLD_ROW_COUNT]
    )
    table.insert([{"id": key} for key in NEW_KEYS])
    return table


@pytest.fixture
def expiring_table(table, monkeypatch):
    """Its first range is dropped after the first batch of a scan."""
    table.insert([{"id": key, "name": "x" * 2**20} for key in range(OLD_ROW_COUNT)])
    read_batches = nyala.Scan.to_batches

    def read_batches_and_drop_range(scan):
        monkeypatch.setattr(nyala.Scan, "to_batches", read_batches)
        batches = read_batches(scan)
        yield next(batches)
        table.alter(drop_ranges=[OLD_RANGE])
        yield from batches

    monkeypatch.setattr(nyala.Scan, "to_batches", read_batches_and_drop_range)
    return table


def test_export_restarts_at_a_new_snapshot(shared_cluster, expiring_table, tmp_path, capsys):
    path = str(tmp_path / "rows.parquet")
    arguments = [expiring_table.name, path, "--json", "--masters", shared_cluster.masters]
    export_table.main(arguments, standalone_mode=False)
    output = capsys.readouterr()
    assert "was dropped" in output.err
    result = json.loads(output.out)
    assert result["row_count"] == len(NEW_KEYS)
    assert pq.read_table(path)["id"].to_pylist() == NEW_KEYS
    assert expiring_table.scan(timestamp=result["timestamp"]).count_rows() == len(NEW_KEYS)


def test_export_of_a_given_snapshot_fails_and_keeps_the_file(run_nyala, table, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("earlier export")
    timestamp = str(table.get_snapshot_timestamp())
    table.alter(drop_ranges=[OLD_RANGE])
    result = run_nyala("table", "export", table.name, path, "--timestamp", timestamp, exit_code=1)
    assert "was dropped" in result.stderr and "leave out --timestamp" in result.stderr
    assert path.read_text() == "earlier export"


def test_backup_leaves_out_the_range_that_it_is_reading(client, expiring_table, tmp_path):
    archive, name = Archive(str(tmp_path)), expiring_table.name
    plan_backup(client, archive, [name])
    create_backup(client, archive, job_count=1)
    restore_backup(client, archive, new_names={name: f"{name}_restored"})
    restored = client.open_table(f"{name}_restored")
    assert restored.scan().to_arrow()["id"].to_pylist() == NEW_KEYS
    assert restored.description.ranges == [(OLD_ROW_COUNT, None)]


def test_backup_is_planned_again_after_a_drop(client, table, tmp_path, monkeypatch):
    get_timestamp = nyala.Table.get_snapshot_timestamp

    def get_timestamp_and_drop_range(table):
        monkeypatch.setattr(nyala.Table, "get_snapshot_timestamp", get_timestamp)
        timestamp = get_timestamp(table)
        table.alter(drop_ranges=[OLD_RANGE])
        return timestamp

    monkeypatch.setattr(nyala.Table, "get_snapshot_timestamp", get_timestamp_and_drop_range)
    archive = Archive(str(tmp_path))
    plan_backup(client, archive, [table.name])
    assert create_backup(client, archive).tables[table.name].row_count == len(NEW_KEYS)
