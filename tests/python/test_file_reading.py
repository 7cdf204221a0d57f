"""Files as people save them give the same rows as a clean one, or a message with the cause."""

import gzip
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pytest

import nyala
from nyala.files.importing import infer_schema, open_source
from nyala.files.source import ReadOptions

CLEAN_CSV = (
    "id,zip_code,city,weight,shipped\n"
    "1,00123,Zürich,1234.5,2024-01-13\n"
    '2,04567,"Paris, TX",0.25,2024-02-03\n'
)
SCHEMA = pa.schema(
    [
        pa.field("id", pa.int64(), nullable=False),
        ("zip_code", pa.string()),
        ("city", pa.string()),
        ("weight", pa.float64()),
        ("shipped", pa.date32()),
    ]
)
EXPECTED_ROWS = [
    dict(zip(SCHEMA.names, values, strict=True))
    for values in [
        (1, "00123", "Zürich", 1234.5, date(2024, 1, 13)),
        (2, "04567", "Paris, TX", 0.25, date(2024, 2, 3)),
    ]
]


def replace_dates(first, second):
    return CLEAN_CSV.replace("2024-01-13", first).replace("2024-02-03", second)


SEMICOLON_CSV = CLEAN_CSV.replace(",", ";").replace("; TX", ", TX")
VARIANTS = {
    "clean": CLEAN_CSV,
    "semicolons": SEMICOLON_CSV,
    "padded cells": CLEAN_CSV.replace(",", ", ").replace(",  TX", ", TX"),
    "tabs": SEMICOLON_CSV.replace(";", "\t"),
    "bars": SEMICOLON_CSV.replace(";", "|"),
    "decimal commas": SEMICOLON_CSV.replace("1234.5", "1.234,5").replace("0.25", "0,25"),
    "thousands": CLEAN_CSV.replace("1234.5", '"1,234.50"'),
    "byte order mark": "\ufeff" + CLEAN_CSV,
    "crlf": CLEAN_CSV.replace("\n", "\r\n"),
    "cr": CLEAN_CSV.replace("\n", "\r"),
    "no final newline": CLEAN_CSV.rstrip(),
    "header case": CLEAN_CSV.replace("id,zip_code,city", "ID, Zip Code ,CITY"),
    "blank rows": "\n" + CLEAN_CSV.replace("\n", "\n\n,,,,\n  \n"),
    "title": "Shipments, 2024\n\n" + CLEAN_CSV,
    "padded title": "Shipments,,,,\n,,,,\n" + CLEAN_CSV,
    "separator hint": "sep=;\n" + SEMICOLON_CSV,
    "empty last column": CLEAN_CSV.replace("\n", ",\n"),
    "day first": replace_dates("13/01/2024", "03/02/2024"),
    "month first": replace_dates("1/13/2024", "2/3/2024"),
    "dotted dates": replace_dates("13.01.2024", "03.02.2024"),
    "month names": replace_dates("13-Jan-2024", '"February 3, 2024"'),
}


@pytest.fixture
def open_text(tmp_path):
    def open_new_file(text, name="rows.csv", **options):
        path = tmp_path / name
        path.write_bytes(text.encode() if isinstance(text, str) else text)
        return open_source(path, ReadOptions(**options), ["id"])

    return open_new_file


def read_source(source, schema=SCHEMA, defaults=None):
    """Returns the rows by position, and the rejections."""
    rows, rejections = {}, {}
    for chunk in source.read_chunks(schema, defaults or {}):
        rows.update(zip(chunk.positions, chunk.batch.to_pylist(), strict=True))
        rejections.update(chunk.rejections)
    return rows, rejections


def create_schema(data_type):
    return pa.schema([SCHEMA.field("id"), ("value", data_type)])


def create_column_text(texts, delimiter=";"):
    return f"id{delimiter}value\n" + "".join(f'1{delimiter}"{text}"\n' for text in texts)


@pytest.mark.parametrize("variant", VARIANTS)
def test_variant_gives_the_same_rows_and_types(open_text, variant):
    source = open_text(VARIANTS[variant])
    rows, rejections = read_source(source)
    assert (list(rows.values()), rejections) == (EXPECTED_ROWS, {})
    assert infer_schema([source], ["id"], {}).types == SCHEMA.types


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_other_encoding_needs_the_option(open_text, encoding):
    with pytest.raises(nyala.InvalidArgument, match="--encoding"):
        read_source(open_text(CLEAN_CSV.encode(encoding)))
    rows, _ = read_source(open_text(CLEAN_CSV.encode(encoding), encoding=encoding))
    assert list(rows.values()) == EXPECTED_ROWS


def test_compressed_file(open_text):
    rows, _ = read_source(open_text(gzip.compress(CLEAN_CSV.encode()), "rows.csv.gz"))
    assert list(rows.values()) == EXPECTED_ROWS


