"""An import drops, merges or changes nothing unless the file or an option is unambiguous."""

import csv
import io
import random

import pyarrow as pa
import pytest

import nyala
from nyala.files.exporting import write_csv
from nyala.files.importing import infer_schema, open_source
from nyala.files.source import GENERATED_KEY, ReadOptions


@pytest.fixture(params=[8, 1 << 20])
def read_csv(request, tmp_path, monkeypatch):
    """The function returns the rows as tuples, and the rejections by position."""
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", request.param)

    def read_rows(text, key=("id",), column_types=None, **options):
        path = tmp_path / "a.csv"
        path.write_bytes(text.encode())
        source = open_source(path, ReadOptions(**options), key)
        chunks = list(source.read_chunks(infer_schema([source], key, column_types or {}), {}))
        rows = [tuple(row.values()) for chunk in chunks for row in chunk.batch.to_pylist()]
        return rows, dict(each for chunk in chunks for each in chunk.rejections)

    return read_rows


in_one_block = pytest.mark.parametrize("read_csv", [1 << 20], indirect=True)


@pytest.mark.parametrize(
    "text",
    [
        '"id","v"\n1,"\n2,"\n',
        '"id","v"\n0,"x"\n1,"\n2,"\n',
        '"id","v"\n1,"fragile\n2,12"\n',
        'id,v\n1,"a\n2"\n',
        'id,v,w\n1,"a\n2,b",c\n3,d,e\n',
        'id,v,w\n1,"a,x\n2,b,c"\n3,d,e\n',
        'id,v\n1,"a\nA7,b"\n3,c\n',
        'id,v,w\n1,a,"b\n2,c,d\n3\nnote\nend"\n',
        'id\nbolt\n"fragile\nnut\npipe 12"\n',
        'id,"v\n1,a"\n2,b\n',
    ],
)
def test_stray_quotes_need_the_quoting(read_csv, text):
    with pytest.raises(nyala.InvalidArgument, match=r"--quoting none.*--quoting double"):
        read_csv(text)


@in_one_block
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC, csv.QUOTE_ALL])
@pytest.mark.parametrize(
    "cell",
    [
        "Main St 5\n0150 Oslo",
        "Main St 5\n10115",
        "Acme\n12 Main St, Oslo, NO",
        "Dear Ann,\n\nthanks, and goodbye.\nBob",
        "Steps:\n1. Open\n2. Close",
        '{\n  "a": 1,\n  "b": [1, 2, 3]\n}',
        "ends with a line break\n",
    ],
)
def test_ordinary_cell_of_several_lines_needs_no_option(read_csv, quoting, cell):
    rows = [(1, "bolt", "plain"), (2, "nut", cell), (3, "pipe", "plain")]
    output = io.StringIO()
    csv.writer(output, quoting=quoting).writerows([("id", "item", "Note\n(free text)"), *rows])
    assert read_csv(output.getvalue()) == (rows, {})


@pytest.mark.parametrize(
    "text",
    [
        "code,count\nid,n/a\nbox,3\n",
        "code,name\nID,Idaho\n12,Ohio\n",
        "code,name\n\nID,Idaho\n12,Ohio\n",
        "code,name\nAL,Alabama\n\nID,Idaho\nOH,Ohio\n",
        "Report\ncode;2027\nID;none\nOH;5\n",
        ",code\n0,ID\n1,OH\n",
        "code\nID\n18\n",
        "code\nAL\n\nID\nOH\n",
    ],
)
def test_row_below_another_header_is_no_header(read_csv, text):
    with pytest.raises(nyala.InvalidArgument, match="--header-row"):
        read_csv(text)


@pytest.mark.parametrize(
    "text",
    ["Oslo,3\nBern,4\n", "2027-01-13;Ann\n2027-01-14;Bob\n", "Report\n\nOslo,2026\nBern,2027\n"],
)
def test_first_row_of_a_file_without_a_header_is_not_lost(read_csv, text):
    with pytest.raises(nyala.InvalidArgument, match=r"may be data.*--header-row"):
        read_csv(text, GENERATED_KEY)


