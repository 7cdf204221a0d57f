"""An import reads what a file's writer meant, or refuses the file and names an option."""

import contextlib
import hashlib
import io
import json
import struct
from datetime import UTC, date, datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import nyala
from nyala.cli.table_arguments import parse_conditions
from nyala.files.importing import import_file, infer_schema, open_source, open_sources
from nyala.files.source import ReadOptions
from nyala.writing import Operation
from support.tables import list_rows

DITTO_MARK_ROWS = '1,Ann,Oslo\n2,Bob,"\n3,Cy,Rome\n4,Di,"\n'


def read_file(path, contents, key="id", column_types=None, **options):
    """Returns the rows, and the messages of the rejections."""
    path.write_bytes(contents.encode() if isinstance(contents, str) else contents)
    source = open_source(path, ReadOptions(**options), [key])
    chunks = list(source.read_chunks(infer_schema([source], [key], column_types or {}), {}))
    rows = [row for chunk in chunks for row in chunk.batch.to_pylist()]
    return rows, [each.message for chunk in chunks for each in chunk.rejections]


def read_floats(path, texts, delimiter=",", **options):
    text = "".join(f'{index}{delimiter}"{each}"\n' for index, each in enumerate(texts))
    rows, rejections = read_file(
        path, f"id{delimiter}v\n{text}", column_types={"v": pa.float64()}, **options
    )
    return [row["v"] for row in rows], rejections


@pytest.mark.parametrize(
    "text",
    [
        "Account,12345,\nAccount,Date,Amount\nA1,x,5\n",
        "Account,12345\n\nAccount,Date,Amount\nA1,x,5\n",
        "Account,12345\nAccount,Amount\nA1,5\n",
        "Account,12345\nAccount;Date;Amount\nA1;x;5\n",
        "Account,12345,\nYear,2027,\nAccount,2026,Amount\nA1,4,5\n",
    ],
)
def test_title_that_names_the_key_needs_the_header_row(tmp_path, text):
    with pytest.raises(nyala.InvalidArgument, match="--header-row"):
        read_file(tmp_path / "a.csv", text, "Account", ignore_unknown_columns=True)
    rows, _ = read_file(tmp_path / "a.csv", text, "Account", header_row=text.count("\n") - 1)
    assert [(row["Account"], row["Amount"]) for row in rows] == [("A1", 5)]


def test_first_data_row_that_names_the_key_is_no_header(tmp_path):
    with pytest.raises(nyala.InvalidArgument, match="--header-row 2"):
        read_file(tmp_path / "a.csv", "term,meaning\nname,label\nsize,extent\n", "name")
    result = read_file(tmp_path / "a.csv", "Created:,today\nname,count\nbox,3\n", "name")
    assert result == ([{"name": "box", "count": 3}], [])


@pytest.mark.parametrize("chunk_bytes", [16, 1 << 20])
@pytest.mark.parametrize(
    ("delimiter", "texts", "separator"),
    [
        (",", ["1.459"] * 2 + ["1,5"], "."),
        (",", ["1,5"] + ["1.459"] * 9, "."),
        (";", ["1.459"] * 11 + ["1,5"], "."),
        ("\t", ["1,459"] * 11 + ["1.5"], ","),
    ],
)
def test_one_value_does_not_scale_a_column(
    tmp_path, monkeypatch, chunk_bytes, delimiter, texts, separator
):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", chunk_bytes)
    with pytest.raises(nyala.InvalidArgument, match=r"column 'v'.*--decimal-separator"):
        read_floats(tmp_path / "a.csv", texts, delimiter)
    values, rejections = read_floats(
        tmp_path / "a.csv", texts, delimiter, decimal_separator=separator
    )
    assert (values, len(rejections)) == ([1.459] * (len(texts) - 1), 1)


@pytest.mark.parametrize(
    ("delimiter", "texts"), [(",", ["1,459", "2,000", "1.5"]), (";", ["1.459", "2.000", "1,5"])]
)
def test_usual_decimal_separator_decides_a_column(tmp_path, delimiter, texts):
    assert read_floats(tmp_path / "a.csv", texts, delimiter) == ([1459, 2000, 1.5], [])


