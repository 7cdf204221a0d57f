"""The command that follows a table's changes."""

import sys
from pathlib import Path
from typing import Any

import click
import pyarrow as pa

from nyala.change_stream import MAX_TIMESTAMP, ChangeBatch
from nyala.cli.options import client_option
from nyala.client import Client
from nyala.durable_files import create_replacement
from nyala.files.formatting import format_as_json, format_json_objects

timestamp_type = click.IntRange(1, MAX_TIMESTAMP)


@click.command("changes")
@click.argument("name", metavar="TABLE")
@click.option(
    "--start-timestamp", type=timestamp_type, metavar="T", help="Start after it. Default: now."
)
@click.option(
    "--until-timestamp", type=timestamp_type, metavar="T", help="Stop once it is resolved."
)
@click.option(
    "--cursor-file",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Store the position here, and continue from it if the file exists.",
)
@client_option
def follow_changes(
    client: Client,
    name: str,
    start_timestamp: int | None,
    until_timestamp: int | None,
    cursor_file: Path | None,
) -> None:
    """Print each new version of a row, and each dropped range, as a line of JSON."""
    table = client.open_table(name)
    cursor = cursor_file.read_bytes() if cursor_file and cursor_file.exists() else None
    with table.stream_changes(None if cursor else start_timestamp, cursor=cursor) as stream:
        _store_cursor(stream.cursor, cursor_file)
        stored_timestamp = stream.resolved_timestamp
        for batch in stream:
            sys.stdout.buffer.write("".join(f"{line}\n" for line in _format_lines(batch)).encode())
            sys.stdout.buffer.flush()
            is_last = until_timestamp is not None and batch.resolved_timestamp >= until_timestamp
            if is_last or batch.resolved_timestamp > stored_timestamp:
                _store_cursor(batch.cursor, cursor_file)
                stored_timestamp = batch.resolved_timestamp
            if is_last:
                return


def _store_cursor(cursor: bytes, path: Path | None) -> None:
    if path is not None:
        with create_replacement(path) as new_path:
            new_path.write_bytes(cursor)


def _format_lines(batch: ChangeBatch) -> list[str]:
    fields = list(map(batch.description.schema.field, batch.description.range_columns))
    lines = [
        f'{{"_dropped_range": [{_format_bound(lower, fields)}, {_format_bound(upper, fields)}], '
        f'"_timestamp": {timestamp}}}'
        for lower, upper, timestamp in batch.dropped_ranges
    ]
    return lines + format_json_objects(batch.rows).to_pylist() if batch.rows.num_rows else lines


def _format_bound(bound: Any, fields: list[pa.Field]) -> str:
    """Spells the values as in the rows."""
    if bound is None:
        return "null"
    values = bound if len(fields) > 1 else [bound]
    texts = [
        format_as_json(pa.array([value], field.type))[0].as_py()
        for value, field in zip(values, fields, strict=False)
    ]
    return f"[{', '.join(texts)}]" if len(fields) > 1 else str(texts[0])