@pytest.mark.parametrize(
    "text",
    [
        "SKU-1,Oslo\nSKU-22,Rome\n",
        "Ann,Main St 5\nBob,High St 12\n",
        "Ann,ann@example.com\nBob,bob@example.org\n",
        "Ann,true\nBob,false\n",
        "Ann,Oslo\nBob,Rome\nEve,Oslo\n",
        "Ann,9f86d081884c7d65\nBob,e3b0c44298fc1c14\n",
        "bolt,5 kg\nnut,12 kg\n",
    ],
)
def test_first_row_that_resembles_the_others_is_not_lost(read_csv, text):
    test_first_row_of_a_file_without_a_header_is_not_lost(read_csv, text)
    assert len(read_csv(text, GENERATED_KEY, header_row=1)[0]) == text.count("\n") - 1


@pytest.mark.parametrize(
    "text", ["name,city\nAnn,Oslo\nBob,Rome\n", "col1,col2\nSKU-1,Oslo\nSKU-2,Rome\n"]
)
def test_header_above_words_needs_no_option(read_csv, text):
    assert len(read_csv(text, GENERATED_KEY)[0]) == 2


@pytest.mark.xfail(strict=True, reason="A file with the header Name,City has the same form")
def test_known_issue_first_row_of_distinct_words_is_not_lost(read_csv):
    test_first_row_of_a_file_without_a_header_is_not_lost(read_csv, "Ann,Oslo\nBob,Rome\n")


@pytest.mark.parametrize("header", ["city,2026", "city,2027-01-13", "city,q1"])
def test_header_with_a_year_or_a_date_needs_no_option(read_csv, header):
    assert len(read_csv(f"{header}\nOslo,3\nBern,4\n", GENERATED_KEY)[0]) == 2


@pytest.mark.parametrize(
    "title",
    [
        "Stock\n",
        "Stock,\n",
        "Stock, January 2027\n",
        "Exported by:,Ann\n",
        "Stock\nCreated,2027-01-13\n\n",
        "Stock,\nOslo depot,\n,\n",
    ],
)
def test_title_needs_no_option(read_csv, title):
    assert read_csv(f"{title}id,count\n1,5\n2,6\n") == ([(1, 5), (2, 6)], {})
    rows, _ = read_csv(f"{title}\nid,count\n1,5\n2,6\n", GENERATED_KEY)
    assert [row[:2] for row in rows] == [(1, 5), (2, 6)]


@pytest.mark.parametrize("first_row", ["Stock,January", "Stock, January", "Author:,Ann"])
def test_row_that_may_be_a_title_needs_the_header_row_without_a_key(read_csv, first_row):
    with pytest.raises(nyala.InvalidArgument, match=r"title above the header in row 2"):
        read_csv(f"{first_row}\ncity,kg\nLima,6\nOslo,5\n", GENERATED_KEY)


@in_one_block
@pytest.mark.parametrize(
    "text",
    [
        "respondent,rating,age\n1,Good,30\n2,Average,31\n3,Poor,29\n4,Average,30\n",
        "year,sex,count\n2020,Total,64\n2020,Male,31\n2020,Female,33\n",
        "product,size\nShirt,M\nShoe,42\nBoot,44\n",
        "campaign,conversion_rate\na,0.10\nb,0.25\n",
        "city,zip,house\nOslo,150,4\nLondon,N1 9GU,Flat 2\nBonn,53111,7\n",
        "company,address\nShell,1 Strand\nTotal,2 Place\nBP,9 Square\n",
        '"name","phone","zip"\n"Ann","555","101"\n"Bob","unlisted","abroad"\n"Eve","556","102"\n',
    ],
)
def test_ordinary_file_needs_no_option(read_csv, text):
    rows, rejections = read_csv(text, GENERATED_KEY)
    assert (len(rows), rejections) == (text.count("\n") - 1, {})


@pytest.mark.parametrize("quoting", [None, "backslash"])
def test_padding_before_a_separator_is_removed(read_csv, quoting):
    text = 'id     | kg | note\nLima   | 6  | 5" b  \n"A | " | 5  | c\n'
    assert read_csv(text, quoting=quoting) == ([("Lima", 6, '5" b'), ("A | ", 5, "c")], {})


@pytest.mark.parametrize("column_type", [pa.int64(), pa.float64()])
def test_three_zeros_beside_a_whole_number_need_the_separator(read_csv, column_type):
    text, types = "id\tkg\nLima\t12.000\nOslo\t250\n", {"kg": column_type}
    with pytest.raises(nyala.InvalidArgument, match="--decimal-separator"):
        read_csv(text, column_types=types)
    assert read_csv(text, column_types=types, decimal_separator=",")[0][0] == ("Lima", 12000)