@pytest.mark.parametrize("delimiter", ["\t", "|", ","])
@pytest.mark.parametrize("column_types", [{}, {"quantity": pa.int64()}])
def test_decimal_comma_of_another_column_makes_points_ambiguous(tmp_path, delimiter, column_types):
    text = 'id;quantity;price\n1;1.000;"19,99"\n2;500;"5,25"\n'.replace(";", delimiter)

    def read_quantities(text, column_types, **options):
        rows, _ = read_file(tmp_path / "a.csv", text, column_types=column_types, **options)
        return [row["quantity"] for row in rows]

    with pytest.raises(nyala.InvalidArgument, match=r"--decimal-sep.*--column price:string"):
        read_quantities(text, column_types)
    assert read_quantities(text, column_types, decimal_separator=",") == [1000, 500]
    text_types = column_types | {"price": pa.string()}
    with pytest.raises(nyala.InvalidArgument, match=r"'quantity'.*--decimal-separator"):
        read_quantities(text, text_types)
    assert read_quantities(text.replace("500", "500.000"), text_types) == [1, 500]
    assert read_quantities(text.replace("500", "2.0"), column_types) == [1, 2]


@pytest.mark.parametrize("budget", ["1.234.567", "1.299,00"])
def test_integer_column_makes_points_ambiguous(tmp_path, budget):
    text = f"id\tbudget\tpopulation\n1\t{budget}\t12.000\n"
    with pytest.raises(nyala.InvalidArgument, match=r"'budget'.*--decimal-separator"):
        read_file(tmp_path / "a.csv", text, column_types={"budget": pa.int64()})


def write_prices(path, prices):
    frame = pd.DataFrame({"id": range(len(prices)), "quantity": "12.000", "price": prices})
    if path.suffix == ".jsonl":
        frame.to_json(path, orient="records", lines=True)
    elif path.suffix == ".parquet":
        frame.to_parquet(path, row_group_size=4)
    else:
        frame.to_csv(path, sep="\t", index=False)
    return path


def read_first_quantity(paths, price_type, **options):
    """If `price_type` is None, the table has no column `price`."""
    types = {"id": pa.int64(), "quantity": pa.int64()}
    schema = pa.schema(types if price_type is None else types | {"price": price_type})
    sources = open_sources(paths, ReadOptions(ignore_unknown_columns=True, **options), ["id"])
    return next(sources[0].read_chunks(schema, {})).batch["quantity"][0].as_py()


@pytest.mark.parametrize("suffix", ["tsv", "jsonl", "parquet"])
@pytest.mark.parametrize("price_type", [pa.float64(), None])
@pytest.mark.parametrize("location", ["first_block", "later_block", "other_file"])
def test_decimal_comma_anywhere_makes_points_ambiguous(
    tmp_path, monkeypatch, suffix, price_type, location
):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", 64)
    prices = ["5"] * (20 if location == "later_block" else 0) + ["19,99"]
    paths = [write_prices(tmp_path / f"b.{suffix}", prices)]
    if location == "other_file":
        paths.insert(0, write_prices(tmp_path / f"a.{suffix}", ["5"]))
    with pytest.raises(nyala.InvalidArgument, match=r"'quantity'.*'price'.*--decimal-separator"):
        read_first_quantity(paths, price_type)
    assert read_first_quantity(paths, price_type, decimal_separator=",") == 12000


@pytest.mark.parametrize("suffix", ["tsv", "jsonl", "parquet"])
@pytest.mark.parametrize(
    ("price_type", "prices"),
    [
        (pa.float64(), ["1,299.50"]),
        (pa.string(), ["19,99"]),
        (None, ["192.168.100.200"]),
        (None, ["1,2"] * 20 + ["1,2,3"]),
    ],
)
def test_column_without_decimal_commas_leaves_points_decimal(
    tmp_path, monkeypatch, suffix, price_type, prices
):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", 64)
    assert read_first_quantity([write_prices(tmp_path / f"a.{suffix}", prices)], price_type) == 12


@pytest.mark.parametrize(
    "stored_type", [pa.large_string(), pa.string_view(), pa.dictionary(pa.int32(), pa.string())]
)
@pytest.mark.parametrize("price_type", [pa.float64(), None])
def test_decimal_comma_counts_in_every_parquet_string_type(tmp_path, stored_type, price_type):
    texts = {"quantity": "12.000", "price": "19,99"}
    columns = {name: pa.array([text], stored_type) for name, text in texts.items()}
    pq.write_table(pa.table({"id": [1], **columns}), tmp_path / "a.parquet")
    with pytest.raises(nyala.InvalidArgument, match=r"'price'.*--decimal-separator"):
        read_first_quantity([tmp_path / "a.parquet"], price_type)


