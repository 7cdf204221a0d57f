"""An import keeps every column and value of other programs' files, and adds no row."""

import json
import re
import struct
import uuid
from datetime import date, datetime, time, timedelta
from decimal import Decimal

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import nyala
from nyala.files.importing import infer_schema, open_source
from nyala.files.partitions import list_data_files
from nyala.files.source import GENERATED_KEY, ReadOptions
from support.tables import list_rows

TIME_SCHEMA = pa.schema({"id": pa.int64(), "at": pa.timestamp("us")})
UUID = uuid.UUID("0f8fad5b-d9cb-469f-a165-70867728950e")


def read_path(path, schema=None, **options):
    """Returns the rows, in the inferred schema by default, and the rejections by position."""
    sources = [open_source(each, ReadOptions(**options), ["id"]) for each in list_data_files(path)]
    schema = schema or infer_schema(sources, ["id"], {})
    chunks = [chunk for source in sources for chunk in source.read_chunks(schema, {})]
    rows = [row for chunk in chunks for row in chunk.batch.to_pylist()]
    return rows, dict(each for chunk in chunks for each in chunk.rejections)


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
@pytest.mark.parametrize("is_stored_too", [False, True])
def test_partition_columns(tmp_path, file_format, is_stored_too):
    duckdb.sql(
        "COPY (FROM (VALUES (1, 'a/b c=é', DATE '2027-01-02'), (2, NULL, DATE '2027-01-03')) "
        f"rows(id, region, day)) TO '{tmp_path}/rows' (FORMAT {file_format}, "
        f"PARTITION_BY (region, day), WRITE_PARTITION_COLUMNS {is_stored_too})"
    )
    (tmp_path / "rows" / "_SUCCESS").write_text("done")
    (tmp_path / "rows" / ".part-0.crc").write_text("checksum")
    assert sorted(read_path(tmp_path / "rows")[0], key=lambda row: row["id"]) == [
        {"id": 1, "region": "a/b c=é", "day": date(2027, 1, 2)},
        {"id": 2, "region": None, "day": date(2027, 1, 3)},
    ]


def test_partition_column_must_fit_the_table(tmp_path):
    (tmp_path / "year=soon").mkdir()
    (tmp_path / "year=soon" / "rows.jsonl").write_text('{"id": 1}\n')
    schema = pa.schema([("id", pa.int64())])
    assert read_path(tmp_path)[0] == [{"id": 1, "year": "soon"}]
    assert read_path(tmp_path, schema, ignore_unknown_columns=True)[0] == [{"id": 1}]
    with pytest.raises(nyala.InvalidArgument, match=r"'year'.*--ignore-unknown-columns"):
        read_path(tmp_path, schema)
    with pytest.raises(nyala.InvalidArgument, match=r"directory.*'soon'"):
        read_path(tmp_path, schema.append(pa.field("year", pa.int32())))


def test_uncommitted_files_of_a_spark_stream_are_left_out(tmp_path):
    (tmp_path / "_spark_metadata").mkdir()
    (tmp_path / "day=1").mkdir()
    paths = [tmp_path / "day=1" / f"part-{index}.csv" for index in range(3)]
    for path, log_name in zip(paths, ["9.compact", "10", ".11.tmp"], strict=True):
        path.write_text("id\n1\n")
        entry = f'v1\n{{"path":"file:///moved/day=1/{path.name}","action":"add"}}'
        (tmp_path / "_spark_metadata" / log_name).write_text(entry)
    assert list_data_files(tmp_path) == paths[:2]
    assert list_data_files(tmp_path / "day=1") == paths[:2]


@pytest.mark.parametrize("log_name", ["_delta_log/0.json", "metadata/v1.metadata.json"])
def test_subdirectory_of_a_table_with_a_transaction_log_is_refused(tmp_path, log_name):
    for name in (log_name, "data/day=1/part-0.csv"):
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text("id\n1\n")
    with pytest.raises(nyala.InvalidArgument, match="deleted rows"):
        list_data_files(tmp_path / "data/day=1")


