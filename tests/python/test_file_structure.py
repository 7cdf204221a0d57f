"""An import finds the header, cells and keys of a file, or refuses it and names an option."""

import json
import subprocess
import sys

import pyarrow as pa
import pytest

import nyala
from nyala.files.importing import infer_schema, open_source
from nyala.files.source import GENERATED_KEY, ReadOptions

TYPE_SCHEMA = pa.schema({"id": pa.int64(), "type": pa.string()})


def read_text(path, text, key=("id",), schema=None, **options):
    """Returns the rows without a generated key, and the messages of the rejections."""
    path.parent.mkdir(exist_ok=True)
    path.write_text(text)
    source = open_source(path, ReadOptions(**options), key)
    chunks = list(source.read_chunks(schema or infer_schema([source], key, {}), {}))
    rows = [
        {name: value for name, value in row.items() if name not in GENERATED_KEY}
        for chunk in chunks
        for row in chunk.batch.to_pylist()
    ]
    return rows, [each.message for chunk in chunks for each in chunk.rejections]


@pytest.mark.parametrize(
    "text",
    [
        ",id,code,name\n0,1,AL,Alabama\n1,2,ID,Idaho\n",
        "id,code,name,\n1,AL,Alabama,\n2,ID,Idaho,x\n",
        '"id","languages"\n1,"en"\n2,"en|id|ms|de|fr"\n',
    ],
)
def test_data_cell_with_the_name_of_the_key_is_data(tmp_path, text):
    rows, rejections = read_text(tmp_path / "a.csv", text, ignore_unknown_columns=True)
    assert ([row["id"] for row in rows], rejections) == ([1, 2], [])


@pytest.mark.parametrize(
    ("text", "key", "options", "expected_row"),
    [
        ("ID\nid;name\n1;a\n", ["id"], {"header_row": 2}, {"id": 1, "name": "a"}),
        ("a,b\nc,d\nid,name\n1,a\n", ["id"], {"header_row": 3}, {"id": 1, "name": "a"}),
        ("route\nOSL|BER\nBER|ROM\n", GENERATED_KEY, {"header_row": 1}, {"route": "OSL|BER"}),
        (
            ",name\n0,Oslo\n1,Bern\n",
            GENERATED_KEY,
            {"header_row": 1, "ignore_unknown_columns": True},
            {"name": "Oslo"},
        ),
        ("a, x;b, y\n1,5;2,25\n", GENERATED_KEY, {"delimiter": ";"}, {"a, x": 1.5, "b, y": 2.25}),
        ('id\tv\n1\t"a\n2\tb\n3\t5" c\n', ["id"], {"quoting": "none"}, {"id": 1, "v": '"a'}),
        ('id\t"v\n1\t5" c\n', ["id"], {"quoting": "none"}, {"id": 1, '"v': '5" c'}),
        ('id,v\n1,"Big" box\n', ["id"], {"quoting": "none"}, {"id": 1, "v": '"Big" box'}),
        (
            'id,v,w\n1,"5\\" a,\\\\",C:\\\\b\n',
            ["id"],
            {"quoting": "backslash"},
            {"id": 1, "v": '5" a,\\', "w": "C:\\\\b"},
        ),
    ],
)
def test_ambiguous_csv_needs_an_option(tmp_path, text, key, options, expected_row):
    flag = "--" + next(iter(options)).replace("_", "-")
    with pytest.raises(nyala.InvalidArgument, match=f"a.csv.*{flag}"):
        read_text(tmp_path / "a.csv", text, key)
    rows, rejections = read_text(tmp_path / "a.csv", text, key, **options)
    assert (rows[0], rejections) == (expected_row, [])


def test_title_directly_above_a_header_without_a_key(tmp_path):
    rows, _ = read_text(tmp_path / "a.csv", "Report\ncity,count\nOslo,3\n", GENERATED_KEY)
    assert rows == [{"city": "Oslo", "count": 3}]


def test_inch_mark_in_a_padded_file(tmp_path):
    rows, rejections = read_text(tmp_path / "a.csv", 'id, v\n1, 5" pipe\n2, "a, b"\n3, "c"\n')
    assert ([row["v"] for row in rows], rejections) == (['5" pipe', "a, b", "c"], [])


def test_escaped_column_name(tmp_path):
    rows, _ = read_text(tmp_path / "a.csv", '"\'@id","\'=v"\n1,2\n', ["@id"])
    assert rows == [{"@id": 1, "=v": 2}]


@pytest.mark.parametrize("key", [["id", "depot"], ["depot"]])
def test_directory_supplies_a_key_column_of_a_csv_file(tmp_path, key):
    rows, _ = read_text(tmp_path / "depot=7" / "a.csv", "id,count\n1,5\n", key)
    assert rows == [{"id": 1, "count": 5, "depot": 7}]


def test_total_row_before_an_unterminated_blank_row(tmp_path):
    rows, rejections = read_text(tmp_path / "a.csv", "id,count\na,3\nb,7\nTotal,10\n,")
    assert len(rows) == 2 and "total row" in rejections[0]


def test_similar_json_key_does_not_replace_a_column(tmp_path):
    text = '{"id": 1, "type": "box", "_id": 77, "_type": "_doc"}\n{"id": 2, "_type": "_doc"}\n'
    with pytest.raises(nyala.InvalidArgument, match=r"'id' twice.*'_id'.*--ignore-unknown-columns"):
        read_text(tmp_path / "a.jsonl", text, schema=TYPE_SCHEMA)
    rows, _ = read_text(tmp_path / "a.jsonl", text, schema=TYPE_SCHEMA, ignore_unknown_columns=True)
    assert rows == [{"id": 1, "type": "box"}, {"id": 2, "type": None}]


def test_repeated_json_key_rejects_its_line(tmp_path):
    result = read_text(tmp_path / "a.jsonl", '{"id": 1, "id": 77}\n{"id": 2}\n')
    assert result == ([{"id": 2}], ["it has the key 'id' twice"])


def test_nested_json_keeps_its_numbers_and_keys(tmp_path):
    value = '{"a": [1234.567890123456789012, 1e400, true, null, "é\\n"], "a": {}}'
    rows, _ = read_text(tmp_path / "a.jsonl", f'{{"id": 1, "value": {value}}}\n')
    assert rows == [{"id": 1, "value": value}]


def test_unbuffered_output_repeats_a_short_write():
    program = """if True:
        import io, os, sys
        import pyarrow as pa
        from nyala.cli import main
        from nyala.cli.rows import print_rows

        class ShortWriter(io.RawIOBase):
            def writable(self): return True
            def write(self, data): return os.write(1, data[:100])

        sys.stdout = original_stream = io.TextIOWrapper(ShortWriter(), write_through=True)
        main.callback()
        batch = pa.record_batch({"id": range(1000)})
        print_rows(batch.schema, [batch], as_json=True)
    """
    output = subprocess.check_output([sys.executable, "-c", program])
    assert len(json.loads(output)) == 1000
