"""The names of the column types, as commands take them and messages print them."""

import pyarrow as pa

TYPES_BY_NAME = {
    "bool": pa.bool_(),
    "int8": pa.int8(),
    "int16": pa.int16(),
    "int32": pa.int32(),
    "int64": pa.int64(),
    "float32": pa.float32(),
    "float64": pa.float64(),
    "string": pa.string(),
    "binary": pa.binary(),
    "date": pa.date32(),
    "timestamp": pa.timestamp("us"),
}
TYPE_NAMES = f"{', '.join(TYPES_BY_NAME)}, timestamp[ZONE], decimal128(PRECISION,SCALE)"


def format_type(data_type: pa.DataType) -> str:
    if pa.types.is_decimal(data_type):
        return f"decimal128({data_type.precision},{data_type.scale})"
    if pa.types.is_timestamp(data_type) and data_type.tz:
        return f"timestamp[{data_type.tz}]"
    return next((name for name, each in TYPES_BY_NAME.items() if each == data_type), str(data_type))
