"""Change streams through the Python package and the command line."""

import contextlib
import itertools
import json
import random
import signal
from collections import Counter
from datetime import datetime, timedelta
from decimal import Decimal
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest

import nyala
from support.changes import read_until_resolved
from support.tables import ALL_TYPES_SCHEMA, SIMPLE_SCHEMA, generate_all_types_rows


@pytest.fixture
def table(client, table_name):
    return client.create_table(table_name, SIMPLE_SCHEMA, ["id"], hash_buckets=4)


def make_version(key, timestamp, count=None, is_deleted=False):
    row = {"id": key, "name": None, "count": count}
    return row | {"_timestamp": timestamp, "_is_deleted": is_deleted}


def test_every_version_arrives_in_order_with_its_timestamp(table):
    start = table.insert([{"id": 1, "count": 0}]).timestamp
    expected = [
        make_version(1, table.update([{"id": 1, "count": count}]).timestamp, count)
        for count in range(1, 50)
    ]
    expected.append(make_version(1, table.delete([{"id": 1}]).timestamp, is_deleted=True))
    expected.append(make_version(1, table.insert([{"id": 1, "count": 7}]).timestamp, 7))
    with table.stream_changes(start) as stream:
        assert stream.resolved_timestamp == start
        assert read_until_resolved(stream, expected[-1]["_timestamp"]) == expected
    assert list(stream) == []


def test_default_start_is_the_time_of_the_call(table):
    table.insert([{"id": 1}])
    stream = table.stream_changes()
    end = table.insert([{"id": 2}]).timestamp
    assert read_until_resolved(stream, end) == [make_version(2, end)]


def test_all_types_equal_a_scan(client, table_name):
    table = client.create_table(table_name, ALL_TYPES_SCHEMA, ["id"], hash_buckets=3)
    stream = table.stream_changes()
    end = table.insert(generate_all_types_rows(random.Random(1), 300)).timestamp
    batches = []
    while stream.resolved_timestamp < end:
        batches.append(stream.read_batch().rows)
        batches[-1].validate(full=True)
    rows = pa.Table.from_batches(batches).sort_by("id").drop(["_timestamp", "_is_deleted"])
    assert repr(rows.to_pylist()) == repr(table.scan(ordered=True).to_arrow().to_pylist())


def test_deletes_have_their_versions(client, table_name):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"], version_column="count")
    stream = table.stream_changes()
    first = table.delete([{"id": 1, "count": 5}]).timestamp
    table.upsert([{"id": 1, "count": 4}])
    second = table.upsert([{"id": 1, "count": 6}]).timestamp
    third = table.delete([{"id": 1, "count": 9}]).timestamp
    assert read_until_resolved(stream, third) == [
        make_version(1, first, 5, is_deleted=True),
        make_version(1, second, 6),
        make_version(1, third, 9, is_deleted=True),
    ]


@pytest.mark.parametrize("partitioning", [{"hash_buckets": 4}, {"range_columns": ["id"]}])
def test_consumers_keep_their_keys_across_splits_and_cursors(
    shared_cluster, client, table_name, partitioning
):
    table = client.create_table(table_name, SIMPLE_SCHEMA, ["id"], **partitioning)
    streams = [table.stream_changes(consumer_index=index, consumer_count=3) for index in range(3)]
    end = table.insert([{"id": key} for key in range(600)]).timestamp
    key_lists = [sorted(row["id"] for row in read_until_resolved(each, end)) for each in streams]
    assert sorted(key for keys in key_lists for key in keys) == list(range(600))
    assert min(map(len, key_lists)) > 100
    for key in (100, 300, 301):
        table.split_tablet({"id": key})
    end = table.delete([{"id": key} for key in range(600)]).timestamp
    with shared_cluster.connect() as other_client:
        for stream, keys in zip(streams, key_lists, strict=True):
            resumed = other_client.open_table(table_name).stream_changes(cursor=stream.cursor)
            for each in (stream, resumed):
                assert sorted(row["id"] for row in read_until_resolved(each, end)) == keys