def test_parquet_string_views_are_parsed(run_nyala, client, table_name, tmp_path):
    texts = {"id": "12", "day": "13.01.2027", "name": "Ann"}
    columns = {name: pa.array([text], pa.string_view()) for name, text in texts.items()}
    pq.write_table(pa.table(columns), tmp_path / "a.parquet")
    schema = pa.schema({"id": pa.int64(), "day": pa.date32(), "name": pa.string()})
    table = client.create_table(table_name, schema, ["id"])
    run_nyala("table", "import", table_name, tmp_path / "a.parquet")
    assert list_rows(table) == [{"id": 12, "day": date(2027, 1, 13), "name": "Ann"}]


@pytest.mark.parametrize(
    ("name", "text"),
    [("a.csv", "id\n1.1\n1.10\n2\n"), ("a.jsonl", '{"id":1.1}\n{"id":1.10}\n{"id":2}\n')],
)
def test_version_numbers_in_a_key_stay_distinct(tmp_path, name, text):
    assert read_file(tmp_path / name, text) == ([{"id": "1.1"}, {"id": "1.10"}, {"id": "2"}], [])


def test_doubles_that_sqlite_prints_are_stored(tmp_path):
    texts = ["1.3700000000000001065", "2.7400000000000002131"]
    long_texts = ["1.3700000000000001965", "1234567890123456789", "12345678901234567.0"]
    values, rejections = read_floats(tmp_path / "a.csv", texts + long_texts)
    assert (values, len(rejections)) == ([1.37, 2.74], len(long_texts))


def test_doubles_that_pandas_prints_are_inferred(tmp_path):
    frame = pd.DataFrame({"id": range(20_000), "v": np.random.default_rng(1).random(20_000) * 100})
    text = frame.to_json(orient="records", lines=True, double_precision=15)
    assert read_file(tmp_path / "a.jsonl", text) == (list(map(json.loads, text.splitlines())), [])


@pytest.mark.parametrize("fraction_digit_count", [2, 20])
def test_amounts_that_pandas_prints_are_inferred(tmp_path, fraction_digit_count):
    values = (10 ** np.random.default_rng(1).uniform(-3, 18, 20_000)).round(fraction_digit_count)
    text = pd.DataFrame({"id": range(20_000), "v": values}).to_json(orient="records", lines=True)
    assert read_file(tmp_path / "a.jsonl", text) == (list(map(json.loads, text.splitlines())), [])


@pytest.mark.parametrize("number_format", [".18e", ".20g", ".30f"])
def test_floats_with_excess_digits_are_inferred(tmp_path, number_format):
    values = [0.1, 1 / 3, 688936294.48]
    text = "".join(f"{index},{value:{number_format}}\n" for index, value in enumerate(values))
    assert [row["v"] for row in read_file(tmp_path / "a.csv", f"id,v\n{text}")[0]] == values


def test_exact_number_next_to_a_float_stays_text(tmp_path):
    text = "1.000000000000000001"
    assert read_file(tmp_path / "a.csv", f"id,v\n1,{text}\n") == ([{"id": 1, "v": text}], [])


@pytest.mark.parametrize("chunk_bytes", [8, 1 << 20])
@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("a.csv", "id\n999.0\n1001.0\n"),
        ("a.csv", "id\n999\n1001.000000\n"),
        ("a.csv", "id;v\n999,00;a\n1.001,00;b\n"),
        ("a.jsonl", '{"id":999.0}\n{"id":1001.0}\n'),
        ("a.jsonl", '{"id":999.0,"v":[]}\n{"id":1001,"v":[]}\n'),
    ],
)
def test_key_of_whole_floats_is_an_integer(tmp_path, monkeypatch, chunk_bytes, name, text):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", chunk_bytes)
    rows, rejections = read_file(tmp_path / name, text)
    assert ([repr(row["id"]) for row in rows], rejections) == (["999", "1001"], [])


@pytest.mark.parametrize("chunk_bytes", range(8, 20))
def test_subtotal_row_is_rejected_in_any_block(tmp_path, monkeypatch, chunk_bytes):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", chunk_bytes)
    rows, rejections = read_file(tmp_path / "a.csv", "id,v\n1,5\n2,6\nSubtotal,11\n3,7\n4,8\n5,9\n")
    assert [row["id"] for row in rows] == [1, 2, 3, 4, 5] and "total row" in rejections[0]


@pytest.mark.parametrize("notes", [['"fragile', "box", 'pipe 12"'], ['"', "box", '"']])
def test_quotes_around_complete_rows_need_the_quoting(tmp_path, notes):
    text = "id\tnote\n" + "".join(f"{index}\t{note}\n" for index, note in enumerate(notes))
    with pytest.raises(nyala.InvalidArgument, match=r"--quoting none.*--quoting double"):
        read_file(tmp_path / "a.tsv", text)
    assert [row["note"] for row in read_file(tmp_path / "a.tsv", text, quoting="none")[0]] == notes
    assert len(read_file(tmp_path / "a.tsv", text, quoting="double")[0]) == 1


