"""Reads Parquet files. A position is a row number."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.errors import InvalidArgument
from nyala.files.parquet_types import convert_stored_values, select_column_type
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
        except pa.ArrowException as error:
            raise InvalidArgument(f"{path} is not a Parquet file: {error}") from None
        self.check_unique_names(self._schema.names)
        # pandas stores an index of evenly spaced integers as its bounds only.
        self._index_ranges = {
            index["name"]: range(index["start"], index["stop"], index["step"])
            for index in (self._schema.pandas_metadata or {}).get("index_columns", [])
            if isinstance(index, dict) and index["name"] not in (None, *self._schema.names)
        }
        self._column_types = dict.fromkeys(self._index_ranges, pa.int64()) | {
            field.name: select_column_type(field.type)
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
            for name, field in fields.items():
                if pa.types.is_timestamp(field.type) and _has_nanosecond_unit(
                    chunk.batch[name].type
                ):
                    self._convert_to_microseconds(chunk, name)
                values = convert_stored_values(chunk.batch[name], field.type)
                index = chunk.batch.schema.get_field_index(name)
                chunk.batch = chunk.batch.set_column(index, name, values)
            return self.convert_chunk(chunk, fields)

        return map_in_parallel(convert_chunk, self._read_columns(list(fields)))

    def list_stored_types(self) -> Iterator[dict[str, Any]]:
        yield self._column_types

    def read_texts(self, name: str) -> Iterator[pa.Array]:
        chunks = self._read_columns([name])
        return (convert_stored_values(chunk.batch[name], pa.string()) for chunk in chunks)

    def _convert_to_microseconds(self, chunk: Chunk, name: str) -> None:
        nanosecond_batch = chunk.batch.select([name])
        values = nanosecond_batch[name]
        nanoseconds = values.cast(pa.int64())
        quotients = pc.divide(nanoseconds, 1000)  # Rounds toward 0.
        was_rounded_up = pc.greater(pc.multiply(quotients, 1000), nanoseconds)
        floors = pc.subtract(quotients, was_rounded_up.cast(pa.int64()))
        index = chunk.batch.schema.get_field_index(name)
        chunk.batch = chunk.batch.set_column(
            index, name, floors.cast(pa.timestamp("us", values.type.tz))
        )
        if not self.options.truncate_nanoseconds:
            _reject_truncated_timestamps(chunk, nanosecond_batch)

    def _open_file(self, int96_unit: str = "us") -> pyarrow.parquet.ParquetFile:
        return pyarrow.parquet.ParquetFile(
            str(self.path),
            pre_buffer=False,
            page_checksum_verification=True,
            coerce_int96_timestamp_unit=int96_unit,
        )

    def _read_columns(self, names: list[str]) -> Iterator[Chunk]:
        with self._open_file() as file, self._open_file("ns") as nanosecond_file:
            groups = list(map(file.metadata.row_group, range(file.num_row_groups)))
            row_count = sum(group.num_rows for group in groups)  # Some footers have a total of 0.
            row_bytes = sum(group.total_byte_size for group in groups) // max(1, row_count)
            batch_row_count = min(MAX_BATCH_ROW_COUNT, CHUNK_BYTES // (row_bytes + 1) + 1)
            int96_names = [
                column.path
                for column in file.schema
                if column.physical_type == "INT96" and column.path in names
            ]
            nanosecond_batches = nanosecond_file.iter_batches(batch_row_count, columns=int96_names)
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
                chunk = Chunk(batch, range(start + 1, end + 1), end / row_count)
                if int96_names and not self.options.truncate_nanoseconds:
                    _reject_truncated_timestamps(chunk, next(nanosecond_batches))
                yield chunk


def _has_nanosecond_unit(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_timestamp(data_type) and data_type.unit == "ns")


def _reject_truncated_timestamps(chunk: Chunk, nanosecond_batch: pa.RecordBatch) -> None:
    """pyarrow truncates an INT96 to microseconds, and wraps its nanoseconds outside the years 1677
    to 2262. The two readings are equal modulo 2^64 only if nothing was truncated."""
    errors: dict[int, str] = {}
    for name in nanosecond_batch.schema.names:
        scaled_values = pc.multiply(chunk.batch[name].cast(pa.int64()), 1000)
        is_truncated = pc.not_equal(scaled_values, nanosecond_batch[name].cast(pa.int64()))
        message = f"the timestamp in column {name!r} is {NANOSECONDS_PROBLEM}"
        errors |= dict.fromkeys(list_true_indexes(is_truncated), message)
    chunk.reject_rows(errors)