@pytest.mark.parametrize("total_row", [",Total,11,#DIV/0!", "3,Total,11,", ",,11,3"])
def test_total_in_another_layout_is_no_data(read_csv, total_row):
    text = f"id,city,kg,rate\n1,Lima,6,1\n2,Oslo,5,2\n{total_row}\n"
    rows, rejections = read_csv(text, GENERATED_KEY)
    assert len(rows) == 2 and "--total-rows" in rejections[4]
    rows, rejections = read_csv(text, GENERATED_KEY, total_rows="skip")
    assert (len(rows), rejections) == (2, {})
    assert len(read_csv(text.replace(total_row, ",,12,3"), GENERATED_KEY)[0]) == 3


@pytest.mark.parametrize(
    "total_row",
    [
        "North,Q1 Total,EUR,450",
        "North,Total,EUR,450",
        "North,Total Q1,EUR,450",
        "North,Subtotal,-,50",
        "North,Totals for Q1,EUR,450",
        "North,Q1-Total,EUR,450",
        "North Total,n/a,EUR,450",
        "North,total,EUR,450",
        "North,total for q1,EUR,450",
    ],
)
def test_subtotal_that_does_not_add_up_is_rejected(read_csv, total_row):
    rows = [("North", "Jan", "EUR", 100), ("North", "Feb", "EUR", 200), ("West", "Apr", "EUR", 7)]
    lines = ["region,id,currency,amount", *(",".join(map(str, row)) for row in rows)]
    text = "\n".join([*lines[:3], total_row, lines[3]])
    actual_rows, rejections = read_csv(text)
    assert actual_rows == rows and "--total-rows" in rejections[4]
    assert len(read_csv(text, total_rows="keep")[0]) == 4
    exact_text = text.replace(total_row, total_row.rpartition(",")[0] + ",300")
    assert read_csv(exact_text, total_rows="skip") == (rows, {})


@pytest.mark.parametrize("mode", ["reject", "skip"])
@pytest.mark.parametrize("label", ["Q1 Sum", "Q1 Average", "Dim Sum", "Q1 Total", "Total Energies"])
def test_label_that_may_be_data_is_neither_stored_nor_skipped(read_csv, label, mode):
    rows, rejections = read_csv(f"id,v\na,100\nb,200\n{label},170\nc,7\n", total_rows=mode)
    assert len(rows) == 3 and "--total-rows keep" in rejections[4]


@pytest.mark.parametrize("unit", [" kg", "kg", " pcs.", " items", " m³"])
@pytest.mark.parametrize("label", ["Total", "total", "Q1 Total"])
def test_total_with_a_unit_is_no_data(read_csv, label, unit):
    rows = [("bolt", f"2{unit}"), ("nut", f"3{unit}"), ("pipe", f"7{unit}")]
    text = f"id,v\nbolt,2{unit}\nnut,3{unit}\n{label},5{unit}\npipe,7{unit}\n"
    actual_rows, rejections = read_csv(text)
    assert actual_rows == rows and "--total-rows" in rejections[4]
    assert read_csv(text, total_rows="skip") == (rows, {})


def test_unit_in_the_total_alone_leaves_a_column_of_numbers(read_csv):
    text = "id,v\nbolt,2\nnut,3\nTotal,5 kg\n"
    assert read_csv(text, total_rows="skip") == ([("bolt", 2), ("nut", 3)], {})


def test_row_within_the_sum_of_a_total_is_data(read_csv):
    text = "id,v\nShell,10\nTotal Energies,12\nBP,4\nTotal,26\n"
    expected_rows = [("Shell", 10), ("Total Energies", 12), ("BP", 4)]
    assert read_csv(text, total_rows="skip") == (expected_rows, {})


