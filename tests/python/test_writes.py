"""The write operations, their inputs and their errors."""

import pickle
import random
import subprocess
import sys
import types
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from decimal import Decimal

import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import nyala
from nyala.table import MAX_CACHED_READER_COUNT
from support.tables import (
    ALL_TYPES_SCHEMA,
    SIMPLE_SCHEMA,
    VALUES_BY_FIELD,
    assert_same_rows,
    generate_all_types_rows,
    list_rows,
)


@pytest.fixture
def table(client, table_name):
    return client.create_table(
        table_name, SIMPLE_SCHEMA, ["id"], hash_buckets=4, defaults={"count": 10}
    )


@pytest.mark.parametrize("as_arrow", [False, True])
def test_all_types_are_read_back(client, table_name, as_arrow):
    rows = generate_all_types_rows(random.Random(1), 200)
    expected = pa.Table.from_pylist(rows, ALL_TYPES_SCHEMA)
    table = client.create_table(table_name, ALL_TYPES_SCHEMA, ["id"], hash_buckets=3)
    table.insert(expected if as_arrow else rows)
    assert table.schema == ALL_TYPES_SCHEMA
    assert_same_rows(table.scan().to_arrow(), expected)
    found_rows = table.get_many([{"id": row["id"]} for row in rows])
    assert_same_rows(pa.Table.from_pylist(found_rows, ALL_TYPES_SCHEMA), expected)


@pytest.mark.parametrize(
    "field", [each for each in VALUES_BY_FIELD if not pa.types.is_floating(each.type)], ids=str
)
def test_key_types_keep_their_order(client, table_name, field):
    keys = pa.table({"key": pa.array(VALUES_BY_FIELD[field], field.type)})
    table = client.create_table(table_name, keys.schema, ["key"], hash_buckets=2)
    table.insert(keys)
    assert table.scan(ordered=True).to_arrow()["key"] == keys.sort_by("key")["key"]
    assert None not in table.get_many(keys)


def test_write_while_another_thread_imports_pandas(table, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, "pandas", types.ModuleType("pandas"))
        table.insert([{"id": 1}])
    assert table.get({"id": 1}) is not None


def test_operations_keep_omitted_columns(table):
    table.insert([{"id": 1, "name": "a"}, {"id": 2, "name": "b", "count": 2}, {"id": 3}])
    table.upsert([{"id": 1, "count": 5}, {"id": 4, "name": "d"}])
    table.update([{"id": 2, "name": None}])
    table.increment([{"id": 1, "count": 3}, {"id": 1, "count": -1}])
    table.delete([{"id": 3}])
    assert list_rows(table) == [
        {"id": 1, "name": "a", "count": 7},
        {"id": 2, "name": None, "count": 2},
        {"id": 4, "name": "d", "count": 10},
    ]
    assert table.get({"id": 3}) is None
    assert table.get_many([{"id": 3}, {"id": 2}]) == [None, {"id": 2, "name": None, "count": 2}]


def test_get_of_many_keys_keeps_their_order_and_indexes(table):
    ids = random.Random(1).sample(range(10_000), 10_000)
    table.upsert([{"id": key, "count": key} for key in ids if key % 7])
    keys = [{"id": key} for key in ids]
    counts = [row and row["count"] for row in table.get_many(keys)]
    assert counts == [key if key % 7 else None for key in ids]
    with pytest.raises(nyala.InvalidArgument, match="key 10000"):
        table.get_many([*keys, {"id": None}])


def test_rejected_rows_do_not_affect_the_others(table):
    table.insert([{"id": 1}])
    rows = [{"id": 1}, {"id": 2}, {"id": 3, "count": 1.5}, {"name": "no key"}, {"id": 2}, {"id": 4}]
    with pytest.raises(nyala.RowErrors, match=table.name) as raised:
        table.insert(rows)
    assert [error.index for error in raised.value.errors] == [0, 2, 3, 4]
    assert raised.value.errors[0].code is nyala.RowErrorCode.KEY_EXISTS
    assert "count" in raised.value.errors[1].message
    assert "id" in raised.value.errors[2].message
    snapshot = table.scan(["id"], timestamp=raised.value.timestamp, ordered=True)
    assert snapshot.to_arrow()["id"].to_pylist() == [1, 2, 4]
    assert pickle.loads(pickle.dumps(raised.value)).errors == raised.value.errors


