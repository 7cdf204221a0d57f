"""`nyala table import` and `nyala table export`."""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click
import pyarrow as pa
from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn, TimeElapsedColumn

from nyala.cli.options import (
    client_option,
    json_option,
    replicas_option,
    split_names,
    timestamp_option,
)
from nyala.cli.output import escape_control_characters, print_json
from nyala.cli.rows import format_row_count
from nyala.cli.table_arguments import parse_field
from nyala.client import Client
from nyala.dropped_ranges import is_dropped_range_error, retry_after_dropped_range
from nyala.errors import AlreadyExists, Error, NotFound
from nyala.files.csv_header import HEADER_SEARCH_ROW_COUNT
from nyala.files.csv_quotes import QUOTING_STYLES
from nyala.files.definitions import export_definition
from nyala.files.exporting import export_scan, read_tombstones
from nyala.files.file_ids import assign_file_ids
from nyala.files.formats import FORMATS, select_format
from nyala.files.importing import (
    IGNORED_MESSAGE,
    READ_ERRORS,
    UPSERT_WARNING,
    create_table_for_files,
    import_file,
    open_sources,
)
from nyala.files.partitions import list_data_files
from nyala.files.source import ReadOptions
from nyala.files.tombstones import (
    TOMBSTONE_MODES,
    TombstoneResult,
    list_unused_sidecars,
    open_tombstone_file,
    remove_sidecars,
)
from nyala.table import Table
from nyala.type_names import format_type
from nyala.writing import Operation

MAX_PRINTED_REJECTION_COUNT = 100
# The import separates such a time from its date, and reads it without a format.
USUAL_TIME_FORMAT = re.compile(r"[ T]%[HI]:%M(:%S([.,]%f)?)?( ?%p)?( ?(%z|%Z|Z))?$")

format_option = click.option(
    "--format", "file_format", type=click.Choice(FORMATS), help="Default: from the file's name."
)


def check_encoding(context: click.Context, parameter: click.Parameter, name: str) -> str:
    try:
        "".encode(name)
    except LookupError:
        raise click.BadParameter(f"{name!r} is not a text encoding") from None
    return name


def check_date_format(context: click.Context, parameter: click.Parameter, text: str | None) -> Any:
    text = text and USUAL_TIME_FORMAT.sub("", text)
    sample = datetime(2027, 11, 23)
    later_sample = sample.replace(hour=13, minute=14, second=15, microsecond=16, tzinfo=UTC)
    with suppress(ValueError, re.error):
        if text is not None and later_sample.strftime(text) != sample.strftime(text):
            raise click.BadParameter(
                f"{text!r} has a time of day or a zone, but may describe only the date. A time "
                "must follow it after a space or T, such as 08:30:15"
            )
        if text is None or datetime.strptime(sample.strftime(text), text) == sample:
            return text
    raise click.BadParameter(f"{text!r} does not give a day, a month and a year, as %d/%m/%Y does")


def parse_delimiter(context: click.Context, parameter: click.Parameter, text: str | None) -> Any:
    delimiter = "\t" if text in ("\\t", "tab") else text
    if delimiter is not None and (len(delimiter.encode()) != 1 or delimiter in '"\r\n\0'):
        raise click.BadParameter(f"{text!r} is not one ASCII character that can separate cells")
    return delimiter


