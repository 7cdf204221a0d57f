"""Reads Parquet files. A position is a row number."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.errors import InvalidArgument
from nyala.files.parquet_timestamps import format_split_times, split_int96, split_nanoseconds
from nyala.files.parquet_types import convert_stored_values, decode_intervals, select_column_type
from nyala.files.source import (
    CHUNK_BYTES,
    Chunk,
    ReadOptions,
    Source,
    list_true_indexes,
    map_in_parallel,
)
from nyala.files.spellings import NANOSECONDS_PROBLEM

DEFINITION_METADATA_KEY = b"nyala.definition"
MAX_BATCH_ROW_COUNT = 65536


class ParquetSource(Source):
    def __init__(self, path: Path, options: ReadOptions) -> None:
        super().__init__(path, options)
        try:
            with self._open_file() as file:
                self._schema = file.schema_arrow
                self._int96_names = {
                    column.path for column in file.schema if column.physical_type == "INT96"
                }.intersection(self._schema.names)
                self._interval_names = {
                    column.path for column in file.schema if column.converted_type == "INTERVAL"
                }.intersection(self._schema.names)
        except pa.ArrowException as error:
            raise InvalidArgument(f"{path} is not a Parquet file: {error}") from None
        self.check_unique_names(self._schema.names)
        # The chunks of _read_columns() have these columns as parquet_timestamps splits them.
        self._split_names = self._int96_names | {
            field.name
            for field in self._schema
            if pa.types.is_timestamp(field.type) and field.type.unit == "ns"
        }
        # pandas stores an index of evenly spaced integers as its bounds only.
        self._index_ranges = {
            index["name"]: range(index["start"], index["stop"], index["step"])
            for index in (self._schema.pandas_metadata or {}).get("index_columns", [])
            if isinstance(index, dict) and index["name"] not in (None, *self._schema.names)
        }
        self._column_types = dict.fromkeys(self._index_ranges, pa.int64()) | {
            field.name: pa.string()
            if field.name in self._interval_names
            else select_column_type(field.type)
            for field in self._schema
            # An unnamed integer index holds the row numbers of a filtered DataFrame.
            if not (field.name.startswith("__index_level_") and pa.types.is_integer(field.type))
        }

    def read_definition(self) -> dict[str, Any] | None:
        """Returns the table definition that `nyala table export` stored, if any."""
        text = (self._schema.metadata or {}).get(DEFINITION_METADATA_KEY)
        return None if text is None else json.loads(text)

    def list_stored_names(self) -> list[str]:
        return list(self._column_types)

    def read_stored_chunks(self, schema: pa.Schema, defaults: dict[str, Any]) -> Iterator[Chunk]:
        fields = self.match_columns(self.list_stored_names(), schema)

        def convert_chunk(chunk: Chunk) -> Chunk:
            errors: dict[int, str] = {}
            for name, field in fields.items():
                values = chunk.batch[name]
                if name in self._split_names and field.type == pa.string():
                    errors |= _list_timestamp_errors(name, values, allows_nanoseconds=True)
                    values = format_split_times(values)
                elif name in self._split_names:
                    errors |= _list_timestamp_errors(
                        name, values, self.options.truncate_nanoseconds
                    )
                    values = values.field("time")
                elif name in self._interval_names:
                    values = decode_intervals(values)
                values = convert_stored_values(values, field.type)
                index = chunk.batch.schema.get_field_index(name)
                chunk.batch = chunk.batch.set_column(index, name, values)
            chunk.reject_rows(errors)
            return self.convert_chunk(chunk, fields)

        return map_in_parallel(convert_chunk, self._read_columns(list(fields)))

    def list_stored_types(self) -> Iterator[dict[str, Any]]:
        """A column of timestamps becomes text if it would otherwise lose nanoseconds."""
        types = dict(self._column_types)
        if self._split_names and not self.options.truncate_nanoseconds:
            for chunk in self._read_columns(list(self._split_names)):
                for name in self._split_names:
                    if pc.max(chunk.batch[name].field("nanoseconds")).as_py():
                        types[name] = pa.string()
        yield types

    def read_texts(self, name: str) -> Iterator[pa.Array]:
        chunks = self._read_columns([name])
        return (convert_stored_values(chunk.batch[name], pa.string()) for chunk in chunks)

    def _open_file(self, int96_unit: str = "us") -> pyarrow.parquet.ParquetFile:
        return pyarrow.parquet.ParquetFile(
            str(self.path),
            pre_buffer=False,
            page_checksum_verification=True,
            coerce_int96_timestamp_unit=int96_unit,
        )

    def _read_columns(self, names: list[str]) -> Iterator[Chunk]:
        with self._open_file() as file:
            groups = list(map(file.metadata.row_group, range(file.num_row_groups)))
            row_count = sum(group.num_rows for group in groups)  # Some footers have a total of 0.
            row_bytes = sum(group.total_byte_size for group in groups) // max(1, row_count)
            batch_row_count = min(MAX_BATCH_ROW_COUNT, CHUNK_BYTES // (row_bytes + 1) + 1)
            int96_names = list(self._int96_names.intersection(names))
            int96_batches = zip(
                *(
                    self._read_int96_columns(int96_names, unit, batch_row_count)
                    for unit in ("s", "ns")
                ),
                strict=True,
            )
            if any(len(values) != row_count for values in self._index_ranges.values()):
                raise InvalidArgument(
                    f"the pandas index of {self.path} does not describe its {row_count} rows; "
                    "write the file again with index=True or index=False"
                )
            stored_names = [name for name in names if name not in self._index_ranges]
            end = 0
            for batch in file.iter_batches(batch_row_count, columns=stored_names):
                start, end = end, end + batch.num_rows
                for name, values in self._index_ranges.items():
                    batch = batch.append_column(name, pa.array(values[start:end], pa.int64()))
                int96_readings = next(int96_batches) if int96_names else ()
                for name in self._split_names.intersection(names):
                    if name in int96_names:
                        times = split_int96(*(reading[name] for reading in int96_readings))
                    else:
                        times = split_nanoseconds(batch[name])
                    batch = batch.set_column(batch.schema.get_field_index(name), name, times)
                yield Chunk(batch, range(start + 1, end + 1), end / row_count)

    def _read_int96_columns(
        self, names: list[str], unit: str, batch_row_count: int
    ) -> Iterator[pa.RecordBatch]:
        with self._open_file(unit) as file:
            yield from file.iter_batches(batch_row_count, columns=names)


def _list_timestamp_errors(
    name: str, values: pa.StructArray, allows_nanoseconds: bool
) -> dict[int, str]:
    times, nanoseconds = values.flatten()
    masks = {"out of range": pc.and_(times.is_null(), nanoseconds.is_valid())}
    if not allows_nanoseconds:
        masks = {NANOSECONDS_PROBLEM: pc.not_equal(nanoseconds, 0)} | masks
    return {
        index: f"the timestamp in column {name!r} is {problem}"
        for problem, mask in masks.items()
        for index in list_true_indexes(mask)
    }