def test_rows_of_an_atomic_key_have_one_consumer(client, table_name):
    table = client.create_table(
        table_name, SIMPLE_SCHEMA, ["id", "count"], atomic_key_columns=["id"], range_columns=["id"]
    )
    stream = table.stream_changes(consumer_count=2)
    end = table.insert([{"id": index // 5, "count": index} for index in range(500)]).timestamp
    assert set(Counter(row["id"] for row in read_until_resolved(stream, end)).values()) == {5}


def test_alterations_precede_the_rows_that_follow_them(client, table_name):
    table = client.create_table(
        table_name, SIMPLE_SCHEMA, ["id"], range_columns=["id"], range_splits=[100]
    )
    stream = table.stream_changes()
    read_until_resolved(stream, table.insert([{"id": 1}]).timestamp)
    table.alter(drop_ranges=[(None, 100)], drop_columns=["name"])
    table.alter(add_ranges=[(0, 100)], add_columns=[pa.field("note", pa.string())])
    end = table.insert([{"id": 1, "note": "new"}]).timestamp
    events = []
    while stream.resolved_timestamp < end:
        batch = stream.read_batch()
        assert batch.rows.schema.names[:-2] == batch.description.schema.names
        events += [(each.lower, each.upper) for each in batch.dropped_ranges]
        events += batch.rows.to_pylist()
    row = {"id": 1, "count": None, "note": "new", "_timestamp": end, "_is_deleted": False}
    assert events == [(None, 100), row]
    client.drop_table(table_name)
    with pytest.raises(nyala.NotFound):
        list(stream)


def test_interrupted_read_loses_no_batch(table):
    stream = table.stream_changes(resolved_interval=3600)

    def interrupt(*arguments):
        raise KeyboardInterrupt

    previous_handler = signal.signal(signal.SIGALRM, interrupt)
    with pytest.raises(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0.5)
        list(stream)
    signal.signal(signal.SIGALRM, previous_handler)
    timestamp = table.insert([{"id": 1}]).timestamp
    rows = next(batch.rows for batch in stream if batch.rows.num_rows)
    assert rows.to_pylist() == [make_version(1, timestamp)]


def test_interrupted_conversion_loses_no_batch(table, monkeypatch):
    stream = table.stream_changes()
    convert_batch, calls = stream._convert_batch, itertools.count()

    def interrupt_every_other_call(native):
        if next(calls) % 2 == 0:
            raise KeyboardInterrupt
        return convert_batch(native)

    monkeypatch.setattr(stream, "_convert_batch", interrupt_every_other_call)
    end = table.insert([{"id": key} for key in range(50)]).timestamp
    keys = []
    while stream.resolved_timestamp < end:
        with contextlib.suppress(KeyboardInterrupt):
            keys += stream.read_batch().rows["id"].to_pylist()
    assert sorted(keys) == list(range(50))


def test_invalid_arguments_are_refused(client, table, table_name):
    cursor = table.stream_changes(consumer_index=1, consumer_count=2).cursor
    for arguments, message in [
        ({"cursor": cursor[:-1]}, "damaged"),
        ({"cursor": b""}, "bytes"),
        ({"cursor": cursor, "start_timestamp": 1}, "not both"),
        ({"cursor": cursor, "consumer_count": 3}, "consumer 1 of 2"),
        ({"consumer_index": 2, "consumer_count": 2}, "below the count"),
        ({"consumer_count": 0}, "consumer_count"),
        ({"start_timestamp": -1}, "start_timestamp"),
        ({"start_timestamp": 2**62}, "ahead"),
        ({"resolved_interval": 0}, "resolved_interval"),
    ]:
        with pytest.raises(nyala.InvalidArgument, match=message):
            table.stream_changes(**arguments)
    with pytest.raises(nyala.SnapshotExpired):
        table.stream_changes(1)
    other_table = client.create_table(
        f"{table_name}_other",
        SIMPLE_SCHEMA.append(pa.field("_timestamp", pa.int64())),
        ["id"],
        history_retention=timedelta(hours=1),
    )
    with pytest.raises(nyala.InvalidArgument, match="another table"):
        other_table.stream_changes(cursor=cursor)
    with pytest.raises(nyala.InvalidArgument, match="'_timestamp'"):
        other_table.stream_changes()


def test_closing_the_client_ends_the_stream(shared_cluster, table):
    with shared_cluster.connect() as other_client:
        stream = other_client.open_table(table.name).stream_changes()
    with pytest.raises(nyala.Error, match="closed"):
        stream.read_batch()


@pytest.mark.parametrize(
    "key",
    [
        {"data": b"\xff\x00"},
        {"time": datetime(2027, 1, 1, tzinfo=ZoneInfo("Europe/Oslo")), "price": Decimal("1.50")},
    ],
)
def test_command_spells_a_dropped_bound_like_a_key(client, table_name, run_nyala, key):
    names, values = list(key), tuple(key.values())
    bound = values if len(values) > 1 else values[0]
    schema = pa.Table.from_pylist([key]).schema
    table = client.create_table(
        table_name, schema, names, range_columns=names, range_splits=[bound]
    )
    options = ["--start-timestamp", table.insert([key]).timestamp - 1]
    table.alter(drop_ranges=[(None, bound)])
    options += ["--until-timestamp", table.get_snapshot_timestamp()]
    drop, row = map(
        json.loads, run_nyala("table", "changes", table_name, *options).stdout.splitlines()
    )
    expected = [row[name] for name in names]
    assert drop["_dropped_range"] == [None, expected if len(names) > 1 else expected[0]]


def test_command_continues_from_its_cursor_file(table, run_nyala, tmp_path):
    options = ["--start-timestamp", table.get_snapshot_timestamp()]
    options += ["--cursor-file", tmp_path / "cursor"]
    for key in (1, 2):
        end = table.insert([{"id": key, "name": "Zürich"}]).timestamp
        result = run_nyala("table", "changes", table.name, *options, "--until-timestamp", end)
        expected = make_version(key, end) | {"name": "Zürich"}
        assert list(map(json.loads, result.stdout.splitlines())) == [expected]