@pytest.mark.parametrize("operation", ["update", "increment", "delete"])
def test_missing_key_is_rejected(table, operation):
    with pytest.raises(nyala.RowErrors) as raised:
        getattr(table, operation)([{"id": 1, "count": 1}])
    assert raised.value.errors[0].code is nyala.RowErrorCode.KEY_NOT_FOUND


def test_increment_does_not_overflow(table):
    table.insert([{"id": 1, "count": 2**31 - 1}])
    with pytest.raises(nyala.RowErrors, match="count"):
        table.increment([{"id": 1, "count": 1}])
    assert table.get({"id": 1})["count"] == 2**31 - 1


@pytest.mark.parametrize("rows", [[{"id": 1, "colour": 1}], pa.table({"id": [1], "colour": [1]})])
def test_unknown_column_refuses_the_write(table, rows):
    with pytest.raises(nyala.InvalidArgument, match="colour"):
        table.upsert(rows)
    assert list_rows(table) == []


def test_writes_with_more_column_sets_than_the_cache_holds(client, table_name):
    names = [f"column_{index}" for index in range(MAX_CACHED_READER_COUNT + 1)]
    schema = pa.schema([(name, pa.int64()) for name in ["id", *names]])
    table = client.create_table(table_name, schema, ["id"])
    for offset in (0, 1000):
        values = {name: offset + index for index, name in enumerate(names)}
        for name, value in values.items():
            table.upsert([{"id": 1, name: value}])
        assert table.get({"id": 1}) == {"id": 1} | values


@pytest.mark.parametrize("rows", [5, "text", {"id": 1}, [1], pa.array([1])])
def test_malformed_rows_are_refused(table, rows):
    with pytest.raises(nyala.InvalidArgument):
        table.upsert(rows)


def test_empty_write_succeeds(table):
    table.upsert([])
    table.upsert(SIMPLE_SCHEMA.empty_table())
    assert table.get_many([]) == []


COLUMNS = {"id": [1, 2], "name": ["a", None], "count": [3, None]}


@pytest.mark.parametrize(
    "rows",
    [
        pa.table(COLUMNS),
        pa.record_batch(COLUMNS),
        pa.record_batch(COLUMNS).to_struct_array(),
        pa.table({name: [values[0], *values] for name, values in COLUMNS.items()}).slice(1),
        pa.table(COLUMNS | {"name": pa.array(COLUMNS["name"]).dictionary_encode()}),
        pa.table(COLUMNS | {"id": pa.array(COLUMNS["id"], pa.uint8())}),
        pd.DataFrame(COLUMNS),
        pd.DataFrame(COLUMNS, index=[7, 3]),
        pd.DataFrame(COLUMNS).set_index("id"),
        pl.DataFrame(COLUMNS),
        pl.DataFrame(COLUMNS).cast({"name": pl.Categorical}),
    ],
    ids=lambda rows: f"{type(rows).__module__}.{type(rows).__name__}",
)
def test_arrow_inputs_give_the_same_rows(table, rows):
    table.insert(rows)
    assert list_rows(table) == pa.table(COLUMNS).to_pylist()