@pytest.mark.parametrize(
    ("text", "key"),
    [
        ("name,id,price\nSoap,5017,3\nColgate Total,9203,4\nTea,1188,2\n", ["id"]),
        ("name,rank,price\nShell,11,3\nEni,12,9\nTotal,13,4\nBP,14,2\n", GENERATED_KEY),
        ("id,metric,v\ns1,axle weight,1\ns1,total weight,37\ns1,average,9\n", GENERATED_KEY),
        ("id,name,price\nA7,Soap,3\nB2,Colgate Total,4\nC9,Total Recall,2\n", ["id"]),
    ],
)
def test_row_with_its_own_key_or_serial_number_is_no_total(read_csv, text, key):
    rows, rejections = read_csv(text, key)
    assert (len(rows), rejections) == (text.count("\n") - 1, {})


@pytest.mark.parametrize("header", ["ID,NET_KG", "Id, Net Kg", '\ufeff"ID","net-kg"'])
def test_repeated_header_in_another_spelling_is_skipped(read_csv, header):
    assert read_csv(f"id,net_kg\n1,950\n{header}\n2,87\n") == ([(1, 950), (2, 87)], {})


@pytest.mark.parametrize("mode", [None, "skip"])
@pytest.mark.parametrize(
    "text",
    [
        "id,kg\n1,950\nkg,id\n87,2\n",
        "id,kg,city\n1,950,Oslo\nID,City,KG\n2,Bern,87\n",
        "id,city\nAnn,Oslo\ncity,id\nBern,Bob\n",
        "id,kg\n1,950\nid,lb\n2,87\n",
        "id,2026,2027\nOslo,1,2\nid,2027,2028\nBern,3,4\n",
        "id,name,city\na,Ann,Oslo\nid,town,name\nb,Bern,Bob\n",
        "name,id,kg\nAnn,1,950\ncity,kg,id\nOslo,87,2\n",
    ],
)
def test_header_with_other_columns_stops_the_import(read_csv, text, mode):
    with pytest.raises(nyala.InvalidArgument, match=r"other columns.*--repeated-headers keep"):
        read_csv(text, repeated_headers=mode)
    assert len(read_csv(text, repeated_headers="keep")[0]) == 3


@in_one_block
@pytest.mark.parametrize(
    "text",
    [
        "id,kg\n1,950\ncode,lb\n2,87\n",
        "id,city,kg\n1,Oslo,950\nTruck,Driver,Hours\n2,Ann,8\n",
        "id,kg\nOslo,950\n\ndriver,hours\nAnn,8\n",
    ],
)
def test_header_without_any_of_the_names_stops_the_import(read_csv, text):
    test_header_with_other_columns_stops_the_import(read_csv, text, None)


@in_one_block
@pytest.mark.parametrize("row", ["c,unknown,unknown", "c,nan,inf", "c,n/a,none", "c,#N/A,#REF!"])
def test_row_of_missing_values_is_no_header(read_csv, row):
    rows, rejections = read_csv(f"id,v,w\na,1,2\nb,3,4\n{row}\n")
    assert (len(rows), rejections) == (3, {})


def test_name_in_a_single_column_is_not_skipped(read_csv):
    rows, rejections = read_csv('"id"\n"1"\n"2"\n"id"\n"3"\n')
    assert len(rows) == 3 and "--repeated-headers" in rejections[4]


def test_data_row_with_the_name_of_a_column_is_no_header(read_csv):
    text = "id,count\nname,5\nid,7\ncount,NA\nsize,2\n"
    assert read_csv(text) == ([("name", 5), ("id", 7), ("count", None), ("size", 2)], {})


@pytest.mark.parametrize("texts", [["1.1", "1.10"], ["3.10", "2", "3.9", "3.11"]])
def test_version_numbers_need_a_type(read_csv, texts):
    text = "id,v\n" + "".join(f"{index},{each}\n" for index, each in enumerate(texts))
    with pytest.raises(nyala.InvalidArgument, match=r"\.10.*--column v:string.*v:float64"):
        read_csv(text)
    assert read_csv(text, column_types={"v": pa.string()})[0] == list(enumerate(texts))


@pytest.mark.parametrize("name", ["version", "appVersion", "FW Rev", "release_no"])
def test_column_named_like_a_version_needs_a_type_for_a_final_zero(read_csv, name):
    with pytest.raises(nyala.InvalidArgument, match=r"1\.10.*version numbers.*:string"):
        read_csv(f"id,{name}\n1,1.10\n2,2.3\n")
    assert read_csv("id,revenue\n1,1.10\n2,2.3\n") == ([(1, 1.1), (2, 2.3)], {})


