"""The command that follows a table's changes."""

import json
import sys
from pathlib import Path

import click

from nyala.change_stream import MAX_TIMESTAMP, ChangeBatch
from nyala.cli.options import client_option
from nyala.client import Client
from nyala.durable_files import create_replacement
from nyala.files.formatting import format_json_objects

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
    lines = [
        json.dumps(
            {"_dropped_range": [drop.lower, drop.upper], "_timestamp": drop.timestamp}, default=str
        )
        for drop in batch.dropped_ranges
    ]
    return lines + format_json_objects(batch.rows).to_pylist() if batch.rows.num_rows else lines
