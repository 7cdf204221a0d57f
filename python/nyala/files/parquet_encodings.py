"""Decodes the Parquet values whose meaning is not in the type that pyarrow gives them."""

import json
from datetime import date
from enum import Enum, auto
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.files.batches import list_true_indexes
from nyala.files.parquet_leaves import Problems, list_leaf_fields
from nyala.files.parquet_timestamps import split_int96, split_nanoseconds
from nyala.files.parquet_types import decode_intervals

SPARK_KEY_PREFIX = b"org.apache.spark."
SPARK_SCHEMA_KEY = SPARK_KEY_PREFIX + b"sql.parquet.row.metadata"
HIVE_CALENDAR_KEY = b"writer.date.proleptic"
GREGORIAN_START = date(1582, 10, 15)
# Before this day, Spark's legacy calendar also has other UTC offsets.
STANDARD_TIME_START = date(1900, 1, 1)


class Encoding(Enum):
    PLAIN = auto()
    INT96 = auto()
    NANOSECONDS = auto()
    INTERVAL = auto()
    SPARK_MICROSECONDS = auto()
    SPARK_MONTHS = auto()
    PANDAS_PERIOD = auto()


SPLIT_ENCODINGS = (Encoding.INT96, Encoding.NANOSECONDS)
INTEGER_ENCODINGS = (Encoding.SPARK_MICROSECONDS, Encoding.SPARK_MONTHS, Encoding.PANDAS_PERIOD)


class Leaf(NamedTuple):
    encoding: Encoding
    first_exact_day: date | None  # Earlier values are in the Julian calendar.
    has_infinity: bool  # Whether the highest value and its negation are infinite, as in DuckDB.


def describe_leaves(file: pyarrow.parquet.ParquetFile) -> dict[str, list[Leaf]]:
    """Returns the leaves of each top-level column."""
    metadata = file.metadata.metadata or {}
    if "hive_schema {" in str(file.schema).splitlines()[1]:
        metadata.setdefault(HIVE_CALENDAR_KEY, b"false")  # Hive had no other before it had the key.
    spark_types = {
        field["name"]: _list_spark_leaf_types(field["type"])
        for field in json.loads(metadata.get(SPARK_SCHEMA_KEY, "{}")).get("fields", [])
    }
    has_infinity = (file.metadata.created_by or "").startswith("DuckDB")
    columns = iter(file.schema)
    leaves_by_name: dict[str, list[Leaf]] = {}
    for top_field in file.schema_arrow:
        leaves = leaves_by_name[top_field.name] = []
        type_names = iter(spark_types.get(top_field.name, []))
        for field in list_leaf_fields(top_field):
            encoding = _select_encoding(field, next(columns), next(type_names, ""))
            first_exact_day = _get_first_exact_day(field.type, encoding, metadata)
            leaves.append(Leaf(encoding, first_exact_day, has_infinity))
    return leaves_by_name


def decode_leaf(
    leaf: Leaf, values: pa.Array, *int96_readings: pa.Array
) -> tuple[pa.Array, Problems]:
    """Returns values of `SPLIT_ENCODINGS` as parquet_timestamps splits them."""
    problems: Problems = {}
    times = values
    if leaf.encoding in SPLIT_ENCODINGS:
        is_int96 = leaf.encoding is Encoding.INT96
        values = (
            split_int96(*int96_readings)
            if is_int96
            else split_nanoseconds(values, leaf.has_infinity)
        )
        times, nanoseconds = values.flatten()
        indexes = list_true_indexes(pc.and_(times.is_null(), nanoseconds.is_valid()))
        problems = dict.fromkeys(indexes, "out of range")
    elif leaf.encoding is Encoding.INTERVAL:
        values = decode_intervals(values)
    elif leaf.encoding is Encoding.SPARK_MICROSECONDS:
        values = values.cast(pa.int64()).cast(pa.duration("us"))
    elif leaf.encoding is Encoding.SPARK_MONTHS:
        values = pc.binary_join_element_wise(values.cast(pa.string()), "months", " ")
    if leaf.first_exact_day is not None:
        limit = pa.scalar(leaf.first_exact_day).cast(times.type)
        problems |= dict.fromkeys(
            list_true_indexes(pc.less(times, limit)),
            f"before {leaf.first_exact_day} in the legacy calendar of Spark or Hive; write the "
            "file again with Spark's datetimeRebaseModeInWrite and int96RebaseModeInWrite set to "
            "CORRECTED",
        )
    return values, problems


def _select_encoding(field: pa.Field, column: Any, spark_type: str) -> Encoding:
    if column.physical_type == "INT96":
        return Encoding.INT96
    if column.converted_type == "INTERVAL":
        return Encoding.INTERVAL
    if pa.types.is_timestamp(field.type) and field.type.unit == "ns":
        return Encoding.NANOSECONDS
    if pa.types.is_integer(field.type) and spark_type.startswith("interval "):
        has_months = spark_type.startswith(("interval year", "interval month"))
        return Encoding.SPARK_MONTHS if has_months else Encoding.SPARK_MICROSECONDS
    # pyarrow knows this extension type only after pandas has registered it.
    unknown_extension_name = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    if getattr(field.type, "extension_name", unknown_extension_name) == "pandas.period":
        return Encoding.PANDAS_PERIOD
    return Encoding.PLAIN


def _list_spark_leaf_types(data_type: Any) -> list[str]:
    if isinstance(data_type, str):
        return [data_type]
    children = [field["type"] for field in data_type.get("fields", [])] or [
        data_type[key]
        for key in ("elementType", "keyType", "valueType", "sqlType")
        if key in data_type
    ]
    return [name for child in children for name in _list_spark_leaf_types(child)]


def _get_first_exact_day(
    data_type: pa.DataType, encoding: Encoding, metadata: dict[bytes, bytes]
) -> date | None:
    """Spark marks the legacy calendar from 3.0, and for INT96 from 3.1. It had no other before."""
    is_int96 = encoding is Encoding.INT96
    if metadata.get(HIVE_CALENDAR_KEY) == b"false" and (is_int96 or data_type == pa.date32()):
        return GREGORIAN_START
    if not any(key.startswith(SPARK_KEY_PREFIX) for key in metadata):
        return None
    marker, first_version = (b"legacyINT96", b"3.1") if is_int96 else (b"legacyDateTime", b"3.0")
    version = metadata.get(SPARK_KEY_PREFIX + b"version", b"")
    if SPARK_KEY_PREFIX + marker not in metadata and version >= first_version:
        return None
    if data_type == pa.date32():
        return GREGORIAN_START
    if not is_int96 and getattr(data_type, "tz", None) is None:
        return None
    is_utc = metadata.get(SPARK_KEY_PREFIX + b"timeZone") in (b"UTC", b"Etc/UTC", b"GMT", b"Z")
    return GREGORIAN_START if is_utc else STANDARD_TIME_START