@pytest.mark.parametrize(
    ("text", "data_type", "option", "expected"),
    [
        ("01/02/2024", pa.date32(), {"date_format": "%d/%m/%Y"}, date(2024, 2, 1)),
        ("1/13/24", pa.date32(), {"date_format": "%m/%d/%y"}, date(2024, 1, 13)),
        ("1,234", pa.float64(), {"decimal_separator": ","}, 1.234),
        ("1,234", pa.int64(), {"decimal_separator": "."}, 1234),
        ("1.234", pa.float64(), {"decimal_separator": ","}, 1234.0),
    ],
)
def test_ambiguous_value_needs_an_option(open_text, text, data_type, option, expected):
    flag = "--" + next(iter(option)).replace("_", "-")
    with pytest.raises(nyala.InvalidArgument, match=f"'value'.*{text}.*{flag}"):
        read_source(open_text(create_column_text([text])), create_schema(data_type))
    rows, _ = read_source(open_text(create_column_text([text]), **option), create_schema(data_type))
    assert rows[2]["value"] == expected


def test_late_value_decides_the_whole_column(open_text, monkeypatch):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", 256)
    source = open_text(create_column_text(["01/02/2024"] * 200 + ["01/13/2024"]))
    assert read_source(source, create_schema(pa.date32()))[0][2]["value"] == date(2024, 1, 2)
    source = open_text(create_column_text(["123"] * 200 + ["00123"]))
    assert infer_schema([source], ["id"], {}) == create_schema(pa.string())


@pytest.mark.parametrize(
    ("text", "data_type", "expected"),
    [
        (" +5 ", pa.int8(), 5),
        ("5.0", pa.int8(), 5),
        ("N/A", pa.int8(), None),
        ("1 234,50", pa.decimal128(8, 2), Decimal("1234.5")),
        ("Yes", pa.bool_(), True),
        ("20240113", pa.date32(), date(2024, 1, 13)),
        ("2024-01-13 00:00:00", pa.date32(), date(2024, 1, 13)),
        ("1/13/2024 12:05 AM", pa.timestamp("us"), datetime(2024, 1, 13, 0, 5)),
        ("2024-01-13 1:05 +01", pa.timestamp("us", "UTC"), datetime(2024, 1, 13, 0, 5, tzinfo=UTC)),
        ("2024-01-13 01:00", pa.timestamp("us", "CET"), datetime(2024, 1, 13, tzinfo=UTC)),
    ],
)
def test_spelling_is_understood(open_text, text, data_type, expected):
    result = read_source(open_text(create_column_text([text])), create_schema(data_type))
    assert result == ({2: {"id": 1, "value": expected}}, {})


@pytest.mark.parametrize(
    ("text", "data_type"),
    [
        ("1.5", pa.int64()),
        ("128", pa.int8()),
        ("1e40", pa.float32()),
        ("1e999999999999999999999", pa.float64()),
        ("0.005", pa.decimal128(8, 2)),
        ("1000000", pa.decimal128(8, 2)),
        ("-", pa.float64()),
        ("maybe", pa.bool_()),
        ("2024-02-30", pa.date32()),
        ("2024-01-13 10:00", pa.date32()),
        ("2024-01-13 10:00:00.0000001", pa.timestamp("us")),
        ("2024-01-13 10:00+02:00", pa.timestamp("us")),
        ("2024-10-27 02:30", pa.timestamp("us", "Europe/Berlin")),
        ("not base64", pa.binary()),
    ],
)
def test_value_that_would_change_is_rejected(open_text, text, data_type):
    rows, rejections = read_source(open_text(create_column_text([text])), create_schema(data_type))
    assert rows == {}
    assert "'value'" in rejections[2]


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (["1", "NA", "-7"], pa.int64()),
        (["1", "2.5", "1e-05"], pa.float64()),
        (["true", "FALSE"], pa.bool_()),
        (["2024-01-13", "2024-01-13 10:00"], pa.timestamp("us")),
        (["2024-01-13T10:00:00Z", "2024-01-13 10:00+02:00"], pa.timestamp("us", "UTC")),
        (["+4912345"], pa.string()),
        (["12E45"], pa.string()),
        (["0x10"], pa.string()),
        (["9223372036854775808"], pa.string()),
        (["1234567890123456789", "0.5"], pa.string()),
        (["123456789012.123456789"], pa.string()),
        (["192.168.100.100"], pa.string()),
        (["NA", ""], pa.string()),
    ],
)
def test_inferred_type_loses_nothing(open_text, texts, expected):
    source = open_text(create_column_text(texts))
    assert infer_schema([source], ["id"], {}) == create_schema(expected)


