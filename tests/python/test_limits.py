"""The limits of docs/schema-design.md: input at a limit works, and input past it is refused."""

import pyarrow as pa
import pytest

import nyala

BLOB_SCHEMA = pa.schema([("key", pa.string()), *((name, pa.binary()) for name in "abc")])


def create_wide_schema(column_count):
    return pa.schema((f"c{index}", pa.int32()) for index in range(column_count))


def test_key_cell_and_row_sizes(client, table_name):
    table = client.create_table(table_name, BLOB_SCHEMA, ["key"])
    largest_cell = bytes(16 << 20)
    rows = [
        {"key": "k" * 32000},
        {"key": "k" * (33 << 10)},
        {"key": "cell", "a": largest_cell},
        {"key": "large cell", "b": largest_cell + b"x"},
        {"key": "large row", "a": largest_cell, "b": largest_cell, "c": b"x"},
    ]
    with pytest.raises(nyala.RowErrors) as raised:
        table.insert(rows)
    messages = {error.index: error.message for error in raised.value.errors}
    assert list(messages) == [1, 3, 4]
    assert str(32 << 10) in messages[1]
    assert str(16 << 20) in messages[3]
    assert str(32 << 20) in messages[4]
    assert table.get({"key": "cell"})["a"] == largest_cell
    assert table.scan(ordered=True).to_arrow()["key"].to_pylist() == ["cell", "k" * 32000]


def test_column_count(client, table_name):
    with pytest.raises(nyala.InvalidArgument, match="1000"):
        client.create_table(table_name, create_wide_schema(1001), ["c0"])
    table = client.create_table(table_name, create_wide_schema(1000), ["c0"])
    row = {f"c{index}": index for index in range(1000)}
    table.insert([row])
    assert table.scan().to_arrow().to_pylist() == [row]


def test_name_length(client, table_name):
    schema = create_wide_schema(1)
    client.create_table(table_name.ljust(256, "x"), schema, ["c0"])
    with pytest.raises(nyala.InvalidArgument, match="256"):
        client.create_table(table_name.ljust(257, "x"), schema, ["c0"])
    with pytest.raises(nyala.InvalidArgument, match="256"):
        client.create_table(table_name, schema.append(pa.field("x" * 257, pa.int8())), ["c0"])


def test_large_batch_is_split(client, table_name):
    table = client.create_table(table_name, BLOB_SCHEMA, ["key"])
    row_count = 2400
    table.insert(
        pa.table({"key": list(map(str, range(row_count))), "a": [bytes(64 << 10)] * row_count})
    )
    assert table.scan([]).count_rows() == row_count
    assert None not in table.get_many([{"key": str(index)} for index in range(row_count)])
    client.drop_table(table_name)
