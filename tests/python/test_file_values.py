"""An import stores each value unchanged or rejects it, whatever else its block or directory has."""

import json
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import nyala
from nyala.files.formatting import format_as_text
from nyala.files.importing import infer_schema, open_sources
from nyala.files.parquet_batches import read_batches
from nyala.files.partitions import list_data_files
from nyala.files.source import GENERATED_KEY, ReadOptions

SPARK_VERSION = {"org.apache.spark.version": "4.3.0"}


def read_chunks(path, data_type=None, defaults=None, key=("id",), **options):
    sources = open_sources(list_data_files(path), ReadOptions(**options), key)
    schema = infer_schema(sources, key, {"v": data_type} if data_type else {})
    return [chunk for source in sources for chunk in source.read_chunks(schema, defaults or {})]


def read_values(path, data_type=None, **options):
    """Returns the values of the column `v`, and the messages of the rejections."""
    chunks = read_chunks(path, data_type, **options)
    values = [value for chunk in chunks for value in chunk.batch["v"].to_pylist()]
    return values, [each.message for chunk in chunks for each in chunk.rejections]


@pytest.fixture(params=["csv", "json", "irregular json", "escaped json key"])
def write_number(request, tmp_path):
    def write_file(text):
        name, contents = {
            "csv": ("a.csv", f"id,v\n1,{text}\n"),
            "json": ("a.jsonl", f'{{"id": 1, "v": {text}}}\n'),
            "irregular json": ("a.jsonl", f'\n{{"id": 1, "v": {text}}}\n'),
            "escaped json key": ("a.jsonl", f'{{"id": 1, "\\u0076": {text}}}\n'),
        }[request.param]
        (tmp_path / name).write_text(contents)
        return tmp_path

    return write_file


def write_parquet(directory, values, metadata=None, **options):
    table = pa.table({"id": range(len(values)), "v": values}, metadata=metadata)
    pq.write_table(table, directory / "a.parquet", **options)
    return directory


@pytest.mark.parametrize(
    ("text", "data_type"),
    [
        ("400000000000000000000", pa.decimal128(38, 18)),
        ("410", pa.decimal128(38, 37)),
        (str(2**128 + 1), pa.decimal128(38, 0)),
        ("0." + "1" * 55, pa.decimal128(18, 6)),
        ("1e-99999999", pa.decimal128(10, 2)),
        ("16777217", pa.float32()),
        ("1234567.89", pa.float32()),
        ("1e-50", pa.float32()),
        ("1e50", pa.float32()),
        ("9007199254740993", pa.float64()),
        ("1e-400", pa.float64()),
    ],
)
def test_number_that_would_change_is_rejected(write_number, text, data_type):
    values, rejections = read_values(write_number(text), data_type)
    assert values == [] and "cannot hold" in rejections[0]


@pytest.mark.parametrize(
    ("text", "data_type", "expected"),
    [
        ("0.10000000000000001", pa.float64(), 0.1),
        ("1.000000000000000056e-01", pa.float64(), 0.1),
        ("0.30000000000000004", None, 0.1 + 0.2),
        ("0.100000001", pa.float32(), pa.scalar(0.1, pa.float32()).as_py()),
        ("0e-99999999", pa.decimal128(10, 2), 0),
        ("1." + "0" * 90, pa.decimal128(10, 2), 1),
        ("1e20", pa.decimal128(38, 2), Decimal("1e20")),
        ("99999999999999.99", None, "99999999999999.99"),
        ("999999999.99999999", None, "999999999.99999999"),
        ("9007199254740993.0", None, "9007199254740993.0"),
        ("1e-400", None, "1e-400"),
    ],
)
def test_number_is_kept(write_number, text, data_type, expected):
    assert read_values(write_number(text), data_type) == ([expected], [])


def test_hexadecimal_integer_is_rejected(tmp_path):
    (tmp_path / "a.csv").write_text("id,v\n1,0xFF\n")
    assert read_values(tmp_path, pa.int8())[0] == []


@pytest.mark.parametrize("data_type", [None, pa.decimal128(10, 3)])
def test_decimal_comma_applies_to_every_block(tmp_path, monkeypatch, data_type):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", 8)
    (tmp_path / "a.tsv").write_text("id\tv\n1\t1.234,5\n" + "2\t3.750\n" * 9)
    assert read_values(tmp_path, data_type) == ([1234.5] + [3750] * 9, [])


@pytest.mark.parametrize("separator", [None, ","])
def test_decimal_comma_applies_only_to_json_strings(tmp_path, separator):
    (tmp_path / "a.jsonl").write_text('{"id": 1, "v": 1.125}\n{"id": 2, "v": "2,5"}\n{"id": 3}\n')
    result = read_values(tmp_path, pa.float64(), defaults={"v": 1.375}, decimal_separator=separator)
    assert result == ([1.125, 2.5, 1.375], [])


@pytest.mark.parametrize("data_type", [pa.float64(), pa.decimal128(8, 3)])
def test_decimal_comma_applies_to_a_json_string_without_a_comma(tmp_path, data_type):
    (tmp_path / "a.jsonl").write_text('{"id": 1, "v": "1.125"}\n')
    assert read_values(tmp_path, data_type, decimal_separator=",") == ([1125], [])