def test_directory_without_plain_files_is_refused(tmp_path):
    with pytest.raises(nyala.InvalidArgument, match="no data files"):
        list_data_files(tmp_path)
    (tmp_path / "_delta_log").mkdir()
    with pytest.raises(nyala.InvalidArgument, match="deleted rows"):
        list_data_files(tmp_path)


@pytest.mark.parametrize(
    ("value", "stored_type", "expected"),
    [
        (UUID.bytes, pa.uuid(), str(UUID)),
        ('{"a": 1}', pa.json_(), '{"a": 1}'),
        (["é", None], None, '["é", null]'),
        ({"a": [1.5]}, None, '{"a": [1.5]}'),
        (time(1, 2, 3, 4), None, "01:02:03.000004"),
        (timedelta(seconds=2), pa.duration("ms"), "2000 ms"),
        (Decimal(10**40), pa.decimal256(41, 0), str(10**40)),
        (Decimal("1.5"), pa.decimal256(5, 1), Decimal("1.5")),
        (2**64 - 1, pa.uint64(), 2**64 - 1),
        (1.5, pa.float16(), 1.5),
        ("a", pa.dictionary(pa.int8(), pa.string()), "a"),
    ],
)
def test_parquet_type_that_no_column_has(tmp_path, value, stored_type, expected):
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table({"id": [1, 2], "value": pa.array([None, value], stored_type)}), path)
    assert read_path(path) == ([{"id": 1, "value": None}, {"id": 2, "value": expected}], {})


def test_int96_timestamps_are_exact_or_rejected(tmp_path):
    path = tmp_path / "rows.parquet"
    rows = [{"id": 1, "at": datetime(9999, 12, 31)}, {"id": 2, "at": datetime(1, 1, 1)}]
    pq.write_table(pa.Table.from_pylist(rows), path, flavor="spark", store_schema=False)
    assert read_path(path) == (rows, {})
    values = pa.array([1000, 1001], pa.timestamp("ns"))
    pq.write_table(pa.table({"id": [1, 2], "at": values}), path, flavor="spark")
    rows, rejections = read_path(path, TIME_SCHEMA)
    assert rows == [{"id": 1, "at": datetime(1970, 1, 1, microsecond=1)}]
    assert "microsecond" in rejections[2]


def test_files_with_different_types_get_the_wider_one(tmp_path):
    for index, value in enumerate([pa.scalar(None), pa.scalar(1, pa.int8()), pa.scalar(2**40)]):
        pq.write_table(pa.table({"id": [index], "value": [value]}), tmp_path / f"{index}.parquet")
    sources = [open_source(path, ReadOptions(), ["id"]) for path in list_data_files(tmp_path)]
    assert infer_schema(sources, ["id"], {}).field("value").type == pa.int64()


def test_pandas_index_is_kept_unless_it_only_numbers_the_rows(tmp_path):
    path = tmp_path / "rows.parquet"
    pd.DataFrame({"value": [7, 8]}, pd.RangeIndex(10, 14, 2, name="id")).to_parquet(path)
    assert read_path(path)[0] == [{"id": 10, "value": 7}, {"id": 12, "value": 8}]
    pd.DataFrame({"id": [1]}, ["label"]).to_parquet(path)
    assert read_path(path)[0] == [{"id": 1, "__index_level_0__": "label"}]
    pd.DataFrame({"id": [1]}, [5]).to_parquet(path, index=True)
    assert read_path(path)[0] == [{"id": 1}]


@pytest.mark.parametrize(
    "total_row",
    ["Total,,7", ",TOTAL:,7", '"","Grand Total","$7.00"', "Summe,2,7", ",Oslo Subtotal,3"],
)
@pytest.mark.parametrize("position", [3, 4])
def test_total_row_is_not_data(tmp_path, total_row, position):
    lines = ["id,city,pieces", "1,Oslo,3", "2,Lyon,4"]
    lines.insert(position - 1, total_row)
    path = tmp_path / "rows.csv"
    path.write_text("\n".join(lines))
    expected = [{"id": 1, "city": "Oslo", "pieces": 3}, {"id": 2, "city": "Lyon", "pieces": 4}]
    rows, rejections = read_path(path)
    assert rows == expected
    assert list(rejections) == [position] and "--total-rows" in rejections[position]
    assert read_path(path, total_rows="skip") == (expected, {})
    assert len(read_path(path, total_rows="keep")[0]) == 3