@pytest.mark.parametrize(("header", "cell"), [("id,v", "a\nb"), ("id,v", "Main St\nOslo, NO")])
def test_cell_of_several_lines_is_one_value(tmp_path, header, cell):
    assert read_file(tmp_path / "a.csv", f'{header}\n1,"{cell}"\n') == ([{"id": 1, "v": cell}], [])


@pytest.mark.parametrize("keys", [["SKU-1", "SKU-2", "SKU-3"], [1, 2, 3]])
@pytest.mark.parametrize("cell", ["Pine.\nColours: red, green, blue", "Acme\n12 Main St, Oslo, NO"])
def test_cell_whose_last_line_has_as_many_commas_as_a_row(tmp_path, keys, cell):
    frame = pd.DataFrame({"id": keys, "title": "Shelf", "v": ["Pine, oiled", cell, "Oak, oiled"]})
    text = frame.to_csv(index=False)
    assert read_file(tmp_path / "a.csv", text) == (frame.to_dict("records"), [])


@pytest.mark.parametrize(
    "text",
    [
        'SKU-1,a,"Lee, Jo"\nSKU-2,b,"Wu, Al"\nSKU-3,c,"fragile\nSKU-4,d,12"\n',
        'Ann,1,"Lee, Jo"\nBob,2,"Wu, Al"\nCy,3,"fragile\nDi,-4.5,12"\n',
        'Ann,a,"Lee, Jo"\nCy,c,"fragile\nO\'Neil,d,12"\n',
        'Ann,a,"Lee, Jo"\nBob,b,"Wu, Al"\nCy,c,"fragile\nDi,d,12"\n',
        'Ann,a,"Lee, Jo"\nBob,b,"Wu, Al"\nCy,c,"fragile\nDi, d, 12"\n',
        'Ann,1,"Lee, Jo"\nBob,2,"Wu, Al"\nCy,3,"fragile\nDi,N/A,12"\n',
        'SKU-1,a,box\nSKU-3,c,"fragile\nSKU-4B,d,12"\n',
        'SKU-1,a,box\nSKU-3,c,"fragile\nSKU-4B, d, 12"\n',
    ],
)
def test_refusal_of_merged_rows_quotes_their_first_line(tmp_path, text):
    with pytest.raises(nyala.InvalidArgument, match=r"fragile.*--quoting none"):
        read_file(tmp_path / "a.csv", f"id,v,note\n{text}")


def test_padded_row_between_stray_quotes_is_no_prose(tmp_path):
    text = 'id, v\nA1, "Lee, Jo"\nA2, "Wu, Al"\nA3, "fragile\nB-4, 12"\n'
    with pytest.raises(nyala.InvalidArgument, match=r"fragile.*--quoting none"):
        read_file(tmp_path / "a.csv", text)


def test_import_reports_skipped_titles_and_cells_with_line_breaks(run_nyala, table_name, tmp_path):
    path = tmp_path / "a.csv"
    path.write_text("Notes\n\nid,v\n0,a\n" + "".join(f'{id},"a\nb"\n' for id in range(1, 13)))
    command = ["table", "import", table_name, path]
    message = run_nyala(*command, "--create", "--primary-key", "id").stderr
    assert "row 3 is the header" in message
    assert "line breaks in rows 5, 6, 7, 8, 9, 10, 11, 12, 13, 14 and 2 more" in message
    assert "line breaks" not in run_nyala(*command, "--upsert", "--quoting", "double").stderr


def serialize_old_date(metadata):
    stream = io.BytesIO()
    table = pa.table({"id": [1, 2], "v": [date(1, 1, 1), date(2027, 1, 1)]}, metadata=metadata)
    pq.write_table(table, stream)
    return stream.getvalue()


@pytest.mark.parametrize(("is_proleptic", "expected_ids"), [("true", [1, 2]), ("false", [2])])
def test_old_date_in_the_legacy_calendar_of_hive_is_rejected(tmp_path, is_proleptic, expected_ids):
    contents = serialize_old_date({"writer.date.proleptic": is_proleptic})
    assert [row["id"] for row in read_file(tmp_path / "a.parquet", contents)[0]] == expected_ids