@pytest.mark.parametrize(
    "text",
    [
        "6.1.7601",
        "5.1.2600",
        "10.0.2000",
        "2024.1.3",
        "13-2-4711",
        "4711-2-3",
        "2027-01-13 08:00-12:00",
    ],
)
def test_version_number_stays_text(tmp_path, text):
    (tmp_path / "a.csv").write_text(f"id,v\n1,{text}\n")
    assert read_values(tmp_path) == ([text], [])


def test_decimal_comma_of_another_file_makes_a_point_ambiguous(tmp_path):
    (tmp_path / "a.csv").write_text("id\tv\n1\t1.234,5\n2\t2.500\n")
    (tmp_path / "b.csv").write_text("id\tv\n3\t2.500\n4\t750\n")
    with pytest.raises(nyala.InvalidArgument, match=r"b\.csv.*a\.csv.*--decimal-separator"):
        read_values(tmp_path)
    assert read_values(tmp_path, decimal_separator=",") == ([1234.5, 2500, 2500, 750], [])
    (tmp_path / "a.csv").write_text("id\tv\n1\t1.5\n")
    assert read_values(tmp_path) == ([1.5, 2.5, 750], [])


@pytest.mark.parametrize(
    ("text", "data_type", "nearest"),
    [
        ("1000000100", pa.float32(), 1000000128),
        ("-1000000100.00", pa.float32(), -1000000128),
        ("1152921504606847000", pa.float64(), 2**60),
    ],
)
def test_whole_number_that_a_float_would_round_is_rejected(write_number, text, data_type, nearest):
    values, rejections = read_values(write_number(text), data_type)
    assert values == [] and "--round-whole-numbers" in rejections[0]
    assert read_values(write_number(text), data_type, round_whole_numbers=True) == ([nearest], [])
    exported_text = format_as_text(pa.array([float(nearest)], data_type))[0].as_py()
    for float_text in (exported_text, f"{Decimal(text):.1f}"):
        assert read_values(write_number(float_text), data_type) == ([nearest], [])


def test_most_common_currency_is_that_of_all_files(tmp_path):
    (tmp_path / "a.csv").write_text("id,V\n1,€7\n")
    (tmp_path / "b.jsonl").write_text('{"id": 2, "v": "$5"}\n{"id": 3, "v": "$6"}\n')
    values, rejections = read_values(tmp_path, pa.int64())
    assert values == [5, 6] and "in $" in rejections[0]


def test_text_file_widens_the_type_of_a_parquet_file(tmp_path):
    (write_parquet(tmp_path, [54321]) / "b.csv").write_text("id,v\n2,00123\n")
    assert read_values(tmp_path) == (["54321", "00123"], [])


def test_spelling_of_a_path_does_not_change_the_rows(tmp_path, monkeypatch):
    directory = tmp_path / "depot=7"
    (directory / "x=1").mkdir(parents=True)
    (directory / "a.csv").write_text("v\n5\n")
    (tmp_path / "link").symlink_to(directory)
    monkeypatch.chdir(directory)
    paths = [directory / "a.csv", "a.csv", "x=1/../a.csv", "../link/a.csv"]
    rows = [read_chunks(Path(path), key=GENERATED_KEY)[0].batch.to_pylist() for path in paths]
    assert rows == [rows[0]] * 4 and rows[0][0]["depot"] == 7


def test_column_with_a_name_like_the_generated_key(tmp_path):
    (tmp_path / "a.csv").write_text("file_id,Row Number\n7,8\n")
    (row,) = read_chunks(tmp_path, key=GENERATED_KEY)[0].batch.to_pylist()
    assert (row["file_id"], row["Row Number"], row["_row_number"]) == (7, 8, 2)
    (tmp_path / "a.csv").write_text("v,_row_number\n7,8\n")
    with pytest.raises(nyala.InvalidArgument, match=r"'_row_number'.*--primary-key"):
        read_chunks(tmp_path, key=GENERATED_KEY)


def test_parquet_bytes_are_text_or_rejected(tmp_path):
    values, rejections = read_values(write_parquet(tmp_path, [b"Oslo", b"\xff", None]), pa.string())
    assert values == ["Oslo", None] and "UTF-8" in rejections[0]


def test_nested_times_keep_their_precision_and_unit(tmp_path):
    data_type = pa.struct(
        {"a": pa.duration("ms"), "b": pa.map_(pa.string(), pa.list_(pa.timestamp("ns")))}
    )
    values = pa.array([None, {"a": 5, "b": [("k", [1001, None, 0]), ("l", None)]}, {}], data_type)
    write_parquet(tmp_path, values, use_deprecated_int96_timestamps=True)
    times = ["1970-01-01T00:00:00.000001001", None, "1970-01-01T00:00:00"]
    assert [each and json.loads(each) for each in read_values(tmp_path)[0]] == [
        None,
        {"a": "5 ms", "b": {"k": times, "l": None}},
        {"a": None, "b": None},
    ]


