"""Creating, altering and dropping tables, also behind another client's back."""

from datetime import date
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from support.tables import SIMPLE_SCHEMA, list_rows


@pytest.fixture
def table(client, table_name):
    table = client.create_table(
        table_name,
        SIMPLE_SCHEMA,
        ["id"],
        hash_buckets=2,
        range_columns=["id"],
        range_splits=[10],
        range_bounds=(0, 20),
    )
    table.insert([{"id": 1, "name": "a", "count": 1}, {"id": 11, "name": "b", "count": 2}])
    return table


@pytest.fixture
def stale_table(table, shared_cluster):
    """The same table in a client that has cached its schema and locations."""
    with shared_cluster.connect() as client:
        stale_table = client.open_table(table.name)
        list_rows(stale_table)
        yield stale_table


def test_create_list_and_drop(client, table, stale_table):
    assert table.name in client.list_tables()
    assert table.description.ranges == [(0, 10), (10, 20)]
    assert len(table.list_tablets()) == table.description.tablet_count == 4
    with pytest.raises(nyala.AlreadyExists, match=table.name):
        client.create_table(table.name, SIMPLE_SCHEMA, ["id"])
    client.drop_table(table.name)
    assert table.name not in client.list_tables()
    with pytest.raises(nyala.NotFound, match=table.name):
        client.open_table(table.name)
    new_table = client.create_table(table.name, SIMPLE_SCHEMA, ["id"])
    with pytest.raises(nyala.NotFound):
        stale_table.upsert([{"id": 1}])
    with pytest.raises(nyala.NotFound):
        stale_table.get({"id": 1})
    assert list_rows(new_table) == []


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"primary_key": []}, "key"),
        ({"primary_key": ["colour"]}, "colour"),
        ({"hash_columns": ["name"], "hash_buckets": 2}, "name"),
        ({"hash_columns": ["id"], "hash_buckets": -1}, "hash_buckets"),
        ({"range_columns": ["colour"]}, "colour"),
        ({"range_splits": [1]}, "range columns"),
        ({"range_columns": ["id"], "range_splits": ["one"]}, "id"),
        ({"range_columns": ["id"], "range_bounds": (5, 5)}, "range"),
        ({"defaults": {"count": "ten"}}, "count"),
        ({"defaults": {"colour": 1}}, "colour"),
        ({"schema": SIMPLE_SCHEMA.append(pa.field("tags", pa.list_(pa.int8())))}, "tags"),
        ({"schema": SIMPLE_SCHEMA.append(pa.field("name", pa.int8()))}, "name"),
    ],
)
def test_invalid_definition_is_refused(client, table_name, arguments, message):
    with pytest.raises(nyala.InvalidArgument, match=message):
        client.create_table(
            table_name, **{"schema": SIMPLE_SCHEMA, "primary_key": ["id"]} | arguments
        )
    assert table_name not in client.list_tables()


def test_ranges_of_several_columns(client, table_name):
    schema = pa.schema([("day", pa.date32()), ("city", pa.string())])
    split = (date(2024, 1, 1), "m")
    table = client.create_table(
        table_name, schema, schema.names, range_columns=schema.names, range_splits=[split]
    )
    table.insert([{"day": split[0], "city": city} for city in "amz"])
    table.alter(drop_ranges=[(None, split)])
    assert [row["city"] for row in list_rows(table)] == ["m", "z"]


def test_steps_apply_as_one(table, stale_table):
    table.alter(
        add_columns=[pa.field("note", pa.string(), nullable=False)],
        defaults={"note": "none"},
        drop_columns=["count"],
        rename_columns={"name": "title"},
        drop_ranges=[(0, 10)],
        add_ranges=[(20, None)],
    )
    stale_table.insert([{"id": 21, "title": "c", "note": "new"}])
    assert list_rows(stale_table) == [
        {"id": 11, "title": "b", "note": "none"},
        {"id": 21, "title": "c", "note": "new"},
    ]
    with pytest.raises(nyala.RowErrors) as raised:
        stale_table.insert([{"id": 2}])
    assert raised.value.errors[0].code is nyala.RowErrorCode.NO_RANGE


def test_failed_step_cancels_the_others(table):
    expected = table.description
    with pytest.raises(nyala.Error, match="colour"):
        table.alter(drop_ranges=[(0, 10)], drop_columns=["colour"])
    assert table.refresh() == expected
    assert len(list_rows(table)) == 2


def test_stale_client_sees_a_dropped_column_as_dropped(table, stale_table):
    table.alter(drop_columns=["count"])
    with pytest.raises(nyala.InvalidArgument, match="count"):
        stale_table.upsert([{"id": 1, "count": 5}])
    assert stale_table.get({"id": 1}) == {"id": 1, "name": "a"}


def test_stale_write_ignores_a_dropped_column_that_it_leaves_out(table, stale_table):
    table.alter(drop_columns=["count"])
    stale_table.upsert([{"id": 1, "name": "new"}])
    assert table.get({"id": 1}) == {"id": 1, "name": "new"}


def test_stale_scan_has_the_new_columns(table, stale_table):
    table.alter(add_columns=[pa.field("note", pa.string())], drop_columns=["count"])
    assert stale_table.scan().to_arrow().column_names == ["id", "name", "note"]


@pytest.mark.parametrize("operation", ["write", "filter"])
def test_stale_client_does_not_misread_a_replaced_column(table, stale_table, operation):
    table.alter(add_columns=[pa.field("price", pa.decimal128(10, 2))])
    stale_table.refresh()
    table.alter(drop_columns=["price"], add_columns=[pa.field("price", pa.decimal128(10, 4))])
    (stale_table if operation == "write" else table).update([{"id": 1, "price": Decimal("1.25")}])
    rows = stale_table.scan(["price"], pc.field("price") == Decimal("1.25")).to_arrow()
    assert rows.to_pylist() == [{"price": Decimal("1.25")}]


def test_scan_over_a_dropped_range_fails(table):
    scan = table.scan()
    scan.to_arrow()
    table.alter(drop_ranges=[(0, 10)])
    with pytest.raises(nyala.Error, match="dropped"):
        scan.to_arrow()


def test_rename_table(client, table, stale_table, table_name):
    table.alter(new_name=f"{table_name}_renamed")
    assert table_name not in client.list_tables()
    assert list_rows(client.open_table(f"{table_name}_renamed")) == list_rows(stale_table)
