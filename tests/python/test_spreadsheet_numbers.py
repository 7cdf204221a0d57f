"""Numbers as spreadsheets format them get a numeric column and their exact values."""

from decimal import Decimal

import pyarrow as pa
import pytest

import nyala
from nyala.files.importing import infer_schema, open_source
from nyala.files.source import ReadOptions


def read_column(directory, texts, delimiter=",", data_type=None, **options):
    """Returns the column's type, its values, and the rejections."""
    path = directory / "rows.csv"
    path.write_text(f"id{delimiter}value\n" + "".join(f'1{delimiter}"{text}"\n' for text in texts))
    source = open_source(path, ReadOptions(**options), ["id"])
    schema = infer_schema([source], ["id"], {"value": data_type} if data_type else {})
    chunks = list(source.read_chunks(schema, {}))
    values = [value for chunk in chunks for value in chunk.batch["value"].to_pylist()]
    return (
        schema.field("value").type,
        values,
        [each for chunk in chunks for each in chunk.rejections],
    )


@pytest.mark.parametrize(
    ("texts", "delimiter", "expected"),
    [
        (["1,234,567", "1,234", "-12"], ",", [1234567, 1234, -12]),
        (["1.234.567", "1.234", "12"], ";", [1234567, 1234, 12]),
        (["1 234", "12\u00a0345\u00a0678", "1'000"], ";", [1234, 12345678, 1000]),
        (["1,234", "0,5"], ";", [1.234, 0.5]),
        (["1.234", "2"], ",", [1.234, 2.0]),
        (
            ["$1,234.50", "-$5.00", "($7.25)", " $ (1.00) ", " $ -   "],
            ",",
            [1234.5, -5, -7.25, -1, 0],
        ),
        (["19,99\u00a0€", "-1.234,50 €"], ";", [19.99, -1234.5]),
        (["¥1,200,000", "¥5"], ",", [1200000, 5]),
        (["12.5%", "7%", "-0.1 %"], ",", [0.125, 0.07, -0.001]),
        (["1.23E+05", "(3)"], ",", [123000.0, -3]),
    ],
)
def test_formatted_numbers_are_numbers(tmp_path, texts, delimiter, expected):
    assert read_column(tmp_path, texts, delimiter) == (pa.array(expected).type, expected, [])


@pytest.mark.parametrize(
    "texts",
    [
        ["$5", "€5"],
        ["$5"] * 100 + ["£5"] * 100,
        ["$5%"],
        ["(-5)"],
        ["$007"],
        ["555 123 456", "555 987 654"],
        ["10.100.100.100"],
        ["9,223,372,036,854,775,808"],
    ],
)
def test_column_stays_text_if_a_number_would_lose_information(tmp_path, monkeypatch, texts):
    monkeypatch.setattr("nyala.files.source.CHUNK_BYTES", 7)
    assert read_column(tmp_path, texts) == (pa.string(), texts, [])


def test_ambiguous_grouping_follows_the_option(tmp_path):
    with pytest.raises(nyala.InvalidArgument, match="--decimal-separator"):
        read_column(tmp_path, ["1,234"])
    assert read_column(tmp_path, ["1,234"], decimal_separator=".") == (pa.int64(), [1234], [])
    assert read_column(tmp_path, ["1,234"], decimal_separator=",") == (pa.float64(), [1.234], [])


def test_numeric_column_rejects_a_second_currency(tmp_path):
    _, values, rejections = read_column(
        tmp_path, ["$1.10", "€2", "$3"], data_type=pa.decimal128(6, 2)
    )
    assert values == [Decimal("1.10"), 3]
    assert [each.position for each in rejections] == [3] and "in $" in rejections[0].message
