"""Writes a snapshot of a table to a file."""

import itertools
import json
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.description import TableDescription
from nyala.durable_files import create_replacement
from nyala.errors import InvalidArgument
from nyala.expressions import Query
from nyala.files.batches import map_in_parallel
from nyala.files.definitions import export_definition
from nyala.files.formats import get_format_suffix
from nyala.files.formatting import (
    escape_formulas,
    format_as_text,
    format_json_objects,
    is_unquoted_in_csv,
)
from nyala.files.parquet_source import DEFINITION_METADATA_KEY
from nyala.files.partitions import get_sidecar_path
from nyala.files.source import COMPRESSIONS_BY_SUFFIX
from nyala.files.tombstones import (
    DIGEST_METADATA_KEY,
    SIDECAR_MARKER,
    compute_file_sha256,
    write_tombstone_blocks,
)
from nyala.scan import LocalSteps, Scan
from nyala.table import Table

ROW_GROUP_BYTES = 64 << 20


def read_tombstones(
    table: Table, description: TableDescription, timestamp: int, replicas: str
) -> Iterator[pa.RecordBatch]:
    """Yields the keys and versions of the deletes up to `timestamp`, named as in `description`."""
    if description.version_column is not None:
        yield from table._open_scan(
            [*description.primary_key, description.version_column],
            Query(),
            timestamp,
            LocalSteps(),
            replicas=replicas,
            deletion_start_timestamp=0,
            source_description=description,
        ).to_batches()


def export_scan(
    scan: Scan,
    description: TableDescription,
    path: Path,
    file_format: str,
    should_escape_formulas: bool,
    report_rows: Callable[[int], None],
    tombstones: Iterable[pa.RecordBatch] = (),
) -> Path | None:
    """Replaces `path` only with a complete file that is on disk. Returns any sidecar's path."""

    def read_batches() -> Iterator[pa.RecordBatch]:
        for batch in scan.to_batches():
            yield batch
            report_rows(batch.num_rows)

    compression = COMPRESSIONS_BY_SUFFIX.get(path.suffix.lower())
    if compression is not None and file_format == "parquet":
        raise InvalidArgument(
            f"Parquet compresses its own pages; leave {path.suffix} out of the name {path}"
        )
    metadata = {DEFINITION_METADATA_KEY: json.dumps(export_definition(description))}
    schema = description.schema.with_metadata(metadata)
    is_versioned = description.version_column is not None
    has_sidecar = is_versioned and file_format != "parquet"
    with create_replacement(path) as temporary_path:
        with pa.output_stream(str(temporary_path), compression) as stream:
            if file_format == "parquet":
                write_parquet(stream, schema, read_batches(), tombstones if is_versioned else None)
            elif file_format == "csv":
                delimiter = "\t" if get_format_suffix(path) == ".tsv" else ","
                write_csv(stream, scan.schema, read_batches(), delimiter, should_escape_formulas)
            else:
                marker = SIDECAR_MARKER if has_sidecar else b""
                _write_lines(stream, read_batches(), format_json_objects, marker)
        if has_sidecar:  # First, so that a crash leaves a wrong digest instead of no sidecar.
            _write_sidecar(path, temporary_path, schema, tombstones)
    if has_sidecar:
        return get_sidecar_path(path)
    get_sidecar_path(path).unlink(missing_ok=True)
    return None


def _write_sidecar(
    path: Path, temporary_path: Path, schema: pa.Schema, tombstones: Iterable[pa.RecordBatch]
) -> None:
    """`temporary_path` is the complete text file that is about to replace `path`."""
    metadata = schema.metadata | {DIGEST_METADATA_KEY: compute_file_sha256(temporary_path)}
    with (
        create_replacement(get_sidecar_path(path), permissions_path=path) as output_path,
        pa.output_stream(str(output_path), compression=None) as stream,
    ):
        write_parquet(stream, schema.with_metadata(metadata), [], tombstones)


def write_csv(
    stream: pa.NativeFile,
    schema: pa.Schema,
    batches: Iterable[pa.RecordBatch],
    delimiter: str = ",",
    should_escape_formulas: bool = True,
) -> None:
    """Quotes all text, so that the empty string differs from null, which is an empty cell."""

    def format_column(values: pa.Array) -> pa.Array:
        texts = format_as_text(values)
        if not is_unquoted_in_csv(values.type):
            texts = escape_formulas(texts) if should_escape_formulas else texts
            texts = pc.binary_join_element_wise(
                '"', pc.replace_substring(texts, '"', '""'), '"', ""
            )
        return texts.fill_null("")

    def format_rows(batch: pa.RecordBatch) -> pa.Array:
        return pc.binary_join_element_wise(*map(format_column, batch.columns), delimiter)

    header = pa.record_batch([[name] for name in schema.names], names=schema.names)
    _write_lines(stream, itertools.chain([header], batches), format_rows)


def _write_lines(
    stream: pa.NativeFile,
    batches: Iterable[pa.RecordBatch],
    format_rows: Callable[[pa.RecordBatch], pa.Array],
    first_line_suffix: bytes = b"",
) -> None:
    def format_batch(batch: pa.RecordBatch) -> pa.Buffer:
        lines = pa.ListArray.from_arrays([0, batch.num_rows], format_rows(batch))
        return pc.binary_join(lines, "\n")[0].as_buffer()

    for index, buffer in enumerate(map_in_parallel(format_batch, filter(len, batches))):
        if index == 0 and first_line_suffix:
            line, separator, other_lines = buffer.to_pybytes().partition(b"\n")
            stream.write(line + first_line_suffix + separator + other_lines)
        else:
            stream.write(buffer)
        stream.write(b"\n")


def write_parquet(
    stream: pa.NativeFile,
    schema: pa.Schema,
    batches: Iterable[pa.RecordBatch],
    tombstones: Iterable[pa.RecordBatch] | None = None,
) -> int:
    """Returns the row count."""
    row_count = 0
    with pyarrow.parquet.ParquetWriter(
        stream, schema, compression="zstd", write_page_checksum=True
    ) as writer:
        for row_group in _group_batches(batches):
            writer.write_table(row_group)
            row_count += row_group.num_rows
        if tombstones is not None:
            metadata = write_tombstone_blocks(stream, _group_batches(tombstones))
            writer.add_key_value_metadata(metadata)
    return row_count


def _group_batches(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.Table]:
    """Yields tables of about ROW_GROUP_BYTES."""
    group, group_bytes = [], 0
    for batch in batches:
        group.append(batch)
        group_bytes += batch.nbytes
        if group_bytes >= ROW_GROUP_BYTES:
            yield pa.Table.from_batches(group)
            group, group_bytes = [], 0
    if group:
        yield pa.Table.from_batches(group)
