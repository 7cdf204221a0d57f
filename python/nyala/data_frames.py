"""Prepares the data frames of pandas and Polars for a write, without changing a value."""

import re
import sys
from datetime import datetime
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from nyala.errors import InvalidArgument


def is_data_frame(rows: object) -> bool:
    # While another thread imports pandas, the module exists but lacks the class.
    data_frame_class = getattr(sys.modules.get("pandas"), "DataFrame", None)
    return data_frame_class is not None and isinstance(rows, data_frame_class)


def check_polars_frame(rows: Any) -> None:
    """Polars exports a Python object as its address, with nothing to mark it in the Arrow type."""
    polars = sys.modules.get("polars")
    frame_class: type[Any] | None = getattr(polars, "DataFrame", None)
    if frame_class is None or not isinstance(rows, frame_class):
        return
    for name, data_type in rows.schema.items():
        if data_type.is_object():
            raise InvalidArgument(
                f"column {name!r} has the Polars type Object; convert its values, such as UUIDs, "
                "to bytes or text"
            )


def convert_data_frame(frame: Any) -> pa.Table | list[dict[str, Any]]:
    """A named index becomes columns, and an unnamed one is left out.

    Returns dicts if a column has objects that pyarrow would coerce to the type of its first one.
    """
    try:
        if any(frame.index.names):
            names = [each for each in frame.index.names if each and each not in frame.columns]
            frame = frame.reset_index(names)
        mixed_names = [name for name, column in frame.items() if _has_mixed_objects(column)]
        table = pa.Table.from_pandas(frame.drop(columns=mixed_names), preserve_index=False)
    except (pa.ArrowException, ValueError, OverflowError) as error:
        raise InvalidArgument(f"the DataFrame has no Arrow form: {error}") from None
    table = table.drop_columns(
        [name for name in table.column_names if re.fullmatch(r"__index_level_\d+__", name)]
    )
    for index, column in enumerate(table.columns):
        if column.type in (pa.float32(), pa.float64()) and pc.any(pc.is_nan(column)).as_py():
            column = pc.if_else(pc.is_nan(column), None, column)
            table = table.set_column(index, table.field(index), column)
    if not mixed_names:
        return table
    rows = list_arrow_rows(table) if table.num_columns else [{} for _ in range(len(frame))]
    for name in mixed_names:
        for row, value, is_null in zip(rows, frame[name], frame[name].isna(), strict=True):
            row[str(name)] = None if is_null else value
    return rows


def list_arrow_rows(table: pa.Table) -> list[dict[str, Any]]:
    """Times stay pyarrow scalars, which have any precision and year, and UUIDs become bytes."""
    columns = []
    for column in table.columns:
        if column.type == pa.uuid():
            column = column.cast(column.type.storage_type)
        columns.append(list(column) if pa.types.is_temporal(column.type) else column.to_pylist())
    return [dict(zip(table.column_names, row, strict=True)) for row in zip(*columns, strict=True)]


def _has_mixed_objects(column: Any) -> bool:
    if column.dtype.name == "category":
        column = column.cat.categories
    if column.dtype != object:
        return False
    types = set(map(type, column.dropna().to_numpy()))
    # Objects of one class can still differ in their time zones.
    return len(types) > 1 or any(issubclass(each, datetime) for each in types)
