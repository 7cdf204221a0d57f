"""Exports and imports tombstones: the keys and versions of a versioned table's deleted rows.

Other programs must not see them as rows. A Parquet file therefore has them in bytes that belong
to no row group, and a text file in a sidecar file. See docs/formats.md.
"""

import hashlib
import json
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from nyala.description import TableDescription
from nyala.errors import InvalidArgument, RowErrorCode, RowErrors
from nyala.files.column_names import find_matching_name
from nyala.files.parquet_batches import open_parquet_file
from nyala.files.parquet_source import ParquetSource
from nyala.files.parquet_types import convert_stored_values
from nyala.files.partitions import get_sidecar_path
from nyala.files.source import Chunk, ReadOptions, Source
from nyala.table import Table

TOMBSTONE_MODES = ("absent-keys", "all", "none")
BLOCKS_METADATA_KEY = b"nyala.tombstone_blocks"
DIGEST_METADATA_KEY = b"nyala.text_sha256"
# Ends the first line of a JSON Lines export that has a sidecar. JSON parsers skip whitespace.
SIDECAR_MARKER = b" \t"
IMPORT_BATCH_ROW_COUNT = 8192
SKIP_ADVICE = (
    "--tombstones none imports only the rows, after which a replayed write can revive a deleted row"
)