@pytest.mark.parametrize(
    "texts", [["1.10", "1.25"], ["1.1", "1.15", "1.0"], ["19.90", "2.5"], ["1.1", "1.10", "1.05"]]
)
def test_decimal_numbers_need_no_type(read_csv, texts):
    text = "id,v\n" + "".join(f"{index},{each}\n" for index, each in enumerate(texts))
    assert read_csv(text) == (list(enumerate(map(float, texts))), {})


@pytest.mark.parametrize("text", ["1234567.1234567891", "12345678.1234567891", "9.000000000000003"])
def test_last_digit_of_a_csv_number_is_kept(read_csv, text):
    assert read_csv(f"id,v\n1,{text}\n") == ([(1, text)], {})
    rows, rejections = read_csv(f"id,v\n1,{text}\n", column_types={"v": pa.float64()})
    assert not rows and "rounded" in rejections[2]


@in_one_block
def test_few_misrounded_floats_among_many_are_floats(read_csv):
    texts = [f"{1e6 + index / 7:.10f}" for index in range(1, 40)] + ["1234567.1234567891"]
    text = "".join(f"{index},{each}\n" for index, each in enumerate(texts))
    assert read_csv(f"id,v\n{text}") == (list(enumerate(map(float, texts))), {})


@in_one_block
@pytest.mark.parametrize("max_whole_part", [9, 12, 99])
def test_many_exact_decimals_keep_their_last_digits(read_csv, max_whole_part):
    generator = random.Random(1)
    texts = [
        f"{generator.randint(1, max_whole_part)}.{generator.randrange(10**15):015}"
        for _ in range(1000)
    ]
    text = "".join(f"{index},{each}\n" for index, each in enumerate(texts))
    assert read_csv(f"id,v\n{text}") == (list(enumerate(texts)), {})


def test_exact_number_that_is_also_the_text_of_a_float_needs_a_type(read_csv):
    with pytest.raises(nyala.InvalidArgument, match=r"1234567892.*--column v:string"):
        read_csv("id,v\n1,12345678.1234567892\n2,1.5\n")
    rows = [(index, 1e7 + index / 7) for index in range(20)]
    text = "".join(f"{index},{value:.10f}\n" for index, value in rows)
    assert read_csv(f"id,v\n{text}") == (rows, {})


@pytest.mark.parametrize(
    "text",
    [
        "id,v\n1,'=A1\n",
        '"id","v"\n1,"\'-x"\n2,plain\n',
        '"id","v"\n1,"\'@x"\n2,"=A1"\n',
        '"id","v"\n1,"\'-5"\n',
    ],
)
def test_apostrophe_outside_an_export_needs_an_option(read_csv, text):
    with pytest.raises(nyala.InvalidArgument, match=r"--unescape-formulas.*--no-unescape-formulas"):
        read_csv(text)
    kept_cell = read_csv(text, unescape_formulas=False)[0][0][1]
    assert kept_cell == "'" + read_csv(text, unescape_formulas=True)[0][0][1]


@in_one_block
def test_export_needs_no_option(read_csv):
    texts = ["=A1", "'=A1", "'-5", "-5", "+47 1", "\tx", "'tis", "a\n2,b", "", None]
    batch = pa.record_batch({"id": range(-5, 5), "@v": texts})
    output = pa.BufferOutputStream()
    write_csv(output, batch.schema, [batch])
    assert read_csv(output.getvalue().to_pybytes().decode()) == (list(enumerate(texts, -5)), {})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An export has the same bytes")
def test_known_issue_apostrophe_in_the_layout_of_an_export_is_kept(read_csv):
    assert read_csv('"id","v"\n1,"\'=A1"\n')[0] == [(1, "'=A1")]


def test_create_prints_the_replication_factor(run_nyala, client, table_name, tmp_path):
    (tmp_path / "a.csv").write_text("id\n1\n")
    message = run_nyala("table", "import", table_name, tmp_path / "a.csv", "--create").stderr
    replication_factor = client.open_table(table_name).description.replication_factor
    assert f"with replication factor {replication_factor}" in message


@in_one_block
@pytest.mark.parametrize("header", ["Depot,2026", "Depot,2027-01-13", "Depot:,kg:", "Depot,kg"])
def test_blank_row_after_every_row_changes_nothing(read_csv, header):
    text = f"{header}\nOslo,5\nBern,6\nLima,closed\nRome,7\nBari,8\n"
    rows, rejections = read_csv(text.replace("\n", "\r\r\n"), GENERATED_KEY)
    assert [row[0] for row in rows] == ["Oslo", "Bern", "Lima", "Rome", "Bari"] and not rejections


