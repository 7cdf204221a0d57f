"""Reads a Parquet file in batches whose decoded size is bounded."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.errors import InvalidArgument
from nyala.files.batches import combine_batches
from nyala.files.parquet_leaves import list_leaf_fields
from nyala.files.source import CHUNK_BYTES

MAX_BATCH_ROW_COUNT = 65536
MAX_DECODED_BYTES = 64 << 20
# For columns whose decoded size the footer does not bound.
MAX_ADAPTIVE_ROW_COUNT = 512


def open_parquet_file(
    path: Path, int96_unit: str = "us", **options: Any
) -> pyarrow.parquet.ParquetFile:
    return pyarrow.parquet.ParquetFile(
        str(path),
        pre_buffer=False,
        page_checksum_verification=True,
        coerce_int96_timestamp_unit=int96_unit,
        **options,
    )


def read_batches(
    path: Path, names: list[str], int96_names: list[str]
) -> Iterator[tuple[pa.RecordBatch, ...]]:
    """Yields rows of `names`, and the same rows of `int96_names` in seconds and in nanoseconds."""
    try:
        batch_row_count = _choose_batch_row_count(path, names)
        int96_readers = [
            _RowReader(_read_columns(path, int96_names, batch_row_count, unit))
            for unit in (("s", "ns") if int96_names else ())
        ]
        for batch in _read_columns(path, names, batch_row_count):
            for index, values in enumerate(batch.columns):
                if pa.types.is_dictionary(values.type):
                    batch = batch.set_column(
                        index, batch.field(index).name, values.dictionary_decode()
                    )
            step = max(1, batch.num_rows * 2 * CHUNK_BYTES // (batch.nbytes + 1))
            for start in range(0, batch.num_rows, step):
                rows = batch.slice(start, min(step, batch.num_rows - start))
                yield rows, *(reader.read_rows(rows.num_rows) for reader in int96_readers)
    except (pa.ArrowException, OSError) as error:
        raise _create_read_error(path, names, error) from None


class _RowReader:
    """Regroups batches, because where pyarrow ends one depends on the columns that it reads."""

    def __init__(self, batches: Iterator[pa.RecordBatch]) -> None:
        self._batches = batches
        self._unread_batches: list[pa.RecordBatch] = []

    def read_rows(self, row_count: int) -> pa.RecordBatch:
        while sum(map(len, self._unread_batches)) < row_count:
            self._unread_batches.append(next(self._batches))
        rows = pa.Table.from_batches(self._unread_batches)
        self._unread_batches = rows.slice(row_count).to_batches()
        return combine_batches(rows.slice(0, row_count))


def _read_columns(
    path: Path, names: list[str], batch_row_count: int, int96_unit: str = "us"
) -> Iterator[pa.RecordBatch]:
    with open_parquet_file(path, int96_unit) as file:
        if _has_unpredictable_size(file, names) and not _has_arrow_dictionary(file, names):
            yield from _read_adaptively(file, names, batch_row_count)
        else:
            yield from file.iter_batches(batch_row_count, columns=names)


def _has_unpredictable_size(file: pyarrow.parquet.ParquetFile, names: list[str]) -> bool:
    """A list may have any length, and a DELTA_BYTE_ARRAY value repeats a prefix of any length."""
    groups = list(map(file.metadata.row_group, range(file.num_row_groups)))
    return any(
        file.schema.column(index).max_repetition_level
        or any("DELTA_BYTE_ARRAY" in group.column(index).encodings for group in groups)
        for index, column_path in enumerate(file.reader.column_paths)
        if column_path[0] in names
    )


def _has_arrow_dictionary(file: pyarrow.parquet.ParquetFile, names: list[str]) -> bool:
    """pyarrow copies the whole dictionary in each read, so small reads take quadratic time."""
    fields = (field for field in file.schema_arrow if field.name in names)
    return any(
        pa.types.is_dictionary(leaf.type) for field in fields for leaf in list_leaf_fields(field)
    )


def _read_adaptively(
    file: pyarrow.parquet.ParquetFile, names: list[str], batch_row_count: int
) -> Iterator[pa.RecordBatch]:
    """Assembles each batch from small reads, each sized by the decoded bytes of the one before."""
    parts: list[pa.RecordBatch] = []
    byte_count = row_count = 0
    for part in file.iter_batches(1, columns=names, use_threads=False):
        part_bytes = part.get_total_buffer_size()
        if parts and (
            byte_count + part_bytes > CHUNK_BYTES or row_count + len(part) > batch_row_count
        ):
            yield pa.concat_batches(parts)
            parts, byte_count, row_count = [], 0, 0
        parts.append(part)
        byte_count, row_count = byte_count + part_bytes, row_count + len(part)
        fitting_row_count = len(part) * CHUNK_BYTES // (part_bytes + 1) + 1
        file.reader.set_batch_size(
            min(2 * len(part), fitting_row_count, MAX_ADAPTIVE_ROW_COUNT, batch_row_count)
        )
    if parts:
        yield pa.concat_batches(parts)


def _choose_batch_row_count(path: Path, names: list[str]) -> int:
    """The footer has only encoded sizes, so this assumes the longest value of each dictionary."""
    with open_parquet_file(path) as file:
        metadata = file.metadata
        leaf_indexes = [
            index
            for index, column_path in enumerate(file.reader.column_paths)
            if column_path[0] in names and file.schema.column(index).physical_type == "BYTE_ARRAY"
        ]
        fixed_row_bytes = sum(column.length for column in file.schema if column.length > 0)
    groups = list(map(metadata.row_group, range(metadata.num_row_groups)))
    row_count = sum(group.num_rows for group in groups)
    mean_row_bytes = sum(group.total_byte_size for group in groups) // max(1, row_count)
    batch_row_count = min(MAX_BATCH_ROW_COUNT, CHUNK_BYTES // (mean_row_bytes + 1) + 1)
    max_row_bytes = 0
    with open_parquet_file(
        path, metadata=metadata, read_dictionary=leaf_indexes, arrow_extensions_enabled=False
    ) as file:
        for group_index, group in enumerate(groups):
            byte_count = group.total_byte_size
            for index in leaf_indexes:
                column = group.column(index)
                if column.has_dictionary_page and group.num_rows:
                    batches = file.reader.iter_batches(
                        min(batch_row_count, 1024), [group_index], [index]
                    )
                    byte_count += column.num_values * _find_max_value_bytes(batches)
            max_row_bytes = max(max_row_bytes, byte_count // max(1, group.num_rows))
    return min(batch_row_count, MAX_DECODED_BYTES // (max_row_bytes + fixed_row_bytes + 1) + 1)


def _find_max_value_bytes(batches: Iterator[pa.RecordBatch]) -> int:
    """The first batch of one leaf column that has any value has the whole dictionary."""
    for batch in batches:
        values = batch.column(0)
        while pa.types.is_nested(values.type):
            values = values.field(0) if pa.types.is_struct(values.type) else values.values
        if not pa.types.is_dictionary(values.type):
            break
        if len(values.dictionary):
            return int(pc.max(pc.binary_length(values.dictionary)).as_py())
    return 0


def _create_read_error(path: Path, names: list[str], error: Exception) -> InvalidArgument:
    """Finds the column that pyarrow cannot read, which its message does not name."""
    for name in names:
        try:
            for _ in _read_columns(path, [name], 1024):
                pass
        except (pa.ArrowException, OSError) as column_error:
            advice = "; if it is a fixed-size array with nulls, cast it to a list in its source"
            return InvalidArgument(
                f"column {name!r} of {path} cannot be read: {column_error}"
                f"{advice if 'list' in str(column_error) else ''}"
            )
    return InvalidArgument(f"{path} cannot be read: {error}")