@pytest.mark.parametrize(
    ("text", "expected_positions"),
    [
        ("id,count\nthe,9\ntotal,4\nsum,3\nzoo,1\n", []),
        ("id,city,count\nShell,,1\nTotal,Paris,\n", []),
        ("id,count\nOslo,3\nLyon,4\nTotal,7\n\n", [4]),
        ("id,item,count\nOslo Total,,7\nOslo,a,3\nOslo,b,4\n", [2]),
    ],
)
def test_total_label_in_a_text_column(tmp_path, text, expected_positions):
    (tmp_path / "rows.csv").write_text(text)
    assert list(read_path(tmp_path)[1]) == expected_positions


@pytest.mark.parametrize("chunk_bytes", [8, 1 << 20])
@pytest.mark.parametrize(
    ("lines", "expected_positions"),
    [
        (["Noodles;8.5;1", "Dim Sum;12;", "Rice;3;"], [3]),
        (["Noodles;8.5;1", "Dim Sum;12;2", "Rice;3;1"], [3]),
        (["Soup;5;0", "Rice;4;0", "Tea;8;0", "Dim Sum;12;0"], [5]),
        (["Colgate;3;1", "Colgate Total;4;", "Batting Average;9;"], [3, 4]),
        (["Soap;3;1", "Colgate Total;4;2", "Batting Average;9;5", "Tea;1;1"], [3]),
        (["Noodles;8.5;1", "Food Sum;12;", "Rice;3;"], [3]),
        (["Jan;3;1", "Feb;4;1", "Oslo Total;9;", "Apr;5;"], [4]),
        (["Jan;3;1", "Feb;4;1", "Oslo Total;9;5"], [4]),
        (["Oslo;3;1", "Oslo;4;1", "Oslo Total;9;5", "Lyon;5;1"], [4]),
        (
            ["Jan;3;1", "Feb;4;1", "Q1 Total;7;", "Apr;5;", "Q2 Total;5;", "H1 Total;12;"],
            [4, 6, 7],
        ),
        (["Jan;1.200,50;1", "Feb;(200);1", "Q1 Total;1.000,50;2", "Apr;5;1"], [4]),
        (["Rent;9;1", "", "Dim Sum;3.33;1", "Tea;3.33;1", "Food Total;6.67;"], [6]),
        (["Jan;3;1", "Feb;4;1", "Q1 Sum;7;", "Q1 Average;3.5;"], [4, 5]),
        (["Noodles;8.5;", "Dim Sum;12;", "Rice;3;1"], [3]),
        (["Noodles;8.5;", "Total;12;", "Rice;3;1"], [3]),
        (["Theft;1200;480011", "Fire;560;480012", "General Average;18000;480013", "Loss;7;1"], []),
        (["Theft;1200;2027", "Fire;560;2027", "General Average;18000;2027", "Loss;7;2027"], []),
        (["Theft;1200;2027", "Fire;560;2027", "Q1 Average;880;2027", "Loss;7;2027"], [4]),
        (["Theft;1200;4", "Fire;560;8", "General Average;880;19", "Loss;7;1"], [4]),
        (["Fee;40;1", "Rent;900;2", "Lump Sum;5000;3", "Tax;7;4"], [4]),
        (["Fee;400;7", "Rent;900;2", "Lump Sum;1310;5", "Tax;7;4"], [4]),
        (["Jan;400;0.5", "Feb;900;0.7", "Q1 Total;1301;0.6", "Apr;7;4"], [4]),
        (["a;20.5;40", "b;22.5;", "c;27.5;50", "North Average;23.5;45", "d;3;1"], [5]),
        (["a;10;400", "b;20;300", "c;60;500", "North Average;30;1200", "d;3;1"], [5]),
        (["a;10;400", "b;20;300", "c;60;500", "Average;30;17", "d;3;1"], [5]),
        (["a;0;0.5", "b;1;0.25", "c;7;0.4", "North Total;8;0.38", "d;3;1"], [5]),
        (["a;120;1", "b;341;5", "c;77;9", "North Total;538.42;5", "d;3;1"], [5]),
        (["a;120;1", "b;341;5", "c;77;9", "Total;542;5", "d;3;1"], [5]),
    ],
)
def test_label_with_other_words_is_a_total_by_layout_or_arithmetic(
    tmp_path, monkeypatch, chunk_bytes, lines, expected_positions
):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", chunk_bytes)
    (tmp_path / "rows.csv").write_text("\n".join(["id;price;count", *lines]))
    assert list(read_path(tmp_path)[1]) == expected_positions


