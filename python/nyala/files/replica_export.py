"""Reads the replicas in a data directory through `nyalad`. See docs/formats/offline-export.md."""

import json
import struct
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO, Any

import pyarrow as pa

from nyala.durable_files import create_replacement
from nyala.errors import Error, InvalidArgument
from nyala.executables import find_executable
from nyala.files.definitions import parse_type
from nyala.files.exporting import write_parquet
from nyala.files.formatting import format_as_text
from nyala.files.parquet_source import DEFINITION_METADATA_KEY
from nyala.type_names import format_type

Report = dict[str, Any]
KeyRange = dict[str, Any]

BUFFER_ALIGNMENT = 16
RECOVERY_GAP = 2**32  # A forced recovery adds this to the term and to the index.
ALL_KEYS = {"first_key": None, "last_key": None, "encoded_first_key": "", "encoded_last_key": ""}


def list_replicas(data_directory: Path) -> dict[str, Any]:
    with _run_nyalad(["list-replicas", f"--data-dir={data_directory}"]) as output:
        return _read_document(output)


def export_replica(
    directory: Path,
    tablet_id: int,
    path: Path,
    should_include_stale: bool = False,
    earlier_report: Report | None = None,
) -> Report:
    """Writes the Parquet file `path`; with `earlier_report`, only the ranges that it skipped."""
    ranges = earlier_report["skipped_ranges"] if earlier_report else [ALL_KEYS]
    arguments = ["export-replica", f"--directory={directory}", f"--tablet={tablet_id}"]
    if should_include_stale:
        arguments.append("--include-stale")
    lines = (f"{each['encoded_first_key']}-{each['encoded_last_key']}\n" for each in ranges)
    with (
        create_replacement(path) as temporary_path,
        _run_nyalad(arguments, "".join(lines)) as output,
    ):
        report: Report = {"directory": str(directory), "tablet_id": tablet_id} | _read_document(
            output
        )
        if earlier_report:
            _check_can_complete(report, earlier_report, should_include_stale)
        definition = _complete_definition(_read_document(output))
        report["replication_factor"] = definition["replication_factor"]
        report |= _write_rows(output, definition, temporary_path)
    return report | {"skipped_ranges": list(_intersect_ranges(report["skipped_ranges"], ranges))}


def count_forced_recoveries(report: Report) -> int:
    last_index: int = report["last_index"]
    return round(last_index / RECOVERY_GAP)


def _check_can_complete(report: Report, earlier: Report, should_include_stale: bool) -> None:
    if report["tablet_id"] != earlier["tablet_id"]:
        raise InvalidArgument(f"the report of --within is for tablet {earlier['tablet_id']}")
    # An election or a forced recovery raises the term and the index without changing a row.
    if should_include_stale or report["last_write_timestamp"] == earlier["last_write_timestamp"]:
        return
    last_entry, earlier_entry = (
        (each["last_term"], each["last_index"]) for each in (report, earlier)
    )
    if last_entry < earlier_entry:
        cause = f"ends at (term, index) {last_entry}, before that of --within at {earlier_entry}"
    elif report["last_write_timestamp"] < earlier["last_write_timestamp"]:
        cause = f"has no write after {report['last_write_time']}, unlike that of --within"
    elif count_forced_recoveries(report) != count_forced_recoveries(earlier):
        cause = "was rebuilt by a forced recovery, which may have lost writes of that of --within"
    else:
        return
    raise InvalidArgument(
        f"this replica {cause}, so it may have rows that were changed or deleted since; "
        "--include-stale exports them anyway"
    )


def _intersect_ranges(left: Sequence[KeyRange], right: Sequence[KeyRange]) -> Iterator[KeyRange]:
    """The ranges of each argument are sorted and disjoint."""

    def get_end(key_range: KeyRange) -> str:
        return key_range["encoded_last_key"] or "z"  # Above every hexadecimal string.

    left_index = right_index = 0
    while left_index < len(left) and right_index < len(right):
        pair = left[left_index], right[right_index]
        first = max(pair, key=lambda each: each["encoded_first_key"])
        last = min(pair, key=get_end)
        if first["encoded_first_key"] <= get_end(last):
            yield first | {name: last[name] for name in ("last_key", "encoded_last_key")}
        if last is pair[0]:
            left_index += 1
        else:
            right_index += 1


