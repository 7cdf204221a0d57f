"""Exports and imports tombstones: the keys and versions of a versioned table's deleted rows.

Other programs must not see them as rows. A Parquet file therefore has them in bytes that belong
to no row group, and a text file in a sidecar file. See docs/formats.md.
"""

import hashlib
import json
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.description import TableDescription
from nyala.errors import InvalidArgument, RowErrors
from nyala.files.column_names import find_matching_name
from nyala.files.parquet_batches import open_parquet_file
from nyala.files.parquet_source import ParquetSource
from nyala.files.parquet_types import convert_stored_values
from nyala.files.source import Chunk, ReadOptions, Source
from nyala.table import Table

TOMBSTONE_MODES = ("absent-keys", "all", "none")
BLOCKS_METADATA_KEY = b"nyala.tombstone_blocks"
DIGEST_METADATA_KEY = b"nyala.text_sha256"
IMPORT_BATCH_ROW_COUNT = 8192
SKIP_ADVICE = (
    "--tombstones none imports only the rows, after which a replayed write can revive a deleted row"
)


def get_sidecar_path(path: Path) -> Path:
    """Spark, pyarrow and the import skip a name that starts with "_" when they read a directory."""
    path = path.resolve()
    name = path.name.encode(errors="surrogateescape")
    return path.with_name(
        f"_{path.name if len(name) <= 200 else hashlib.sha256(name).hexdigest()}.tombstones"
    )


def compute_file_sha256(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest().encode()


def read_sidecar_definition(path: Path) -> dict[str, Any] | None:
    """Returns the table definition of the text file `path`, unless it changed after its export."""
    sidecar_path = get_sidecar_path(path)
    if not sidecar_path.exists() or not _matches_sidecar(path):
        return None
    return ParquetSource(sidecar_path, ReadOptions()).read_definition()


def _matches_sidecar(path: Path) -> bool:
    with open_parquet_file(get_sidecar_path(path)) as file:
        digest: bytes | None = (file.metadata.metadata or {}).get(DIGEST_METADATA_KEY)
    return digest == compute_file_sha256(path)


def write_tombstone_blocks(stream: pa.NativeFile, blocks: Iterable[pa.Table]) -> dict[bytes, str]:
    """Appends each block to `stream` as a nested Parquet file. Returns the footer's metadata."""
    entries = []
    for block in blocks:
        output = pa.BufferOutputStream()
        pyarrow.parquet.write_table(block, output, compression="zstd")
        data = output.getvalue()
        digest = hashlib.sha256(data).hexdigest()
        entries.append({"offset": stream.tell(), "size": data.size, "sha256": digest})
        stream.write(data)
    return {BLOCKS_METADATA_KEY: json.dumps(entries)}


class TombstoneFile:
    """The tombstones of a Parquet export or a sidecar file. The constructor verifies them."""

    def __init__(self, source: ParquetSource, block_list: bytes, fields: dict[str, pa.Field]):
        """`fields` maps the file's names of the key and version columns to the table's fields."""
        self._source = source
        self._entries = json.loads(block_list)
        self._fields = fields
        for _ in self._read_blocks():
            pass

    def write_to_table(self, table: Table, should_delete_rows: bool) -> int:
        """Returns the count of rows that stay only because `should_delete_rows` is false."""
        kept_row_count = 0
        try:
            with table.writer() as writer:
                for tombstones in self._read_batches():
                    if not should_delete_rows:
                        tombstones, row_count = _select_absent_keys(table, tombstones)
                        kept_row_count += row_count
                    writer.delete(tombstones)
        except (InvalidArgument, RowErrors) as error:
            raise InvalidArgument(
                f"a tombstone of {self._source.path} was not stored: {error}; {SKIP_ADVICE}"
            ) from None
        return kept_row_count

    def _read_blocks(self) -> Iterator[bytes]:
        with self._source.path.open("rb") as file:
            for entry in self._entries:
                file.seek(entry["offset"])
                data = file.read(entry["size"])
                if hashlib.sha256(data).hexdigest() != entry["sha256"]:
                    raise InvalidArgument(
                        f"the tombstones at offset {entry['offset']} of {self._source.path} are "
                        f"damaged, or another program has rewritten the file; {SKIP_ADVICE}"
                    )
                yield data

    def _read_batches(self) -> Iterator[pa.RecordBatch]:
        for data in self._read_blocks():
            block = pyarrow.parquet.ParquetFile(pa.BufferReader(data))
            for batch in block.iter_batches(IMPORT_BATCH_ROW_COUNT):
                columns = {
                    name: convert_stored_values(batch[name], field.type)
                    for name, field in self._fields.items()
                }
                chunk = Chunk(pa.record_batch(columns), range(batch.num_rows), progress=0)
                chunk = self._source.convert_chunk(chunk, self._fields)
                if chunk.rejections:
                    raise InvalidArgument(chunk.rejections[0].message)
                yield chunk.batch


def _select_absent_keys(table: Table, tombstones: pa.RecordBatch) -> tuple[pa.RecordBatch, int]:
    """Also returns the count of rows that the other tombstones would delete.

    A row that is written after this lookup meets its tombstone as if that had been stored first.
    """
    rows = table.get_many(tombstones)
    is_absent = pa.array([row is None for row in rows])
    field = table.schema.field(table.description.version_column)
    row_versions = pa.array([row[field.name] for row in rows if row], field.type)
    delete_versions = tombstones[field.name].filter(pc.invert(is_absent)).cast(field.type)
    return tombstones.filter(is_absent), pc.less_equal(row_versions, delete_versions).true_count


def open_tombstone_file(
    source: Source,
    description: TableDescription,
    mode: str | None,
    report_notice: Callable[[str], None],
) -> TombstoneFile | None:
    """Returns the tombstones that were exported with `source`, if the table can store them.

    `mode` is one of TOMBSTONE_MODES, or None if the user has not chosen one.
    """
    if mode == "none":
        return None
    if isinstance(source, ParquetSource):
        container = source
    elif (sidecar_path := get_sidecar_path(source.path)).exists():
        container = ParquetSource(sidecar_path, ReadOptions(decimal_separator="."))
    else:
        return None
    definition = container.read_definition()
    if definition is None or not (version_name := definition.get("version_column")):
        return None
    with open_parquet_file(container.path) as file:
        block_list = file.metadata.metadata.get(BLOCKS_METADATA_KEY)
    if block_list == b"[]":
        return None

    names = [*definition["primary_key"], version_name]
    matches = [find_matching_name(name, description.schema.names) for name in names]
    consequence = "so a replayed write can revive a row that the exported table had deleted."
    if block_list is None:
        report_notice(
            f"{source.path} was exported before release 0.5.0 or rewritten, and has no tombstones, "
            f"{consequence}"
        )
        return None
    if (
        description.version_column is None
        or matches[-1] != description.version_column
        or set(matches[:-1]) != set(description.primary_key)
    ):
        report_notice(
            f"The tombstones of {source.path} need a table with the primary key "
            f"({', '.join(names[:-1])}) and the version column {version_name!r}. They are not "
            f"imported, {consequence}"
        )
        return None
    if container is not source and mode is None and not _matches_sidecar(source.path):
        raise InvalidArgument(
            f"{source.path} has changed since it was exported with the tombstones in "
            f"{container.path}; --tombstones absent-keys imports them anyway, and {SKIP_ADVICE}"
        )
    fields = dict(zip(names, map(description.schema.field, matches), strict=True))
    return TombstoneFile(container, block_list, fields)
