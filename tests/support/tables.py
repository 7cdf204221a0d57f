"""A table with every column type and its extreme values, and exact comparison of tables."""

import math
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal

import pyarrow as pa

import nyala

SIMPLE_SCHEMA = pa.schema([("id", pa.int64()), ("name", pa.string()), ("count", pa.int32())])

FLOATS = [0.0, -0.0, 1.5, -2.25, 1.0, math.nan, math.inf, -math.inf]
VALUES_BY_FIELD = {
    pa.field("flag", pa.bool_()): [True, False],
    pa.field("tiny", pa.int8()): [-128, 127, 0, 1, -1],
    pa.field("small", pa.int16()): [-32768, 32767, 0, 7],
    pa.field("medium", pa.int32()): [-(2**31), 2**31 - 1, 0, 1000],
    pa.field("large", pa.int64()): [-(2**63), 2**63 - 1, 0, 2**53, 2**53 + 1, -5],
    pa.field("single", pa.float32()): [*FLOATS, 0.1, 2.0**127],
    pa.field("wide", pa.float64()): [*FLOATS, 0.1, 1e308, 5e-324, 1 / 3],
    pa.field("label", pa.string()): [
        *("", " ", "a", "ab", "Zürich", "東京", "😀", "00123", "NULL", 'say "hi", twice', "a\0b"),
        *("two\r\nlines", "=1+1", "'=quoted", "-5", "'", "back\\slash"),
    ],
    pa.field("payload", pa.binary()): [b"", b"\0", b"\0\0", b"\xff\xfe", b"a", b"\xfb\xff"],
    pa.field("day", pa.date32()): [date.min, date.max, date(1970, 1, 1), date(2024, 2, 29)],
    pa.field("local_time", pa.timestamp("us")): [
        *(datetime.min, datetime.max),
        *(datetime(1969, 12, 31, 23, 59, 59, 999999), datetime(2024, 3, 31, 2, 30)),
    ],
    pa.field("instant", pa.timestamp("us", "Europe/Berlin")): [
        datetime(1970, 1, 1, tzinfo=UTC),
        datetime(2024, 10, 27, 0, 30, tzinfo=UTC),
        datetime(2024, 10, 27, 1, 30, tzinfo=UTC),
        datetime(2024, 6, 1, 12, 0, 0, 1, tzinfo=timezone(timedelta(hours=-7))),
    ],
    pa.field("price", pa.decimal128(12, 2)): [
        Decimal(text) for text in ("0.00", "-0.01", "19.99", "9999999999.99", "-9999999999.99")
    ],
    pa.field("exact", pa.decimal128(38, 10)): [
        Decimal(text) for text in ("0E-10", "1E-10", "9" * 28 + "." + "9" * 10, "-" + "1" * 28)
    ],
}
ALL_TYPES_SCHEMA = pa.schema([pa.field("id", pa.int64(), nullable=False), *VALUES_BY_FIELD])


def generate_all_types_rows(random, row_count):
    return [
        {"id": index}
        | {field.name: random.choice([*values, None]) for field, values in VALUES_BY_FIELD.items()}
        for index in range(row_count)
    ]


def create_all_types_table(client, name, random, row_count=400):
    """Returns the table and a local copy of its rows."""
    rows = pa.Table.from_pylist(generate_all_types_rows(random, row_count), ALL_TYPES_SCHEMA)
    table = client.create_table(name, ALL_TYPES_SCHEMA, ["id"], hash_buckets=4)
    table.insert(rows)
    return table, rows


def list_rows(table):
    return table.scan(ordered=True).to_arrow().to_pylist()


def assert_same_rows(actual, expected, key="id"):
    """Compares Arrow tables in any row order. NaN equals NaN, and -0.0 differs from 0.0."""
    assert actual.schema.names == expected.schema.names
    assert actual.schema.types == expected.schema.types
    assert actual.num_rows == expected.num_rows
    actual, expected = actual.sort_by(key), expected.sort_by(key)
    for name, data_type in zip(actual.schema.names, actual.schema.types, strict=True):
        comparable_type = pa.string() if pa.types.is_floating(data_type) else data_type
        assert actual[name].cast(comparable_type) == expected[name].cast(comparable_type), name


def list_error_codes(write, *arguments, **options):
    """Calls `write`, and returns the code of each rejected row by its index."""
    try:
        write(*arguments, **options)
    except nyala.RowErrors as error:
        return {each.index: each.code for each in error.errors}
    return {}