@click.command("import")
@click.argument("name", metavar="TABLE")
@click.argument(
    "paths",
    metavar="PATH...",
    nargs=-1,
    required=True,
    type=click.Path(exists=True, path_type=Path),
)
@click.option("--create", "should_create", is_flag=True, help="Create the table from the files.")
@click.option(
    "--primary-key",
    metavar="COLUMN,...",
    callback=split_names,
    help="With --create. Default: two new columns that identify the file and the row.",
)
@click.option(
    "--column",
    "column_texts",
    multiple=True,
    metavar="NAME:TYPE",
    help="With --create: a type instead of the inferred one. Repeatable.",
)
@click.option(
    "--hash-buckets", type=click.IntRange(1), help="With --create. Default: two per tablet server."
)
@click.option("--upsert", is_flag=True, help="Overwrite rows whose keys exist; do not reject them.")
@click.option(
    "--tombstones",
    "tombstone_mode",
    type=click.Choice(TOMBSTONE_MODES),
    help="Which deletes of an exported table with a version column to store. "
    "Default: absent-keys, which deletes no row of the table.",
)
@format_option
@click.option("--encoding", default="utf-8", show_default=True, callback=check_encoding)
@click.option("--delimiter", callback=parse_delimiter, help="Default: from the header row.")
@click.option(
    "--header-row",
    type=click.IntRange(1, HEADER_SEARCH_ROW_COUNT),
    help="The number of a CSV file's header row. Default: found from the primary key.",
)
@click.option(
    "--quoting",
    type=click.Choice(QUOTING_STYLES),
    help="How a quoted CSV cell escapes a quote. With none, every quote is text. "
    "Default: double, unless the quotes may join rows.",
)
@click.option("--decimal-separator", type=click.Choice([".", ","]))
@click.option(
    "--date-format",
    metavar="FORMAT",
    callback=check_date_format,
    help="Of dates, such as %d/%m/%Y, without a time.",
)
@click.option(
    "--quoted-empty",
    type=click.Choice(["null", "text"]),
    help='What the CSV cell "" means. Default: text, unless the file quotes every cell.',
)
@click.option(
    "--total-rows",
    type=click.Choice(["reject", "skip", "keep"]),
    default="reject",
    show_default=True,
    help="What to do with a CSV row that looks like a spreadsheet's total.",
)
@click.option(
    "--repeated-headers",
    type=click.Choice(["skip", "keep"]),
    help="What to do with a CSV row that repeats the header. "
    "Default: skip it if the file has a column of numbers or dates, and otherwise reject it.",
)
@click.option(
    "--truncate-nanoseconds",
    is_flag=True,
    help="Round timestamps down to microseconds; do not reject their rows.",
)
@click.option(
    "--round-whole-numbers",
    is_flag=True,
    help="Read a number such as 1000000100 as the float that prints so; do not reject its row.",
)
@click.option(
    "--equal-files",
    type=click.Choice(["same", "new"]),
    help="Without a primary key: what a file is if an equal one was imported from another path.",
)
@click.option("--ignore-unknown-columns", is_flag=True)
@click.option(
    "--unescape-formulas/--no-unescape-formulas",
    default=None,
    help="Read the CSV cell '=A1 as the text =A1. Default: only in the layout of an export.",
)
@click.option(
    "--rejections",
    "rejections_file",
    type=click.File("w", encoding="utf-8"),
    help="List every rejected row in this file.",
)
@client_option
@json_option
def import_files(
    client: Client,
    name: str,
    paths: list[Path],
    should_create: bool,
    primary_key: list[str],
    column_texts: list[str],
    hash_buckets: int | None,
    upsert: bool,
    equal_files: str | None,
    file_format: str | None,
    rejections_file: Any,
    as_json: bool,
    **read_options: Any,
) -> None:
    """Load CSV, Parquet or JSON Lines files, or directories of them.

    Rows that cannot be stored are reported by position, and make the command fail after all other
    rows are imported.
    """
    if not should_create and (primary_key or column_texts or hash_buckets):
        raise click.UsageError("--primary-key, --column and --hash-buckets need --create.")
    given_paths = paths
    paths = remove_sidecars([file for path in paths for file in list_data_files(path)])
    options = ReadOptions(format=file_format, **read_options)
    column_types = {field.name: field.type for field in map(parse_field, column_texts)}
    operation = Operation.UPSERT if upsert else Operation.INSERT
    imported_count = ignored_count = rejected_count = 0
    first_rejections: list[dict[str, Any]] = []
    with (
        _show_progress() as progress,
        _report_partial_import(lambda: imported_count, should_create),
    ):

        def print_message(text: str) -> None:
            progress.console.out(escape_control_characters(text), highlight=False)

        table = _open_target_table(client, name, should_create)
        if table is None:
            task = progress.add_task("Finding the column types", total=None, rows="")
            table = create_table_for_files(
                client, name, paths, options, primary_key, column_types, hash_buckets, print_message
            )
            progress.remove_task(task)
            columns = ", ".join(f"{each.name} {format_type(each.type)}" for each in table.schema)
            print_message(
                f"Created table {name!r} ({columns}) with replication factor "
                f"{table.description.replication_factor}."
            )
        sources = open_sources(paths, options, table.primary_key)
        assign_file_ids(table, sources, equal_files)
        if options.tombstone_mode != "none":
            for path in list_unused_sidecars(given_paths, paths):
                print_message(
                    f"{path} belongs to no imported file, so its tombstones are not imported. If "
                    "its file was renamed or compressed, restore that file as it was exported."
                )
        tombstone_files = [
            open_tombstone_file(source, table.description, print_message) for source in sources
        ]
        for source in sources:
            task = progress.add_task(escape_control_characters(source.path.name), total=1, rows="")
            for result in import_file(table, source, operation):
                imported_count += result.imported_count
                rejections = result.rejections
                if upsert:
                    ignored_count += len(result.ignored_rows)
                else:
                    rejections = sorted(rejections + result.ignored_rows)
                for position, message in rejections:
                    rejected_count += 1
                    line = f"{source.path}, {source.position_name} {position}: {message}"
                    if rejections_file is not None:
                        print(escape_control_characters(line), file=rejections_file)
                    if rejected_count <= MAX_PRINTED_REJECTION_COUNT:
                        print_message(line)
                        first_rejections.append(
                            {"file": str(source.path), "position": position, "message": message}
                        )
                progress.update(
                    task, completed=result.progress, rows=format_row_count(imported_count)
                )
            progress.remove_task(task)
            for notice in source.list_notices():
                print_message(f"{source.path}: {notice}.")
        tombstone_results = [
            each.write_to_table(table, should_delete_rows=options.tombstone_mode == "all")
            for each in filter(None, tombstone_files)
        ]
        for message in _describe_tombstone_results(name, tombstone_results):
            print_message(message)
        if ignored_count:
            print_message(f"Ignored {format_row_count(ignored_count)}: {IGNORED_MESSAGE}.")
    if as_json:
        counts = {
            "imported_count": imported_count,
            "ignored_count": ignored_count,
            "rejected_count": rejected_count,
        }
        print_json({"table": name, **counts, "rejections": first_rejections})
    else:
        click.echo(f"Imported {format_row_count(imported_count)} into table {name!r}.")
    if rejected_count:
        is_truncated = rejected_count > MAX_PRINTED_REJECTION_COUNT and rejections_file is None
        hint = "; --rejections FILE lists all of them" if is_truncated else ""
        raise click.ClickException(f"rejected {format_row_count(rejected_count)}{hint}")
    if failure_count := sum(each.failure_count for each in tombstone_results):
        raise click.ClickException(f"rejected {failure_count:,} of the tombstones")