def compute_file_sha256(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest().encode()


def remove_sidecars(paths: Sequence[Path]) -> list[Path]:
    """A shell's pattern such as `exports/*` lists the sidecars beside their files."""
    sidecar_paths = set(map(get_sidecar_path, paths))
    return [path for path in paths if path.resolve() not in sidecar_paths]


def list_unused_sidecars(paths: Sequence[Path], data_paths: Sequence[Path]) -> list[Path]:
    """Returns those in the directories among `paths` that belong to none of `data_paths`."""
    used_paths = set(map(get_sidecar_path, data_paths))
    sidecar_paths = (each for path in paths for each in sorted(path.rglob("_*.tombstones")))
    return [path for path in sidecar_paths if path.resolve() not in used_paths]


def read_sidecar_definition(path: Path, mode: str | None) -> dict[str, Any] | None:
    """Returns the table definition of the text file `path`. `mode` decides for a changed file."""
    sidecar_path = get_sidecar_path(path)
    if not sidecar_path.exists():
        return None
    if mode is None:
        _check_file_is_unchanged(path)
    elif mode == "none" and not _matches_sidecar(path):
        return None
    return ParquetSource(sidecar_path, ReadOptions()).read_definition()


def _check_file_is_unchanged(path: Path) -> None:
    if not _matches_sidecar(path):
        raise InvalidArgument(
            f"{path} has changed since it was exported with the table definition and the "
            f"tombstones in {get_sidecar_path(path)}; --tombstones absent-keys uses them anyway, "
            f"and {SKIP_ADVICE}"
        )


def _matches_sidecar(path: Path) -> bool:
    try:
        with open_parquet_file(get_sidecar_path(path)) as file:
            digest: bytes | None = (file.metadata.metadata or {}).get(DIGEST_METADATA_KEY)
    except pa.ArrowInvalid:  # A damaged sidecar matches no file.
        return False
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


@dataclass
class TombstoneResult:
    path: Path
    kept_row_count: int = 0  # The rows that the mode `all` would have deleted.
    out_of_range_count: int = 0
    failure_count: int = 0
    first_failure: str = ""

    def add_failures(self, messages: Sequence[str]) -> None:
        self.failure_count += len(messages)
        self.first_failure = self.first_failure or next(iter(messages), "")


class TombstoneFile:
    """The tombstones of a Parquet export or a sidecar file. The constructor verifies them."""

    def __init__(self, source: ParquetSource, block_list: bytes, fields: dict[str, pa.Field]):
        """`fields` maps the file's names of the key and version columns to the table's fields."""
        self._source = source
        self._entries = json.loads(block_list)
        self._fields = fields
        for _ in self._read_blocks():
            pass

    def write_to_table(self, table: Table, should_delete_rows: bool) -> TombstoneResult:
        """A tombstone that is rejected does not keep the others from being stored."""
        result = TombstoneResult(self._source.path)
        for chunk in self._read_chunks():
            result.add_failures([each.message for each in chunk.rejections])
            _write_tombstones(table, chunk.batch, should_delete_rows, result)
        return result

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

    def _read_chunks(self) -> Iterator[Chunk]:
        for data in self._read_blocks():
            block = pyarrow.parquet.ParquetFile(pa.BufferReader(data))
            for batch in block.iter_batches(IMPORT_BATCH_ROW_COUNT):
                columns = {
                    name: convert_stored_values(batch[name], field.type)
                    for name, field in self._fields.items()
                }
                chunk = Chunk(pa.record_batch(columns), range(batch.num_rows), progress=0)
                yield self._source.convert_chunk(chunk, self._fields)


def _write_tombstones(
    table: Table, tombstones: pa.RecordBatch, should_delete_rows: bool, result: TombstoneResult
) -> None:
    try:
        selected = tombstones
        if not should_delete_rows:
            selected, row_count = _select_absent_keys(table, tombstones)
            result.kept_row_count += row_count
        table.delete(selected)
    except RowErrors as error:
        failures = [each.message for each in error.errors if each.code != RowErrorCode.NO_RANGE]
        result.add_failures(failures)
        result.out_of_range_count += len(error.errors) - len(failures)
    except InvalidArgument as error:  # One invalid key fails the lookup of all.
        if (middle := tombstones.num_rows // 2) == 0:
            return result.add_failures([str(error)] * tombstones.num_rows)
        for half in (tombstones[:middle], tombstones[middle:]):
            _write_tombstones(table, half, should_delete_rows, result)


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


def _check_file_is_no_export(source: Source, description: TableDescription) -> None:
    """For a text file without a sidecar. A CSV export is known by its quoted names."""
    data, _ = next(source.read_blocks(lambda data: data.find(b"\n") + 1), (b"", 0))
    line = data.partition(b"\n")[0]
    names = re.findall(rb'"((?:[^"]|"")*)"', line)
    quoted_names = [b'"%s"' % name for name in names]
    is_csv_export = line in (b",".join(quoted_names), b"\t".join(quoted_names)) and {
        name.replace(b'""', b'"') for name in names
    } == {name.encode() for name in description.schema.names}
    if is_csv_export or line.endswith(b"}" + SIDECAR_MARKER):
        raise InvalidArgument(
            f"{source.path} has the format of an export, but has no tombstones, because "
            f"{get_sidecar_path(source.path)} is missing; restore that file, or {SKIP_ADVICE}"
        )


def open_tombstone_file(
    source: Source,
    description: TableDescription,
    report_notice: Callable[[str], None],
) -> TombstoneFile | None:
    """Returns the tombstones that were exported with `source`, if the table can store them."""
    if (mode := source.options.tombstone_mode) == "none":
        return None
    container: ParquetSource | None
    if isinstance(source, ParquetSource):
        container = source
    elif (sidecar_path := get_sidecar_path(source.path)).exists():
        container = ParquetSource(sidecar_path, ReadOptions(decimal_separator="."))
    else:
        container = None
    definition = container and container.read_definition()
    if (
        container is None
        or not definition
        or not (version_name := definition.get("version_column"))
    ):
        if description.version_column is not None and container is None:
            _check_file_is_no_export(source, description)
        if description.version_column is not None and mode is None:
            report_notice(
                f"{source.path} has no tombstones. If it is a copy of a table with a version "
                "column, a replayed write can revive a row that the table had deleted; import an "
                "export with its sidecar file instead (--tombstones none omits this notice)."
            )
        return None
    with open_parquet_file(container.path) as file:
        block_list = file.metadata.metadata.get(BLOCKS_METADATA_KEY)
    if block_list == b"[]":
        return None

    names = [*definition["primary_key"], version_name]
    matches = [find_matching_name(name, description.schema.names) for name in names]
    consequence = "so a replayed write can revive a row that the exported table had deleted."
    if block_list is None:
        cause = (
            f"{source.path} was exported before release 0.5.0 or rewritten, and has no tombstones"
        )
        if description.version_column is not None:
            raise InvalidArgument(f"{cause}; export the table again, or {SKIP_ADVICE}")
        report_notice(f"{cause}, {consequence}")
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
    if container is not source and mode is None:
        _check_file_is_unchanged(source.path)
    fields = dict(zip(names, map(description.schema.field, matches), strict=True))
    return TombstoneFile(container, block_list, fields)