def test_blank_row_after_every_row_marks_no_title_above_a_key(read_csv):
    with pytest.raises(nyala.InvalidArgument, match="--header-row"):
        read_csv("code,2026\r\r\nAL,5\r\r\nID,none\r\r\nOH,7\r\r\n")


@pytest.mark.parametrize(
    "text",
    [
        "Depot,2026\n\nLima,closed\nRome,7\nBari,8\n",
        "Depot,2027-01-13\n\nLima,closed\nRome,7\nBari,8\n",
        "Depot:,Stock:\n\nLima,closed\nRome,7\nBari,8\n",
        "Model,2026\n\nCorolla,sold\nX5,7\nA4,8\n",
        "name, address\n\nAnn,Rose Cottage\nBob,12 High St\n",
        "Stock report,January\nSKU,QTY\nA1,5\nB2,7\n",
        "Stock report,January\nCITY,QTY\nLima,5\nOslo,7\n",
        "Stock report,January\nID,Name\n1,Ann\n2,Bob\n",
        "Stock report,January\nroom,area_m2\nA1,5\nB2,7\n",
        "Stock report,January\n\nCity,Q1\nLima,5\nOslo,7\n",
        "Stock report,January\nitem,load\nBox,5 Pallets\nBag,7 Pallets\n",
        "Stock report\n\nName\nAnn\nBob\n",
        "Author:,Ann\n\nCity,2026\nLima,5\nOslo,7\n",
        "Author:,Ann\n\nName,City\nBob,Oslo\nEve,Rome\n",
        "Stock report,January\nDay,City\n5 Jan 2027,Oslo\n6 Jan 2027,Lima\n",
        "Stock,January\nsku,name\nA1,Box\nB2,Bag\n",
        "Created,2027-01-13\nCountry,Seat\nNO,1C\nUS,3B\n",
        "Mailing list\nemail\nida7@example.com\neve7@example.com\n",
        "Host,2027-01-13\n\nweb1,down\nMail,5\nGateway,7\n",
        "Host,2027-01-13\n\nProxy,\nweb,down\nMail,5\nGateway,7\n",
    ],
)
def test_two_possible_headers_need_the_header_row_without_a_key(read_csv, text):
    with pytest.raises(nyala.InvalidArgument, match=r"row 1 may be the header.*--header-row"):
        read_csv(text, GENERATED_KEY)


@pytest.mark.parametrize("title", ["Created,2027-01-13", "Author:,Ann", "Year:,2027"])
@pytest.mark.parametrize("header", ["room,area_m2", "Room,Q1", "ROOM,AREA"])
def test_title_above_any_names_is_skipped_without_a_key(read_csv, title, header):
    rows, rejections = read_csv(f"{title}\n\n{header}\nA1,5\nB2,7\n", GENERATED_KEY)
    assert ([row[:2] for row in rows], rejections) == ([("A1", 5), ("B2", 7)], {})


@in_one_block
@pytest.mark.parametrize(
    "text",
    [
        "name,email\nAnn,ann@example.com\nBob,bob77@example.com\nCy,cy2@example.org\n",
        "make,model\nToyota,Corolla\nBMW,X5\nAudi,A4\nMazda,CX-5\n",
        "make,model\nBMW,X5\nPeugeot,208\nFiat,500\n",
        "name,address\nAnn,Rose Cottage\nBob,12 High St\nEve,3 Low Rd\n",
        "name,score\nAnn,absent\nBob,5\nCy,absent\nDi,7\nEve,6\n",
        "id,build_cost,cross_section,Release Fee\n1,10.50,1.50,3.10\n2,20.20,2.50,4.20\n",
    ],
)
def test_plain_list_needs_no_option(read_csv, text):
    test_ordinary_file_needs_no_option(read_csv, text)


