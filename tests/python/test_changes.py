"""Version columns, and scans of changes."""

import random

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from support.tables import SIMPLE_SCHEMA, list_rows


def create_versioned_table(client, name):
    return client.create_table(name, SIMPLE_SCHEMA, ["id"], hash_buckets=2, version_column="count")


def test_newest_event_wins_in_any_order_and_after_flushes(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3, memory_limit="64MiB")
    generator = random.Random(1)
    events = [
        ({"id": generator.randrange(300), "name": "x" * 4000, "count": version}, version % 3 == 0)
        for version in range(1500)
    ]
    last_events = {row["id"]: (row, is_delete) for row, is_delete in events}
    expected = [row for _, (row, is_delete) in sorted(last_events.items()) if not is_delete]
    with cluster.connect() as client:
        table = create_versioned_table(client, "shipments")
        for round_index in range(3):
            generator.shuffle(events)
            with table.writer() as writer:
                for row, is_delete in events:
                    (writer.delete if is_delete else writer.upsert)([row])
            assert [row for row in list_rows(table) if row["id"] >= 0] == expected
            assert list(filter(None, table.get_many({"id": key} for key in range(300)))) == expected
            # More than the memtable budget, so that the next round meets only flushed rows.
            rows = [{"id": ~key, "name": "y" * 4000, "count": round_index} for key in range(4000)]
            table.upsert(rows)
        assert client.check_cluster(checksum=True)["checksum_mismatch_count"] == 0


def test_mirror_of_changes_ignores_the_same_replays_as_its_source(start_cluster):
    cluster = start_cluster(master_count=1, tserver_count=3, memory_limit="64MiB")
    generator = random.Random(2)
    with cluster.connect() as client:
        source, mirror = (create_versioned_table(client, name) for name in ("source", "mirror"))
        intervals, all_rows = [], []
        for round_index in range(4):
            start, expected = source.get_snapshot_timestamp(), {}
            with source.writer() as writer:
                for version in range(500 * round_index, 500 * (round_index + 1)):
                    row = {"id": generator.randrange(300), "name": "x" * 4000, "count": version}
                    is_delete = generator.random() < 0.5
                    (writer.delete if is_delete else writer.upsert)([row])
                    expected[row["id"]] = (version, is_delete)
                    all_rows.append(row)
            intervals.append((start, source.get_snapshot_timestamp(), expected))
            if round_index < 2:  # More than the memtable budget, which moves tombstones to history.
                source.upsert([{"id": ~key, "name": "y" * 4000, "count": 0} for key in range(4000)])
        for start, end, expected in intervals:
            changes = source.scan_changes(start, end).to_arrow()
            rows = changes.to_pylist()
            assert {row["id"]: (row["count"], row["_is_deleted"]) for row in rows} == expected
            is_deleted = pc.field("_is_deleted")
            mirror.upsert(changes.filter(~is_deleted).drop_columns("_is_deleted"))
            mirror.delete(changes.filter(is_deleted).drop_columns("_is_deleted"))
        mirror.upsert(all_rows)
        assert list_rows(mirror) == [row for row in list_rows(source) if row["id"] >= 0]


def test_change_has_the_version_of_a_row_that_was_deleted_without_one(client, table_name):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"], version_column="name")
    start = table.insert([{"id": 1, "name": "v1", "count": 7}]).timestamp
    table.delete([{"id": 1}])
    rows = table.scan_changes(start, columns=["count", "name"]).to_arrow().to_pylist()
    assert rows == [{"count": None, "name": "v1", "_is_deleted": True}]


def test_rules_of_each_operation(client, table_name):
    table = create_versioned_table(client, table_name)
    table.insert([{"id": 1, "name": "a", "count": 5}])
    for write in (table.insert, table.upsert, table.update, table.delete):
        write([{"id": 1, "name": "late", "count": 4}])
    assert list_rows(table) == [{"id": 1, "name": "a", "count": 5}]
    table.update([{"id": 1, "name": "tie", "count": 5}])
    assert table.get({"id": 1})["name"] == "tie"
    table.update([{"id": 1, "name": "no version"}])
    assert list_rows(table) == [{"id": 1, "name": "no version", "count": 5}]
    table.delete([{"id": 1}])
    table.alter(add_columns=[pa.field(f"c{index}", pa.int8()) for index in range(6)])
    table.upsert([{"id": 1, "count": 5}])
    assert table.get({"id": 1}) is None
    for write, row, message in [
        (table.upsert, {"id": 1}, "new version"),
        (table.upsert, {"id": 2, "count": None}, "not nullable"),
        (table.increment, {"id": 1, "count": 1}, "incremented"),
        (table.update, {"id": 1, "count": 6}, "id=1"),
        (table.delete, {"id": 1}, "id=1"),
    ]:
        with pytest.raises(nyala.RowErrors, match=message):
            write([row])
    table.insert([{"id": 1, "count": 6}])
    assert table.get({"id": 1})["name"] is None


def test_version_column_is_part_of_the_definition(client, table_name):
    for name, message in [("id", "primary key"), ("absent", "not in the schema")]:
        with pytest.raises(nyala.InvalidArgument, match=message):
            client.create_table(table_name, SIMPLE_SCHEMA, ["id"], version_column=name)
    table = create_versioned_table(client, table_name)
    with pytest.raises(nyala.InvalidArgument, match="cannot be dropped"):
        table.alter(drop_columns=["count"])
    table.alter(rename_columns={"count": "revision"})
    assert table.description.version_column == "revision"


def test_changes_are_the_last_state_of_each_key(client, table_name):
    table = client.create_table(
        table_name, SIMPLE_SCHEMA, ["id"], range_columns=["id"], range_splits=[3, 50]
    )
    start = table.insert([{"id": key, "name": "a", "count": 0} for key in range(9)]).timestamp
    table.increment([{"id": 1, "count": 1}] * 2)
    table.delete([{"id": 2}, {"id": 3}])
    end = table.insert([{"id": 3}]).timestamp
    table.delete([{"id": 1}])
    scan = table.scan_changes(start, end)
    expected = [
        {"id": 1, "name": "a", "count": 2, "_is_deleted": False},
        {"id": 2, "name": None, "count": None, "_is_deleted": True},
        {"id": 3, "name": None, "count": None, "_is_deleted": False},
    ]
    assert scan.to_arrow().sort_by("id").to_pylist() == expected
    assert scan.count_rows() == 3
    parts = [client.open_scan_token(token).to_arrow() for token in scan.to_tokens()]
    assert pa.concat_tables(parts).sort_by("id").to_pylist() == expected
    later_rows = table.scan_changes(end, columns=["id"]).to_arrow().to_pylist()
    assert later_rows == [{"id": 1, "_is_deleted": True}]
    with pytest.raises(nyala.InvalidArgument, match="after the end"):
        table.scan_changes(end, start)
    with pytest.raises(nyala.SnapshotExpired):
        table.scan_changes(0)
    table.alter(drop_ranges=[(50, None)])
    with pytest.raises(nyala.Error, match="dropped"):
        table.scan_changes(end)
    assert table.scan_changes(end, skip_dropped_ranges=True).count_rows() == 1