def _describe_tombstone_results(name: str, results: list[TombstoneResult]) -> Iterator[str]:
    for result in results:
        if result.out_of_range_count:
            yield (
                f"{result.path}: skipped {result.out_of_range_count:,} of its tombstones, whose "
                f"keys are in no range of table {name!r}."
            )
        if result.failure_count:
            yield (
                f"{result.path}: rejected {result.failure_count:,} of its tombstones, so a "
                f"replayed write can revive their rows. The first: {result.first_failure}"
            )
    if kept_row_count := sum(each.kept_row_count for each in results):
        yield (
            f"Table {name!r} keeps {format_row_count(kept_row_count)} that the exported table "
            "had deleted. --tombstones all deletes such rows."
        )


@click.command("export")
@click.argument("name", metavar="TABLE")
@click.argument("path", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@timestamp_option
@replicas_option
@format_option
@click.option("--ordered", is_flag=True, help="Write the rows in primary key order.")
@click.option(
    "--escape-formulas/--no-escape-formulas",
    default=True,
    help="In CSV, put an apostrophe before text that a spreadsheet would run. On by default.",
)
@client_option
@json_option
def export_table(
    client: Client,
    name: str,
    path: Path,
    timestamp: int | None,
    file_format: str | None,
    ordered: bool,
    replicas: str,
    escape_formulas: bool,
    as_json: bool,
) -> None:
    """Write one snapshot of a table as CSV, Parquet or JSON Lines.

    A Parquet file also holds the table's definition, so `import --create` restores the table.
    The tombstones of a table with a version column are in the Parquet file, or next to a text file.
    """
    file_format = select_format(path, file_format)
    if not path.parent.is_dir() or (path.exists() and not path.is_file()):
        raise Error(f"{path} must be a regular file in an existing directory")
    table = client.open_table(name)

    def export_snapshot() -> tuple[int, int]:
        while True:  # Opening a scan may reveal an alteration; the definition must match its rows.
            description = table.description
            scan = table.scan(timestamp=timestamp, ordered=ordered, replicas=replicas)
            if export_definition(description) == export_definition(table.description):
                break
        row_count = 0
        with _show_progress() as progress:
            total_count = None
            if not progress.disable:
                total_count = table.scan([], timestamp=scan.timestamp).count_rows()
            task = progress.add_task(
                escape_control_characters(path.name), total=total_count, rows=""
            )

            def report_rows(batch_row_count: int) -> None:
                nonlocal row_count
                row_count += batch_row_count
                progress.update(task, completed=row_count, rows=format_row_count(row_count))

            tombstones = read_tombstones(table, description, scan.timestamp, replicas)
            sidecar_path = export_scan(
                scan, description, path, file_format, escape_formulas, report_rows, tombstones
            )
        if sidecar_path is not None:
            message = (
                f"{sidecar_path} has the table's definition and its deleted keys. Keep it next to "
                f"{path.name}, so that no replayed write revives a deleted row after an import."
            )
            click.echo(escape_control_characters(message), err=True)
        return row_count, scan.timestamp

    def report_retry(error: Error) -> None:
        message = f"Restarting the export at a new snapshot: {error}"
        click.echo(escape_control_characters(message), err=True)

    try:
        if timestamp is None:
            row_count, timestamp = retry_after_dropped_range(export_snapshot, report_retry)
        else:
            row_count, timestamp = export_snapshot()
    except Error as error:
        if not is_dropped_range_error(error):
            raise
        advice = (
            "use `nyala backup create`, which continues without such ranges"
            if timestamp is None
            else "leave out --timestamp to export the remaining ranges"
        )
        raise Error(f"{error}; {path} was not written; {advice}") from None
    if as_json:
        print_json({"table": name, "row_count": row_count, "timestamp": timestamp})
    else:
        click.echo(f"Exported {format_row_count(row_count)} at timestamp {timestamp}.")


def _open_target_table(client: Client, name: str, should_create: bool) -> Table | None:
    try:
        table = client.open_table(name)
    except NotFound as error:
        if should_create:
            return None
        raise NotFound(f"{error}; --create creates it") from None
    if should_create:
        raise AlreadyExists(f"table {name!r} exists; leave out --create to add rows to it")
    return table


@contextmanager
def _report_partial_import(
    get_imported_count: Callable[[], int], is_new_table: bool
) -> Iterator[None]:
    """Adds the count of the stored rows to a refusal or an I/O error that follows them."""
    try:
        yield
    except READ_ERRORS as error:
        if not (imported_count := get_imported_count()):
            raise
        advice = (
            "so drop the table before repeating it"
            if is_new_table
            else f"which a repeated import rejects as existing without --upsert ({UPSERT_WARNING})"
        )
        count_text = format_row_count(imported_count)
        if isinstance(error, OSError):  # If --rejections fails, pending writes are not counted.
            count_text = f"at least {count_text}"
        raise Error(f"{error}; the import has already stored {count_text}, {advice}") from None


@contextmanager
def _show_progress() -> Iterator[Progress]:
    """Draws on standard error if that is a terminal. Also reports a damaged file as an error."""
    console = Console(stderr=True)
    columns = [
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        TextColumn("{task.fields[rows]}"),
        TimeElapsedColumn(),
    ]
    try:
        with Progress(
            *columns, console=console, transient=True, disable=not console.is_terminal
        ) as bar:
            yield bar
    except pa.ArrowException as error:
        raise Error(str(error)) from None
