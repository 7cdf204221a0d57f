"""Maps the types of Parquet files to column types, without loss."""

import struct

import pyarrow as pa

from nyala.files.formatting import format_as_text, is_text_type

MAX_DECIMAL_PRECISION = 38

# The smallest types that hold every value of types that no column has.
WIDENED_TYPES = {
    pa.uint8(): pa.int16(),
    pa.uint16(): pa.int32(),
    pa.uint32(): pa.int64(),
    pa.uint64(): pa.decimal128(20, 0),
    pa.float16(): pa.float32(),
}
TEXT_ONLY_TYPE_TESTS = (
    pa.types.is_nested,
    pa.types.is_time,
    pa.types.is_duration,
    pa.types.is_interval,
)


def select_column_type(stored_type: pa.DataType) -> pa.DataType:
    if stored_type == pa.uuid():
        return pa.string()
    if isinstance(stored_type, pa.BaseExtensionType):
        return select_column_type(stored_type.storage_type)
    if pa.types.is_dictionary(stored_type):
        return select_column_type(stored_type.value_type)
    if pa.types.is_decimal(stored_type):
        is_too_wide = stored_type.precision > MAX_DECIMAL_PRECISION
        return (
            pa.string() if is_too_wide else pa.decimal128(stored_type.precision, stored_type.scale)
        )
    if is_text_type(stored_type) or any(test(stored_type) for test in TEXT_ONLY_TYPE_TESTS):
        return pa.string()
    return WIDENED_TYPES.get(stored_type, stored_type)


def convert_stored_values(values: pa.Array, column_type: pa.DataType) -> pa.Array:
    """Returns `values` in a type that the client converts to `column_type`, if there is one."""
    if values.type == pa.uuid() and column_type != pa.binary():
        return format_as_text(values)
    if isinstance(values.type, pa.BaseExtensionType):
        return convert_stored_values(values.storage, column_type)
    if pa.types.is_dictionary(values.type):
        return convert_stored_values(values.dictionary_decode(), column_type)
    if column_type == pa.binary():  # Text in Parquet is not Base64.
        return values if values.type == pa.binary() else values.cast(pa.large_binary())
    if is_text_type(values.type):  # pyarrow's string functions have no kernel for string_view.
        return values.cast(pa.large_string()) if values.type == pa.string_view() else values
    lossless_type = select_column_type(values.type)
    is_text = pa.string() in (lossless_type, column_type)
    return format_as_text(values) if is_text else values.cast(lossless_type)


def decode_utf8(values: pa.Array) -> tuple[pa.Array, dict[int, str]]:
    """Some programs write text as plain bytes. Also returns the problem of each other value."""
    try:
        return values.cast(pa.string()), {}
    except pa.ArrowInvalid:
        texts, problems = [], {}
    for index, data in enumerate(values.to_pylist()):
        try:
            texts.append(None if data is None else data.decode())
        except UnicodeError:
            texts.append(None)
            problems[index] = "not UTF-8 text; only a binary column can hold it"
    return pa.array(texts, pa.string()), problems


def decode_intervals(values: pa.Array) -> pa.Array:
    """pyarrow reads Parquet's INTERVAL as its 12 bytes."""

    def decode_interval(data: bytes) -> tuple[int, int, int]:
        months, days, milliseconds = struct.unpack("<III", data)
        return months, days, milliseconds * 1_000_000

    intervals = [each and decode_interval(each) for each in values.to_pylist()]
    return pa.array(intervals, pa.month_day_nano_interval())