@pytest.mark.parametrize(
    ("data_type", "values", "expected"),
    [
        (pa.int8(), pa.array([5, 128]), 5),
        (pa.int64(), pa.array([5, 2**63], pa.uint64()), 5),
        (pa.int64(), pa.array([5.0, 5.5]), 5),
        (pa.float64(), pa.array([5, 2**53 + 1]), 5.0),
        (pa.float32(), pa.array([1.5, 1 / 3]), 1.5),
        (pa.decimal128(5, 2), pa.array([5, 1000]), Decimal(5)),
        (pa.decimal128(5, 2), pa.array([Decimal("1.5"), Decimal("1.005")]), Decimal("1.5")),
        (pa.timestamp("us"), pa.array([0, 1], pa.timestamp("ns")), datetime(1970, 1, 1)),
        (pa.timestamp("us"), pa.array([0, 2**62], pa.timestamp("s")), datetime(1970, 1, 1)),
    ],
)
def test_arrow_value_that_would_change_is_rejected(client, table_name, data_type, values, expected):
    table = client.create_table(table_name, pa.schema({"id": pa.int64(), "v": data_type}), ["id"])
    with pytest.raises(nyala.RowErrors) as raised:
        table.insert(pa.table({"id": [0, 1], "v": values}))
    assert [error.index for error in raised.value.errors] == [1]
    assert list_rows(table) == [{"id": 0, "v": expected}]


def test_writer_keeps_the_order_per_key(table):
    with table.writer(max_pending_bytes=4096) as writer:
        futures = [
            writer.upsert([{"id": key, "count": version} for key in range(20)])
            for version in range(300)
        ]
    assert all(future.done() for future in futures)
    assert {row["count"] for row in list_rows(table)} == {299}
    snapshot = table.scan(["count"], timestamp=futures[150].result().timestamp).to_arrow()
    assert min(snapshot["count"].to_pylist()) >= 150


def test_writer_raises_only_the_errors_that_no_future_reported(table):
    table.insert([{"id": 1}])
    with table.writer() as writer, pytest.raises(nyala.RowErrors):
        writer.insert([{"id": 1}]).result()
    with pytest.raises(nyala.RowErrors), table.writer() as writer:
        writer.insert([{"id": 1}])
        writer.insert([{"id": 2}])
    assert table.get({"id": 2}) is not None


def test_process_exits_while_daemon_threads_write(table, shared_cluster):
    script = """
import sys, threading, time, nyala
table = nyala.connect(sys.argv[1]).open_table(sys.argv[2])
def write_forever():
    while True:
        table.upsert([{"id": 1}])
for _ in range(4):
    threading.Thread(target=write_forever, daemon=True).start()
time.sleep(0.2)
"""
    subprocess.run([sys.executable, "-c", script, shared_cluster.masters, table.name], check=True)


def test_threads_share_a_table(table):
    table.insert([{"id": key, "count": 0} for key in range(4)])
    with ThreadPoolExecutor(8) as executor:
        list(
            executor.map(lambda index: table.increment([{"id": index % 4, "count": 1}]), range(800))
        )
    assert [row["count"] for row in list_rows(table)] == [200] * 4


@pytest.mark.parametrize(
    ("column_zone", "row_zone", "is_accepted"),
    [
        ("Europe/Berlin", None, False),
        (None, "Europe/Berlin", False),
        ("Europe/Berlin", "Asia/Tokyo", True),
        ("UTC", None, True),
        (None, "UTC", True),
    ],
)
def test_arrow_timestamps_keep_their_meaning(
    client, table_name, column_zone, row_zone, is_accepted
):
    schema = pa.schema([("id", pa.int64()), ("time", pa.timestamp("us", column_zone))])
    table = client.create_table(table_name, schema, ["id"])
    rows = pa.table({"id": [1], "time": pa.array([1000], pa.timestamp("us", row_zone))})
    if is_accepted:
        table.insert(rows)
        assert table.scan().to_arrow()["time"][0].value == 1000
    else:
        with pytest.raises(nyala.InvalidArgument, match=r"'time'.*time zone"):
            table.insert(rows)
        assert table.scan().count_rows() == 0


def test_unknown_time_zone_creates_no_table(client, table_name):
    schema = pa.schema([("id", pa.int64()), ("time", pa.timestamp("us", "Mars/Base"))])
    with pytest.raises(nyala.InvalidArgument, match="Mars/Base"):
        client.create_table(table_name, schema, ["id"])
    assert table_name not in client.list_tables()