@pytest.mark.parametrize("chunk_bytes", [64, 1 << 20])
def test_csv_positions_count_every_row(open_text, monkeypatch, chunk_bytes):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", chunk_bytes)
    lines, expected_rejections = ["Title", "id,value"], []
    for position in range(3, 400):
        kind = position * position % 11
        lines.append({0: "", 1: "x,1", 3: "1,2,3", 4: "7"}.get(kind, f'{position},"a\nb"'))
        expected_rejections += [position] if kind in (1, 3, 4) else []
    rows, rejections = read_source(open_text("\n".join(lines)), create_schema(pa.string()))
    assert rows and all(row["id"] == position for position, row in rows.items())
    assert sorted(rejections) == expected_rejections


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "no header"),
        ("1,a\n2,b\n", "no header"),
        ("id,colour\n1,red\n", "colour"),
        ("id,city,City\n1,a,b\n", "twice"),
        ("id,,city\n1,x,a\n", "column 2"),
        ('id,city\n1,"Bern\n2,Basel\n', "quote"),
    ],
)
def test_unusable_csv_names_the_cause(open_text, text, message):
    with pytest.raises(nyala.InvalidArgument, match=message):
        read_source(open_text(text))


def test_quote_inside_an_unquoted_cell_is_text(open_text, monkeypatch):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", 16)
    rows, _ = read_source(open_text('id,city\n1,5" pipe\n' + "2,b\n" * 50))
    assert [row["city"] for row in rows.values()] == ['5" pipe'] + ["b"] * 50


QUOTED_CSV = '"id","value"\r\n"1",""\r\n"2","a ""b"",\nc"\r\n'


@pytest.mark.parametrize(
    ("text", "options", "expected_value"),
    [
        (QUOTED_CSV, {}, None),
        (QUOTED_CSV.replace('","', '"|"'), {}, None),
        (QUOTED_CSV, {"quoted_empty": "text"}, ""),
        (QUOTED_CSV.replace('"1"', "1"), {}, ""),
        (QUOTED_CSV.replace('"1"', "1"), {"quoted_empty": "null"}, None),
        (QUOTED_CSV + '"3",\r\n', {}, ""),  # This file has another spelling of null.
    ],
)
def test_quoted_empty_cell(open_text, monkeypatch, text, options, expected_value):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", 8)
    rows, _ = read_source(open_text(text, **options), create_schema(pa.string()))
    assert rows[2] == {"id": 1, "value": expected_value}


@pytest.mark.parametrize(
    "fields",
    [
        [("id", pa.string()), ("value", pa.string())],  # An export of it quotes every cell.
        [("id", pa.int64()), pa.field("value", pa.string(), nullable=False)],
    ],
)
def test_quoted_empty_cell_stays_text(open_text, fields):
    rows, _ = read_source(open_text(QUOTED_CSV), pa.schema(fields))
    assert rows[2]["value"] == ""


@pytest.mark.parametrize("text", ["id,city", "id,city\n"])
def test_header_without_rows(open_text, text):
    assert read_source(open_text(text)) == ({}, {})


@pytest.mark.parametrize("chunk_bytes", [8, 1 << 20])
def test_json_lines(open_text, monkeypatch, chunk_bytes):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", chunk_bytes)
    lines = [
        '\ufeff{"id": 1, "value": 12345678901234567890.12}',
        "",
        '{"id": "3", "value": null}',
        '{"id": 4}',
        '{"id": 5, "value": 1.005}',
        '{"id": 6',
        "[7]",
        '{"ID": 8, "Value": 1}',
        "null",
    ]
    source = open_text("\r\n".join(lines), "rows.jsonl")
    rows, rejections = read_source(
        source, create_schema(pa.decimal128(30, 2)), {"value": Decimal(9)}
    )
    assert all(row["id"] == position for position, row in rows.items())
    assert [row["value"] for row in rows.values()] == [
        Decimal("12345678901234567890.12"),
        None,
        9,
        1,
    ]
    assert sorted(rejections) == [5, 6, 7, 9]


@pytest.mark.parametrize("first_line", ["", "\n"], ids=["fast path", "slow path"])
@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (["1", "null"], pa.int64()),
        (["1", "2.5"], pa.float64()),
        (['"nan"', "2.5"], pa.float64()),
        (['"1"'], pa.string()),
        (['"2024-01-13"'], pa.date32()),
        (["null", '"2024-01-13"'], pa.date32()),
        (["9007199254740993", "0.5"], pa.string()),
        (["0.1234567890123456789"], pa.string()),
    ],
)
def test_inferred_json_type_loses_nothing(open_text, first_line, texts, expected):
    text = first_line + "".join(f'{{"id": 1, "value": {text}}}\n' for text in texts)
    assert infer_schema([open_text(text, "rows.jsonl")], ["id"], {}) == create_schema(expected)


def test_json_strings_stay_text(open_text):
    text = '{"id": 1, "code": "123", "day": "2024-01-13", "ok": true, "tags": [1, {"a": 2.5}]}\n'
    source = open_text(text, "rows.jsonl")
    schema = infer_schema([source], ["id"], {})
    assert list(read_source(source, schema)[0][1].values()) == [
        *(1, "123", date(2024, 1, 13), True, '[1, {"a": 2.5}]')
    ]


def test_json_without_a_valid_line_names_the_cause(open_text):
    source = open_text('{"id": 1}\r{"id": 2}\r', "rows.jsonl")
    with pytest.raises(nyala.InvalidArgument, match=r"line 1: it is not a JSON object.*line feed"):
        infer_schema([source], ["id"], {})