@pytest.mark.parametrize(
    "lines",
    [
        "Box,5,0\nBag,6,0\n,11,0",
        "Box,5,\nBag,6,3\n,11,3",
        "Box,5,\nBag,6,\n,11,0",
        "Box,5,0.1\nBag,6,-0.1\n,11,0.0",
        "Box,5,1\nBag,6,2\n,11,-",
        "Box,5,1\nBag,6,2\n\n,11,3",
        "Box,5 kg,1\nBag,6 kg,2\n,11 kg,3",
    ],
)
def test_unlabeled_total_needs_one_sum_of_several_rows(read_csv, lines):
    text = f"item,amount,fee\n{lines}\n"
    rows, rejections = read_csv(text, GENERATED_KEY)
    assert len(rows) == 2 and "--total-rows" in rejections[text.count("\n")]
    assert len(read_csv(text.replace(",11", ",12"), GENERATED_KEY)[0]) == 3


@pytest.mark.parametrize("lines", ["Box,0,\nBag,0,3\n,0,3", "Box,5,1\nBag,6,2\n,11,0"])
def test_last_row_without_such_sums_is_data(read_csv, lines):
    rows, rejections = read_csv(f"item,amount,fee\n{lines}\n", GENERATED_KEY)
    assert (len(rows), rejections) == (3, {})


@pytest.mark.parametrize("unit", [" Pallets", "KG", "kWh", " Stück", " BOXES"])
@pytest.mark.parametrize("label", ["Total", "Q1 Total"])
def test_total_with_the_unit_of_the_row_above_is_no_data(read_csv, label, unit):
    test_total_with_a_unit_is_no_data(read_csv, label, unit)


@in_one_block
@pytest.mark.parametrize(
    "text",
    [
        "id,2025,2026\nOslo,10,20\nLima,30,40\nProduct,Units,Price\nBox,1,2\n",
        "id,2026\nOslo,10\nLima,30\n\nProduct,Units\nBox,1\n",
        "id,2025,2026\nOslo,10,20\nLima,30,40\n\nProduct,Q1,Q2\nBox,1,2\n",
        "id,2026\n\nOslo,10\n\nLima,30\n\n\n\nProduct,Units\n\nBox,1\n",
    ],
)
def test_second_header_below_years_stops_the_import(read_csv, text):
    with pytest.raises(nyala.InvalidArgument, match="other columns"):
        read_csv(text)


@pytest.mark.parametrize("name", ["release_current", "Rev. Level", "build_target"])
def test_qualified_name_of_a_version_needs_the_type(read_csv, name):
    with pytest.raises(nyala.InvalidArgument, match="version numbers"):
        read_csv(f"id,{name}\n1,1.10\n2,2.3\n")


def test_product_with_a_size_is_not_skipped_as_a_total(read_csv):
    text = "id,size,price\nColgate Max,75ML,3\nColgate Total,100ML,4\n"
    rows, rejections = read_csv(text, total_rows="skip")
    assert len(rows) + len(rejections) == 2


@in_one_block
@pytest.mark.xfail(strict=True, reason="The file has the form of a header above a list of models")
def test_title_of_single_words_above_capitalized_names_needs_the_header_row(read_csv):
    with pytest.raises(nyala.InvalidArgument, match="--header-row"):
        read_csv("Stock,January\nCode,Name\nA1,Box\nB2,Bag\n", GENERATED_KEY)


@in_one_block
@pytest.mark.xfail(strict=True, reason="The file has the form of a title above a header")
def test_lowercase_remark_below_a_date_and_a_blank_row_needs_the_header_row(read_csv):
    with pytest.raises(nyala.InvalidArgument, match="--header-row"):
        read_csv("Host,2027-01-13\n\nweb,down\nMail,5\nGateway,7\n", GENERATED_KEY)


@pytest.mark.xfail(strict=True, reason='The row has the form of "Total,2 Place" below "1 Strand"')
def test_total_with_another_unit_is_no_data(read_csv):
    rows, _ = read_csv("item,load\nBag,5 Pallets\nBox,7 Boxes\nTotal,12 Items\n", GENERATED_KEY)
    assert len(rows) == 2


@pytest.mark.xfail(strict=True, reason='The row has the form of "London,N1 9GU,Flat 2"')
def test_second_header_with_digits_and_no_blank_row_stops_the_import(read_csv):
    with pytest.raises(nyala.InvalidArgument, match="other columns"):
        read_csv("city,old,new\nOslo,10,20\nLima,30,40\nProduct,Q1,Q2\nBox,1,2\n", GENERATED_KEY)