def test_old_date_of_hive_without_a_calendar_marker_is_rejected(tmp_path):
    contents = serialize_old_date(None)
    (footer_size,) = struct.unpack("<I", contents[-8:-4])
    # Only the name of the schema's root shows the writer.
    footer = contents[-8 - footer_size : -8].replace(b"\x06schema", b"\x0bhive_schema", 1)
    contents = contents[: -8 - footer_size] + footer + struct.pack("<I", len(footer)) + b"PAR1"
    assert [row["id"] for row in read_file(tmp_path / "a.parquet", contents)[0]] == [2]


def test_condition_finds_a_float_by_the_number_that_was_written(client, table_name):
    schema = pa.schema({"id": pa.int8(), "single": pa.float32(), "double": pa.float64()})
    table = client.create_table(table_name, schema, ["id"])
    table.insert(
        pa.table([[1, 2, 3], [59.9139123, 0, None], [100 / 3, 2.0**63, None]], schema=schema)
    )
    for text, expected_ids in {
        "single = 59.9139123": [1],
        "single <= 59.9139123": [1, 2],
        "single != 59.9139123": [2],
        "single < 1e-50": [2],
        "single < 1e400": [1, 2],
        "double = 33.3333333333333333": [1],
        "double <= 9223372036854775807": [1],
        "double > 9223372036854775807": [2],
        "double < 9223372036854775809": [1, 2],
        "double = 9223372036854775807": [],
        "double != 9223372036854775807": [1, 2],
    }.items():
        scan = table.scan(["id"], parse_conditions([text], schema), ordered=True)
        assert scan.to_arrow()["id"].to_pylist() == expected_ids, text


def test_repeated_import_uses_the_file_id_of_the_previous_release(
    run_nyala, client, table_name, tmp_path
):
    contents = b"day,v\n8,5\n"
    (tmp_path / "day=8").mkdir()
    (tmp_path / "day=8" / "a.csv").write_bytes(contents)
    (tmp_path / "latest").symlink_to(tmp_path / "day=8")
    file_id = int.from_bytes(hashlib.sha256(b"('a.csv', {})" + contents).digest()[:8]) >> 1
    row = {"day": 8, "v": 5, "_file_id": file_id, "_row_number": 2}
    schema = pa.schema(dict.fromkeys(row, pa.int64()))
    table = client.create_table(table_name, schema, ["_file_id", "_row_number"])
    table.insert([row])
    command = ["table", "import", table_name, tmp_path / "latest" / "a.csv", "--upsert"]
    assert "--equal-files" in run_nyala(*command, exit_code=1).stderr
    run_nyala(*command, "--equal-files", "same")
    assert list_rows(table) == [row]


def test_equal_files_of_one_import_are_all_kept_once(run_nyala, client, table_name, tmp_path):
    paths = [tmp_path / name / "a.csv" for name in ("monday", "tuesday")]
    for path in paths:
        path.parent.mkdir()
        path.write_text("v\n5\n")
    run_nyala("table", "import", table_name, tmp_path, "--create")
    run_nyala("table", "import", table_name, *reversed(paths), tmp_path, "--upsert")
    assert [row["v"] for row in list_rows(client.open_table(table_name))] == [5, 5]


@pytest.mark.parametrize(("options", "depot"), [([], 7), (["--column", "depot:string"], "7")])
def test_partition_directory_extends_an_exported_definition(
    run_nyala, client, table_name, tmp_path, options, depot
):
    schema = pa.schema({"id": pa.int8(), "v": pa.int8()})
    client.create_table(table_name, schema, ["id"], defaults={"v": 3}).insert([{"id": 1}])
    (tmp_path / "depot=7").mkdir()
    run_nyala("table", "export", table_name, tmp_path / "depot=7" / "a.parquet")
    client.drop_table(table_name)
    run_nyala("table", "import", table_name, tmp_path, "--create", *options)
    copy = client.open_table(table_name)
    assert list_rows(copy) == [{"id": 1, "v": 3, "depot": depot}]
    assert copy.description.defaults == {"v": 3}


@pytest.mark.parametrize(
    ("text", "key", "expected_row_count"),
    [
        pytest.param(f'"id","name","city"\n{DITTO_MARK_ROWS}', "id", 4, id="quoted header"),
        pytest.param('id\tv\n1\t"a\n2\n3\t5"\n4\tb\n', "id", 4, id="quotes around a short row"),
    ],
)
def test_no_row_is_lost_without_an_error(tmp_path, text, key, expected_row_count):
    with contextlib.suppress(nyala.InvalidArgument):
        rows, rejections = read_file(tmp_path / "a.csv", text, key)
        assert len(rows) + len(rejections) == expected_row_count


