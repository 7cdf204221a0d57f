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
from nyala.files.definitions import export_definition
from nyala.files.formats import get_format_suffix
from nyala.files.formatting import (
    escape_formulas,
    format_as_text,
    format_json_objects,
    is_unquoted_in_csv,
)
from nyala.files.parquet_source import DEFINITION_METADATA_KEY
from nyala.files.source import COMPRESSIONS_BY_SUFFIX, map_in_parallel
from nyala.scan import Scan

ROW_GROUP_BYTES = 64 << 20


def export_scan(
    scan: Scan,
    description: TableDescription,
    path: Path,
    file_format: str,
    should_escape_formulas: bool,
    report_rows: Callable[[int], None],
) -> None:
    """Replaces `path` only with a complete file that is on disk."""

    def read_batches() -> Iterator[pa.RecordBatch]:
        for batch in scan.to_batches():
            yield batch
            report_rows(batch.num_rows)

    compression = COMPRESSIONS_BY_SUFFIX.get(path.suffix.lower())
    if compression is not None and file_format == "parquet":
        raise InvalidArgument(
            f"Parquet compresses its own pages; leave {path.suffix} out of the name {path}"
        )
    with (
        create_replacement(path) as temporary_path,
        pa.output_stream(str(temporary_path), compression) as stream,
    ):
        if file_format == "parquet":
            metadata = {DEFINITION_METADATA_KEY: json.dumps(export_definition(description))}
            write_parquet(stream, description.schema.with_metadata(metadata), read_batches())
        elif file_format == "csv":
            delimiter = "\t" if get_format_suffix(path) == ".tsv" else ","
            write_csv(stream, scan.schema, read_batches(), delimiter, should_escape_formulas)
        else:
            _write_lines(stream, read_batches(), format_json_objects)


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
) -> None:
    def format_batch(batch: pa.RecordBatch) -> pa.Buffer:
        lines = pa.ListArray.from_arrays([0, batch.num_rows], format_rows(batch))
        return pc.binary_join(lines, "\n")[0].as_buffer()

    for buffer in map_in_parallel(format_batch, filter(len, batches)):
        stream.write(buffer)
        stream.write(b"\n")


def write_parquet(
    stream: pa.NativeFile, schema: pa.Schema, batches: Iterable[pa.RecordBatch]
) -> int:
    """Returns the row count."""
    row_count = 0
    with pyarrow.parquet.ParquetWriter(
        stream, schema, compression="zstd", write_page_checksum=True
    ) as writer:
        group, group_bytes = [], 0
        for batch in batches:
            group.append(batch)
            row_count += batch.num_rows
            group_bytes += batch.nbytes
            if group_bytes >= ROW_GROUP_BYTES:
                writer.write_table(pa.Table.from_batches(group))
                group, group_bytes = [], 0
        if group:
            writer.write_table(pa.Table.from_batches(group))
    return row_count
