"""A write takes every Arrow layout of a supported type."""

from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import nyala
from support.tables import list_rows

TEXTS = pa.array(["a", "a", "a", None, None, "a text that no view holds inline", "b"])
RUN_ENDS = pa.array([2, 3, 7], pa.int16())
LAYOUTS = {
    "views": TEXTS.cast(pa.string_view()),
    "runs": pc.run_end_encode(TEXTS),
    "runs of integers": pa.RunEndEncodedArray.from_arrays(
        RUN_ENDS, pa.array([0, 1, None, 3]).slice(1)
    ),
    "runs of a dictionary": pa.RunEndEncodedArray.from_arrays(
        RUN_ENDS, TEXTS[4:].dictionary_encode()
    ),
    "nested dictionaries": pa.DictionaryArray.from_arrays(
        [0, 6, None, 3, 5], TEXTS.dictionary_encode()
    ),
    "float16": pa.array([*range(0x7C01), *range(0x8000, 0xFC01)], pa.uint16()).view(pa.float16()),
    "decimal256": pa.array([0, Decimal("-1.5"), None, 10**36], pa.decimal256(38, 1)),
    "negative scale": pa.array([0, Decimal("12E3"), None], pa.decimal128(5, -3)),
    "scale above the precision": pa.array([None, 12], pa.decimal128(2, 0)).view(
        pa.decimal128(2, 5)
    ),
}


@pytest.mark.parametrize("values", LAYOUTS.values(), ids=list(LAYOUTS))
def test_layout_keeps_its_values(client, table_name, values):
    batch = pa.record_batch({"id": pa.arange(0, len(values)), "value": values}).slice(1)
    table = client.create_table(table_name, batch.schema, ["id"])
    table.insert(batch)
    assert list_rows(table) == batch.to_pylist()


def test_decimal_beyond_128_bits_is_a_row_error(client, table_name):
    table = client.create_table(table_name, pa.schema({"id": pa.int64()}), ["id"])
    with pytest.raises(nyala.RowErrors, match="more than 38 digits") as caught:
        table.insert(pa.table({"id": pa.array([-7, 2**128 + 1, 2**127], pa.decimal256(60, 0))}))
    assert [error.index for error in caught.value.errors] == [1, 2]
    assert str(caught.value).count("row 1") == 1
    assert list_rows(table) == [{"id": -7}]


@pytest.mark.parametrize(
    ("data_type", "name"), [(pa.list_(pa.int8()), "list"), (pa.time64("us"), "time of day")]
)
def test_unsupported_type_is_named(client, table_name, data_type, name):
    with pytest.raises(nyala.InvalidArgument, match=f"'value'.*the Arrow type {name} is not"):
        client.create_table(table_name, pa.schema({"id": pa.int64(), "value": data_type}), ["id"])