def test_import_lists_skipped_totals_and_similar_data_rows(run_nyala, table_name, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("id,price\nSoup,5\nDim Sum,12\nRice,3\nTotal,20\n")
    arguments = ("--create", "--primary-key", "id", "--total-rows", "skip")
    result = run_nyala("table", "import", table_name, path, *arguments)
    assert "skipped the total in row 5" in result.stderr
    assert "the label in row 3 resembles" in result.stderr
    assert "Imported 3 rows" in result.stdout


@pytest.mark.parametrize("chunk_bytes", [8, 1 << 20])
@pytest.mark.parametrize("header", ["id,kg", "\ufeffid,kg", '\ufeff"id","kg"', "id, kg"])
def test_repeated_header_is_not_data(tmp_path, monkeypatch, chunk_bytes, header):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", chunk_bytes)
    (tmp_path / "rows.csv").write_text(f"{header}\n1,950\n{header}\n2,87\n{header}\n")
    assert read_path(tmp_path) == ([{"id": 1, "kg": 950}, {"id": 2, "kg": 87}], {})


def test_repeated_header_among_texts_needs_an_option(tmp_path):
    (tmp_path / "rows.csv").write_text("id\nname\nid\nsize\n")
    rows, rejections = read_path(tmp_path)
    assert [row["id"] for row in rows] == ["name", "size"]
    assert list(rejections) == [3] and "--repeated-headers" in rejections[3]
    assert read_path(tmp_path, repeated_headers="skip") == (rows, {})
    assert len(read_path(tmp_path, repeated_headers="keep")[0]) == 3


def test_sql_finds_rows_of_a_partitioned_directory(run_nyala, client, table_name, tmp_path):
    duckdb.sql(
        f"COPY (SELECT '{UUID}'::UUID AS id, [1] AS tags, 7 AS depot) TO '{tmp_path}/rows' "
        "(FORMAT parquet, PARTITION_BY depot)"
    )
    run_nyala("table", "import", table_name, tmp_path / "rows", "--create", "--primary-key", "id")
    expected = [{"id": str(UUID), "tags": "[1]", "depot": 7}]
    assert list_rows(client.open_table(table_name)) == expected
    result = run_nyala("sql", f"FROM {table_name} WHERE id = '{UUID}'", "--json")
    assert json.loads(result.stdout) == expected


@pytest.mark.parametrize("flavor", [None, "spark"])
def test_nanoseconds_are_dropped_only_on_request(tmp_path, flavor):
    values = pa.array([1000, 1001, -1], pa.timestamp("ns"))
    pq.write_table(pa.table({"id": [1, 2, 3], "at": values}), tmp_path / "a.parquet", flavor=flavor)
    assert [row["at"][11:] for row in read_path(tmp_path)[0]] == [
        "00:00:00.000001000",
        "00:00:00.000001001",
        "23:59:59.999999999",
    ]
    rejections = read_path(tmp_path, TIME_SCHEMA)[1]
    assert list(rejections) == [2, 3] and "--truncate-nanoseconds" in rejections[2]
    rows, rejections = read_path(tmp_path, truncate_nanoseconds=True)
    assert [row["at"] for row in rows] == pa.array([1, 1, -1], pa.timestamp("us")).to_pylist()
    assert not rejections


@pytest.mark.parametrize(
    ("text", "expected_names"),
    [
        ("city,pieces\nOslo,3\nLyon,4,extra\n", ["city", "pieces"]),
        ("Report\n\ncity;weight\nOslo;1,5\nLyon;2,5\n", ["city", "weight"]),
        ("Report,,\ncity,2026,2027\nOslo,3,4\n", ["city", "2026", "2027"]),
        ("city\nOslo\nParis; TX\n", ["city"]),
        ("1,2\n3,4\n", None),
        ("city,pieces\nfirst,Oslo,3\nsecond,Lyon,4\n", None),
    ],
)
def test_header_of_a_file_without_a_key(tmp_path, text, expected_names):
    path = tmp_path / "rows.csv"
    path.write_text(text)
    if expected_names is None:
        with pytest.raises(nyala.InvalidArgument, match="no header"):
            open_source(path, ReadOptions(), GENERATED_KEY)
    else:
        assert open_source(path, ReadOptions(), GENERATED_KEY).list_stored_names() == expected_names


@pytest.mark.parametrize("suffix", ["csv", "jsonl", "parquet"])
def test_files_without_a_key_keep_equal_rows_and_load_once(
    run_nyala, client, table_name, tmp_path, suffix
):
    paths = [tmp_path / f"{index}.{suffix}" for index in range(3)]
    for path in paths:
        duckdb.sql(f"COPY (SELECT 'Oslo' AS city, 3 AS pieces FROM range(2)) TO '{path}'")
    run_nyala("table", "import", table_name, *paths[:2], "--create")
    errors = run_nyala("table", "import", table_name, *paths[1:], exit_code=1).stderr.splitlines()
    assert [len(re.findall(r"(?:row|line) \d", line)) for line in errors[:2]] == [1, 1]
    run_nyala("table", "export", table_name, paths[0])
    run_nyala("table", "import", table_name, paths[0], "--upsert")
    rows = client.open_table(table_name).scan(["city", "pieces"]).to_arrow().to_pylist()
    assert rows == [{"city": "Oslo", "pieces": 3}] * 6


@pytest.mark.parametrize(
    "microseconds", [9089380393200000000, 2**63 - 2, -(10**18) - 1, -86400 * 10**13]
)
def test_int96_with_a_negative_day_as_spark_writes_it(tmp_path, microseconds):
    julian_microseconds = (microseconds + 2440588 * 86400 * 10**6 + 2**63) % 2**64 - 2**63
    day, time_of_day = divmod(-julian_microseconds, 86400 * 10**6)
    path = tmp_path / "rows.parquet"
    rows = pa.table({"id": [1], "at": [0]}, TIME_SCHEMA)
    pq.write_table(rows, path, flavor="spark", compression="none")
    epoch, value = struct.pack("<qi", 0, 2440588), struct.pack("<qi", -1000 * time_of_day, -day)
    path.write_bytes(path.read_bytes().replace(epoch, value))
    (chunk,) = open_source(path, ReadOptions(), ["id"]).read_chunks(TIME_SCHEMA, {})
    assert chunk.batch["at"].cast(pa.int64()).to_pylist() == [microseconds]


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("INTERVAL '14 months 2 days 3 seconds'", "14 months, 2 days, 0:00:03"),
        ("TIME '24:00:00'", "24:00:00"),
    ],
)
def test_duckdb_type_becomes_legible_text(tmp_path, expression, expected):
    rows = f"FROM (VALUES (1, {expression}), (2, NULL)) rows(id, value)"
    duckdb.sql(f"COPY ({rows}) TO '{tmp_path}/rows.parquet'")
    assert read_path(tmp_path) == ([{"id": 1, "value": expected}, {"id": 2, "value": None}], {})


def test_csv_timestamps_keep_their_nanoseconds(tmp_path):
    (tmp_path / "rows.csv").write_text("id,at\n1,2027-01-02 03:04:05.000006007\n")
    assert read_path(tmp_path)[0][0]["at"] == "2027-01-02 03:04:05.000006007"
    assert read_path(tmp_path, truncate_nanoseconds=True)[0][0]["at"].microsecond == 6