@contextmanager
def _run_nyalad(arguments: list[str], input_text: str = "") -> Iterator[IO[bytes]]:
    """Yields its standard output. An EOFError in the block becomes the program's error message."""
    with tempfile.TemporaryFile() as input_file:
        input_file.write(input_text.encode())
        input_file.seek(0)
        with subprocess.Popen(
            [find_executable("nyalad"), *arguments],
            stdin=input_file,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        ) as process:
            assert process.stdout is not None and process.stderr is not None
            try:
                yield process.stdout
            except EOFError:
                message = process.stderr.read().decode(errors="replace").strip()
                message = message or f"nyalad exited with code {process.wait()}"
                raise Error(message.removeprefix("nyalad: ")) from None
            finally:
                process.kill()


def _read_document(output: IO[bytes]) -> dict[str, Any]:
    line = output.readline()
    if not line.endswith(b"\n"):
        raise EOFError
    document: dict[str, Any] = json.loads(line)
    return document


def _complete_definition(table: dict[str, Any]) -> dict[str, Any]:
    """Returns the form of `export_definition`. A replica does not know its table's ranges."""
    columns = []
    for column in table["columns"]:
        data_type = parse_type(column["type"])
        default = column["default"]
        if default is not None:
            cell = bytes.fromhex(default)
            offsets = [struct.pack("<ii", 0, len(cell))] if _has_offsets(data_type) else []
            array = pa.Array.from_buffers(
                data_type, 1, [None, *map(pa.py_buffer, [*offsets, cell])]
            )
            default = format_as_text(array)[0].as_py()
        columns.append(column | {"type": format_type(data_type), "default": default})
    return table | {"columns": columns, "range_columns": [], "ranges": [[None, None]]}


def _write_rows(output: IO[bytes], definition: dict[str, Any], path: Path) -> Report:
    """Writes the batches in `output` to `path`. Returns the document after them, with counts."""
    schema = pa.schema(
        (
            pa.field(column["name"], parse_type(column["type"]), column["nullable"])
            for column in definition["columns"]
        ),
        {DEFINITION_METADATA_KEY: json.dumps(definition)},
    )
    report: Report = {"tombstone_count": 0}
    # The tombstones arrive among the rows, but follow them in the Parquet file.
    with (
        tempfile.TemporaryFile(dir=path.parent) as tombstone_file,
        pa.output_stream(str(path), compression=None) as stream,
    ):

        def read_rows() -> Iterator[pa.RecordBatch]:
            with pa.ipc.new_stream(tombstone_file, schema.remove_metadata()) as tombstone_writer:
                while "batch_bytes" in (document := _read_document(output)):
                    batch = _read_batch(output, document["batch_bytes"], schema)
                    if document["is_deleted"]:
                        tombstone_writer.write_batch(batch)
                        report["tombstone_count"] += batch.num_rows
                    else:
                        yield batch
            report.update(document)

        def read_tombstones() -> Iterator[pa.RecordBatch]:
            tombstone_file.seek(0)
            for batch in pa.ipc.open_stream(tombstone_file):
                yield batch.select([*definition["primary_key"], definition["version_column"]])

        tombstones = read_tombstones() if definition["version_column"] else None
        report["row_count"] = write_parquet(stream, schema, read_rows(), tombstones)
    return report


def _has_offsets(data_type: pa.DataType) -> bool:
    return data_type in (pa.string(), pa.binary())


def _read_batch(output: IO[bytes], byte_count: int, schema: pa.Schema) -> pa.RecordBatch:
    """Reads a column batch of docs/formats/rows.md."""
    data = pa.py_buffer(output.read(byte_count))
    if data.size < byte_count:
        raise EOFError
    offset = 0

    def take_buffer(size: int) -> pa.Buffer:
        nonlocal offset
        buffer = data.slice(offset, size)
        offset += size + -size % BUFFER_ALIGNMENT
        return buffer

    header = take_buffer(8 + 8 * len(schema))
    (_, row_count), *column_headers = struct.iter_unpack("<II", header)
    arrays = []
    for data_type, (null_count, value_bytes) in zip(schema.types, column_headers, strict=True):
        buffers = [take_buffer((row_count + 7) // 8) if null_count else None]
        if _has_offsets(data_type):
            buffers.append(take_buffer(4 * (row_count + 1)))
        buffers.append(take_buffer(value_bytes))
        arrays.append(pa.Array.from_buffers(data_type, row_count, buffers, null_count))
    return pa.record_batch(arrays, schema=schema)