@pytest.mark.parametrize(
    ("expression", "expected"),
    [("[INTERVAL 90 MINUTE]", '["1:30:00"]'), ("['infinity'::TIMESTAMP_NS]", '["infinity"]')],
)
def test_nested_duckdb_value(tmp_path, expression, expected):
    duckdb.sql(f"COPY (SELECT 1 AS id, {expression} AS v) TO '{tmp_path}/a.parquet'")
    assert read_values(tmp_path) == ([expected], [])


@pytest.mark.parametrize(
    ("expression", "message"), [("[1, 2]::INT[2]", "fixed-size array"), ("3::VARIANT", "VARIANT")]
)
def test_unreadable_parquet_column_is_named(tmp_path, expression, message):
    rows = f"FROM (VALUES (1, {expression}), (2, NULL)) rows(id, v)"
    duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/a.parquet'")
    with pytest.raises(nyala.InvalidArgument, match=f"'v'.*a.parquet.*{message}"):
        read_values(tmp_path)


def test_pandas_period_needs_an_integer_column(tmp_path):
    periods = pd.period_range("2027-01", periods=1, freq="M")
    pd.DataFrame({"id": [1], "v": periods}).to_parquet(tmp_path / "a.parquet")
    with pytest.raises(nyala.InvalidArgument, match=r"periods.*--column v:int64"):
        read_values(tmp_path)
    assert read_values(tmp_path, pa.int64()) == ([684], [])


@pytest.mark.parametrize(
    ("values", "spark_type", "expected"),
    [
        ([5], "interval day to second", "5 us"),
        ([[14]], {"type": "array", "elementType": "interval year to month"}, '["14 months"]'),
    ],
)
def test_spark_interval_keeps_its_unit(tmp_path, values, spark_type, expected):
    schema_text = json.dumps({"fields": [{"name": "v", "type": spark_type}]})
    write_parquet(tmp_path, values, {"org.apache.spark.sql.parquet.row.metadata": schema_text})
    assert read_values(tmp_path) == ([expected], [])


@pytest.mark.parametrize(
    ("values", "marker"),
    [
        ([date(1500, 3, 1), date(1582, 10, 15)], "legacyDateTime"),
        ([[date(2027, 1, 1), date(1, 1, 1)], []], "legacyDateTime"),
        ([datetime(year, 1, 1, tzinfo=UTC) for year in (1899, 1900)], "legacyDateTime"),
        ([datetime(year, 1, 1) for year in (1, 2027)], "legacyINT96"),
    ],
)
def test_old_time_in_the_legacy_calendar_is_rejected(tmp_path, values, marker):
    options = {"use_deprecated_int96_timestamps": marker == "legacyINT96"}
    all_values, rejections = read_values(write_parquet(tmp_path, values, SPARK_VERSION, **options))
    assert not rejections
    write_parquet(tmp_path, values, SPARK_VERSION | {f"org.apache.spark.{marker}": ""}, **options)
    values, rejections = read_values(tmp_path)
    assert values == all_values[1:] and "legacy calendar" in rejections[0]


def test_int96_beside_a_categorical_column(tmp_path):
    times = pa.array(range(300), pa.timestamp("us"))
    table = pa.table({"id": range(300), "v": times, "c": pa.array("abc" * 100).dictionary_encode()})
    pq.write_table(table, tmp_path / "a.parquet", flavor="spark", row_group_size=100)
    assert read_values(tmp_path) == (times.to_pylist(), [])


@pytest.mark.parametrize("is_nested", [False, True])
def test_repeated_long_values_are_decoded_in_small_batches(tmp_path, monkeypatch, is_nested):
    monkeypatch.setattr("nyala.files.parquet_batches.MAX_DECODED_BYTES", 1 << 20)
    texts = [None] * 2000 + ["a"] + ["b" * 10_000] * 2000
    write_parquet(tmp_path, [each and [each] for each in texts] if is_nested else texts)
    row_counts = [len(chunk.batch) for chunk in read_chunks(tmp_path)]
    assert sum(row_counts) == len(texts) and max(row_counts) < 220


@pytest.mark.parametrize("layout", ["shared_prefixes", "late_shared_prefixes", "late_long_lists"])
def test_memory_is_bounded_where_the_footer_hides_the_decoded_size(tmp_path, layout):
    indexes = [0] * (0 if layout == "shared_prefixes" else 200_000) + [1] * 10_000
    if layout == "late_long_lists":
        values, options = pa.array([[], [7] * 2000]), {}
    else:
        values = pa.array(["", "x" * 16_000])
        options = {"use_dictionary": False, "column_encoding": {"value": "DELTA_BYTE_ARRAY"}}
    table = pa.table({"id": range(len(indexes)), "value": values.take(indexes)})
    pq.write_table(table, tmp_path / "a.parquet", **options)
    initial_bytes, row_count = pa.total_allocated_bytes(), 0
    for (batch,) in read_batches(tmp_path / "a.parquet", ["id", "value"], []):
        assert pa.total_allocated_bytes() - initial_bytes < 64 << 20
        assert pa.table(batch).equals(table.slice(row_count, len(batch)))
        row_count += len(batch)
    assert row_count == len(table)