def test_equal_file_of_a_later_import_needs_an_option(run_nyala, client, table_name, tmp_path):
    for name in ("monday", "tuesday"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.csv").write_text("v\n5\n")
    run_nyala("table", "import", table_name, tmp_path / "monday", "--create")
    command = ["table", "import", table_name, tmp_path / "tuesday", "--upsert"]
    assert "--equal-files" in run_nyala(*command, exit_code=1).stderr
    for options, row_count in [(["--equal-files=same"], 1), (["--equal-files=new"], 2), ([], 2)]:
        run_nyala(*command, *options)
        assert len(list_rows(client.open_table(table_name))) == row_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It may also be a long identifier")
def test_large_whole_double_that_sqlite_prints_is_stored(tmp_path):
    text = "33699875314064588799.0"
    assert read_floats(tmp_path / "a.csv", [text]) == ([float(text)], [])


@pytest.mark.parametrize("amount", ["123456789012345.68", "-123456789012345.43"])
def test_amount_of_17_digits_keeps_its_last_digit(tmp_path, amount):
    rows, _ = read_file(tmp_path / "a.csv", f"id,v\n1,{amount}\n2,1.50\n")
    assert [row["v"] for row in rows] == [amount, "1.50"]
    values, rejections = read_floats(tmp_path / "a.csv", [amount, "1.50"])
    assert (values, len(rejections)) == ([1.5], 1)


@pytest.mark.parametrize("last_row", ['5,"Lee, Jo",Bern', '5,"""Jo"", Lee","Bern, CH"'])
def test_quoted_delimiter_does_not_hide_merged_rows(tmp_path, last_row):
    with pytest.raises(nyala.InvalidArgument, match=r"--quoting none.*--quoting double"):
        read_file(tmp_path / "a.csv", f"id,name,city\n{DITTO_MARK_ROWS}{last_row}\n")


@pytest.mark.parametrize("other_row", ['"5",Ed,Bern', ",,,,", '5,Ed,"Main St\nBern"', "5,Ed"])
def test_other_row_does_not_hide_merged_rows(tmp_path, other_row):
    with pytest.raises(nyala.InvalidArgument, match="--quoting none"):
        read_file(tmp_path / "a.csv", f"id,name,city\n{DITTO_MARK_ROWS}{other_row}\n")


def test_inch_marks_in_names_do_not_hide_padding(tmp_path):
    rows, _ = read_file(tmp_path / "a.csv", 'id, width 5", length 6"\n1, a, b\n')
    assert rows == [{"id": 1, 'width 5"': "a", 'length 6"': "b"}]


def test_comma_in_a_quoted_name_is_no_padding(tmp_path):
    rows, _ = read_file(tmp_path / "a.csv", 'id,"name, full"\n1,  Ann\n')
    assert rows == [{"id": 1, "name, full": "  Ann"}]


def test_quoted_header_does_not_hide_merged_rows(tmp_path):
    for header in ['id,"name",city', 'id,size 5",city']:
        with pytest.raises(nyala.InvalidArgument, match="--quoting none"):
            read_file(tmp_path / "a.csv", f"{header}\n{DITTO_MARK_ROWS}")


@pytest.mark.parametrize(
    "text", ["term\nsize\nname\nmass\n", "term\nname\nmass\n", "code\n17\nname\n18\n"]
)
def test_value_of_a_single_column_is_no_header(tmp_path, text):
    with pytest.raises(nyala.InvalidArgument, match="--header-row"):
        read_file(tmp_path / "a.csv", text, "name")


@pytest.mark.parametrize(
    "text", ["Terms\n\nname\nmass\n", "sep=;\nname\nmass\n", "Depot codes\nname\n18\n"]
)
def test_title_above_a_single_column_is_skipped(tmp_path, text):
    rows, rejections = read_file(tmp_path / "a.csv", text, "name")
    assert (len(rows), rejections) == (1, [])


def test_equal_file_in_a_partition_working_directory_is_kept(
    run_nyala, client, table_name, tmp_path, monkeypatch
):
    schema = pa.schema(dict.fromkeys(["_file_id", "_row_number", "v", "day"], pa.int64()))
    table = client.create_table(table_name, schema, ["_file_id", "_row_number"])
    for directory in (tmp_path, tmp_path / "day=2"):
        directory.mkdir(exist_ok=True)
        (directory / "a.csv").write_text("v\n5\n")
        monkeypatch.chdir(directory)
        run_nyala("table", "import", table_name, "a.csv", "--upsert")
    assert {row["day"] for row in list_rows(table)} == {None, 2}


@pytest.mark.parametrize(
    ("name", "quoting"), [('\ufeff"weight, kg"', None), (r'"size \"x\", mm"', "backslash")]
)
def test_comma_in_a_name_after_a_bom_or_an_escape_is_no_padding(tmp_path, name, quoting):
    rows, _ = read_file(tmp_path / "a.csv", f"{name},id\n1,  A\n2,A\n", quoting=quoting)
    assert [row["id"] for row in rows] == ["  A", "A"]


def test_file_that_quotes_all_text_needs_no_quoting(tmp_path):
    cell = "a\n2,1,true,2027-01-02,b"
    text = f'"id","v","flag","day","note"\n1,-1.5e+20,false,2027-01-01,"{cell}"\n3,nan,,,""\n'
    assert [row["note"] for row in read_file(tmp_path / "a.csv", text)[0]] == [cell, ""]


@pytest.mark.parametrize("text", ['"id","v"\n1,"\n2,"\n', 'id,v\n1,"a\n2"\n'])
def test_stray_quotes_that_form_an_ordinary_cell(tmp_path, text):
    test_no_row_is_lost_without_an_error(tmp_path, text, "id", 2)


def read_dates(path, texts, **options):
    frame = pd.DataFrame({"id": range(len(texts)), "v": texts})
    is_csv = path.suffix == ".csv"
    text = frame.to_csv(index=False) if is_csv else frame.to_json(orient="records", lines=True)
    return [row["v"] for row in read_file(path, text, **options)[0]]


def test_dotted_dates_with_the_month_first_need_the_format(tmp_path):
    path, column_types = tmp_path / "a.csv", {"v": pa.date32()}
    texts = ["01.02.2027", "01.13.2027"]
    with pytest.raises(nyala.InvalidArgument, match=r"'v'.*--date-format.*%m\.%d\.%Y"):
        read_dates(path, texts, column_types=column_types)
    dates = read_dates(path, texts, column_types=column_types, date_format="%m.%d.%Y")
    assert dates == [date(2027, 1, 2), date(2027, 1, 13)]
    for day_first_texts in (texts[:1], [*texts, "13.01.2027", "14.01.2027"]):
        assert read_dates(path, day_first_texts, column_types=column_types)[0] == date(2027, 2, 1)


@pytest.mark.parametrize("name", ["a.csv", "a.jsonl"])
@pytest.mark.parametrize(
    ("date_format", "text", "expected"),
    [
        ("%m.%d.%Y", "01.13.2027", date(2027, 1, 13)),
        ("%m.%d.%Y", "1.13.2027 08:30", datetime(2027, 1, 13, 8, 30)),
        ("%Y.%m.%d", "2027.1.13", date(2027, 1, 13)),
        ("%d-%m-%Y", "31-12-4712", date(4712, 12, 31)),
        ("%d.%m.%Y", "1.1.2100", date(2100, 1, 1)),
        ("%d.%m.%Y", "6.1.7601", "6.1.7601"),
        ("%d.%m.%Y", "2024.1.3", "2024.1.3"),
        (None, "2027-01-13 08:00 -0500", datetime(2027, 1, 13, 13, tzinfo=UTC)),
    ],
)
def test_new_column_follows_the_date_format(tmp_path, name, date_format, text, expected):
    assert read_dates(tmp_path / name, [text], date_format=date_format) == [expected]


def test_date_format_applies_to_partitions_and_irregular_json(tmp_path):
    path = tmp_path / "day=1.13.2027" / "a.jsonl"
    path.parent.mkdir()
    rows, _ = read_file(path, '{"id":1,"v":"1.14.2027","tags":[]}', date_format="%m.%d.%Y")
    assert rows == [{"id": 1, "v": date(2027, 1, 14), "tags": "[]", "day": date(2027, 1, 13)}]


@pytest.mark.parametrize("should_create", [False, True])
def test_late_refusal_reports_the_imported_rows(
    run_nyala, client, table_name, tmp_path, should_create
):
    (tmp_path / "a.csv").write_text("id,v\n1,2027-01-13\n2,2027-01-14\n")
    (tmp_path / "b.csv").write_text("id,v\n3,01/02/2027\n")
    if not should_create:
        client.create_table(table_name, pa.schema({"id": pa.int64(), "v": pa.date32()}), ["id"])
    options = ["--create", "--primary-key", "id"] if should_create else []
    message = run_nyala("table", "import", table_name, tmp_path, *options, exit_code=1).stderr
    assert "--date-format" in message and "already stored 2 rows" in message
    assert ("drop the table" if should_create else "--upsert also overwrites") in message


def test_refusal_of_a_later_block_follows_the_results_of_all_writes(
    client, table_name, tmp_path, monkeypatch
):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", 64)
    path = tmp_path / "a.csv"
    path.write_text("id,v\n" + "".join(f"{id},a\n" for id in range(50)) + '50,"a\n51,b"\n')
    table = client.create_table(table_name, pa.schema({"id": pa.int64(), "v": pa.string()}), ["id"])
    imported_count = 0
    with pytest.raises(nyala.InvalidArgument, match="--quoting"):
        for each in import_file(table, open_source(path, ReadOptions(), ["id"]), Operation.INSERT):
            imported_count += each.imported_count
    assert imported_count == table.scan().count_rows() > 35


@pytest.mark.parametrize(
    ("text", "data_type"),
    [
        ("01.02.2027", pa.date32()),
        ("01/02/2027", pa.date32()),
        ("12.000", pa.int64()),
        ("$12", pa.int64()),
    ],
)
def test_read_error_in_a_convention_search_stops_the_import(tmp_path, monkeypatch, text, data_type):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", 64)
    path = tmp_path / "a.jsonl"
    path.write_text(f'{{"v":"{text}"}}\n' * 50 + '{"v":"ü"}\n', encoding="cp1252")
    source = open_source(path, ReadOptions(), ["v"])
    with pytest.raises(nyala.InvalidArgument, match="--encoding"):
        source.parse_texts("v", pa.array([text]), pa.field("v", data_type))


@pytest.mark.parametrize("prices", [[b"\xff", b"1,2"], [b"1,2", b"\xff"]])
def test_ignored_column_with_invalid_utf8_is_no_number_column(tmp_path, prices):
    path = tmp_path / "a.parquet"
    texts = pa.array(prices).view(pa.string())
    pq.write_table(pa.table({"id": [1, 2], "quantity": ["12.000"] * 2, "price": texts}), path)
    assert read_first_quantity([path], None) == 12


@pytest.mark.parametrize("text_type", [pa.string(), pa.large_string(), pa.string_view()])
@pytest.mark.parametrize(
    ("text", "expected"), [("01.02.2027", date(2027, 2, 1)), ("$1.500", 1.5), ("true", True)]
)
def test_parquet_string_with_invalid_utf8_rejects_only_its_row(tmp_path, text_type, text, expected):
    path = tmp_path / "a.parquet"
    texts = pa.array([text.encode(), b"\xff"]).view(pa.string()).cast(text_type)
    pq.write_table(pa.table({"id": [1, 2], "v": texts}), path)
    schema = pa.schema({"id": pa.int64(), "v": pa.scalar(expected).type})
    (chunk,) = open_sources([path], ReadOptions(), ["id"])[0].read_chunks(schema, {})
    assert chunk.batch.to_pylist() == [{"id": 1, "v": expected}]
    assert len(chunk.rejections) == 1


def test_dotted_dates_need_the_format_if_another_file_has_the_month_first(tmp_path):
    paths = [tmp_path / name for name in ("a.csv", "b.parquet", "c.csv", "d.csv")]
    paths[0].write_text("id,v\n1,01.02.2027\n")
    pq.write_table(pa.table({"id": [2], "v": [date(2027, 1, 13)]}), paths[1])
    paths[2].write_text("id\n3\n")
    schema = pa.schema({"id": pa.int64(), "v": pa.date32()})

    def read_first_date(other_text):
        paths[3].write_text(f"id,V\n4,{other_text}\n")
        source = open_sources(paths, ReadOptions(), ["id"])[0]
        return next(source.read_chunks(schema, {})).batch["v"][0].as_py()

    assert read_first_date("13.01.2027") == read_first_date("03.01.2027") == date(2027, 2, 1)
    with pytest.raises(nyala.InvalidArgument, match="--date-format"):
        read_first_date("01.13.2027")


def test_os_error_reports_the_imported_rows(run_nyala, client, table_name, tmp_path):
    path = tmp_path / "a.csv"
    path.write_text("id,v\n0,1\n" + "".join(f"{id},x\n" for id in range(1, 2000)))
    client.create_table(table_name, pa.schema({"id": pa.int64(), "v": pa.int64()}), ["id"])
    arguments = ["table", "import", table_name, path, "--rejections", "/dev/full"]
    message = run_nyala(*arguments, exit_code=1).stderr
    assert "No space left" in message and "already stored at least 1 row" in message
