"""Every storable value is printed legibly, and its text reads back as the same value."""

import json
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest

from nyala.files.formatting import format_as_text, format_for_terminal
from nyala.files.spellings import Conventions
from nyala.files.text_columns import parse_column


@pytest.mark.parametrize(
    ("value", "data_type", "expected"),
    [
        (2**31 - 1, pa.date32(), "infinity"),
        (2**31 - 2, pa.date32(), "5881580-07-10"),
        (-(2**31), pa.date32(), "-5877641-06-23"),
        (2_932_897, pa.date32(), "10000-01-01"),
        (-719_529, pa.date32(), "-0001-12-31"),
        (1 - 2**63, pa.timestamp("us"), "-infinity"),
        (2**63 - 2, pa.timestamp("us"), "294247-01-10T04:00:54.775806"),
        (-(2**63), pa.timestamp("us", "Asia/Tokyo"), "-290308-12-21T19:59:05.224192Z"),
        (Decimal(0), pa.decimal128(20, 10), "0.0000000000"),
        (Decimal("-1.2e-9"), pa.decimal128(20, 10), "-0.0000000012"),
        (12345678901.5, pa.float64(), "12345678901.5"),
        (1e300, pa.float64(), "1e+300"),
    ],
)
def test_text_is_legible_and_exact(value, data_type, expected):
    values = pa.array([None, value], data_type)
    texts = format_as_text(values)
    assert texts.to_pylist() == [None, expected]
    assert parse_column(texts, pa.field("value", data_type), Conventions()) == (values, {})


def test_terminal_tells_null_from_similar_texts():
    texts = format_for_terminal(pa.array([None, "NULL", '"NULL"', "", "a ", "a b"]))
    assert texts == ["NULL", '"NULL"', '""NULL""', '""', '"a "', "a b"]


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("[DATE 'infinity', DATE '40000-02-29', NULL]", ["infinity", "40000-02-29", None]),
        ("[[], NULL, [1, 2]]", [[], None, [1, 2]]),
        ("MAP {1: {'a': 'x\"y'}, 2: NULL}", {"1": {"a": 'x"y'}, "2": None}),
        (
            "{'at': TIMESTAMP_NS '2027-01-02 03:04:05.123456789'}",
            {"at": "2027-01-02T03:04:05.123456789"},
        ),
        ("['nan'::DOUBLE, 1]", ["nan", 1.0]),
        ("[union_value(text := 'a')]", ["a"]),
    ],
)
def test_nested_value_is_json(expression, expected):
    rows = duckdb.sql(f"VALUES ({expression}), (NULL), ({expression})").to_arrow_table()
    null, text = format_as_text(rows[0].combine_chunks().slice(1)).to_pylist()
    assert (null, json.loads(text)) == (None, expected)


def test_json_escapes_control_characters_but_no_letters():
    texts = format_as_text(pa.array([["🦆", '"Zürich"', "\x1b\x9b"]]))
    assert texts.to_pylist() == [r'["🦆", "\"Zürich\"", "\u001b\u009b"]']


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet"])
def test_commands_keep_extreme_dates(run_nyala, client, table_name, tmp_path, suffix):
    rows = pa.table(
        {
            "id": [1],
            "day": pa.array([2**31 - 2], pa.date32()),
            "at": pa.array([2**63 - 1], pa.timestamp("us", "UTC")),
            "negative_year": pa.array([-(2**60)], pa.timestamp("us")),
            "negative_infinity": pa.array([1 - 2**63], pa.timestamp("us")),
        }
    )
    table = client.create_table(table_name, rows.schema, ["id"])
    table.insert(rows)
    for arguments in (["get", table_name, "id=1"], ["scan", table_name]):
        output = run_nyala("table", *arguments).stdout
        assert "5881580-07-10" in output and "infinity" in output
    run_nyala("table", "export", table_name, tmp_path / f"rows.{suffix}")
    table.delete([{"id": 1}])
    run_nyala("table", "import", table_name, tmp_path / f"rows.{suffix}")
    assert table.scan().to_arrow().cast(rows.schema) == rows
