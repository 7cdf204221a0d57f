"""`nyala replica`: reads a tablet server's files, without a cluster."""

import json
import re
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any

import click

from nyala.cli.options import certs_dir_option, json_option
from nyala.cli.output import escape_control_characters, print_json, print_table
from nyala.cli.rows import format_row_count
from nyala.client import connect
from nyala.errors import Error
from nyala.files.replica_comparison import has_later_writes
from nyala.files.replica_export import (
    Report,
    count_forced_recoveries,
    export_replica,
    list_replicas,
)

MAX_PRINTED_RANGE_COUNT = 100
MAX_PRINTED_COLUMN_COUNT = 4

DIRECTORY_TYPE = click.Path(exists=True, file_okay=False, path_type=Path)
# `damaged-replica` is from release 0.4.0.
RETAINED_NAME_PATTERN = re.compile(
    r"(retained-(\d+|log)|damaged-replica-\d+|incomplete-retained)-(?P<id>[0-9a-f]+)"
)


@click.group()
def replica() -> None:
    """Work with the replicas in a tablet server's data directory, without a cluster."""


@replica.command("list")
@click.argument("data_directory", metavar="DATA_DIR", type=DIRECTORY_TYPE)
@json_option
def print_replicas(data_directory: Path, as_json: bool) -> None:
    """List the current, quarantined and retained replicas in DATA_DIR.

    The current ones can be read only while their server is stopped. No file is changed.
    """
    listing = list_replicas(data_directory)
    if as_json:
        print_json(listing)
        return
    print_table(
        [
            "Directory",
            "Tablet",
            "Table",
            "Columns",
            "Partition",
            "Term",
            "Index",
            "Last write",
            "Notes",
        ],
        map(_format_replica, listing["replicas"]),
    )
    for problem in listing["problems"]:
        click.echo(escape_control_characters(f"Not listed: {problem}"), err=True)


def _load_report(context: click.Context, parameter: click.Parameter, file: IO[bytes] | None) -> Any:
    if file is None:
        return None
    try:
        report = json.load(file)
        for key_range in report["skipped_ranges"]:
            for name in ("first_key", "last_key"):
                key_range.setdefault(name)
                key_range[f"encoded_{name}"] = bytes.fromhex(key_range[f"encoded_{name}"]).hex()
        numbers = {
            name: int(report[name])
            for name in ("tablet_id", "last_term", "last_index", "last_write_timestamp")
        }
    except (ValueError, LookupError, TypeError, AttributeError):
        raise click.BadParameter(
            f"{file.name} is not the output of `nyala replica export --json`"
        ) from None
    return report | numbers


@replica.command("export")
@click.argument("directory", type=DIRECTORY_TYPE)
@click.argument("tablet_id", type=click.IntRange(1, 2**64 - 1))
@click.argument("path", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@click.option(
    "--within",
    "earlier_report",
    metavar="REPORT",
    type=click.File("rb"),
    callback=_load_report,
    help="Export only the key ranges that another export skipped. REPORT is its --json output.",
)
@click.option(
    "--include-stale",
    "should_include_stale",
    is_flag=True,
    help="Also export rows that an unreadable write may have changed or deleted.",
)
@click.option(
    "--masters",
    envvar="NYALA_MASTERS",
    show_envvar=True,
    metavar="HOST:PORT,...",
    help="Fail if this cluster has later writes to the tablet, unless with --include-stale.",
)
@certs_dir_option
@json_option
def export_rows(
    directory: Path,
    tablet_id: int,
    path: Path,
    earlier_report: Report | None,
    should_include_stale: bool,
    masters: str | None,
    certs_dir: str | None,
    as_json: bool,
) -> None:
    """Write the readable rows of one replica to a Parquet file for `nyala table import`.

    DIRECTORY is one that `nyala replica list` prints, and is not changed. If rows may be missing,
    the command writes the file, says which, and then fails.
    """
    if path.suffix.lower() != ".parquet":
        raise click.BadParameter(f"{path} does not end in .parquet", param_hint="FILE")
    if not path.parent.is_dir() or (path.exists() and not path.is_file()):
        raise click.ClickException(f"{path} must be a regular file in an existing directory")
    if path.resolve().is_relative_to(directory.resolve()):
        raise click.ClickException(f"{path} must be outside {directory}, which may be deleted")
    report = export_replica(directory, tablet_id, path, should_include_stale, earlier_report)
    report |= _compare_with_cluster(report, masters, certs_dir)
    if as_json:
        print_json(report)
    else:
        for line in _format_report(report, should_include_stale):
            click.echo(escape_control_characters(line))
    if report["skipped_ranges"] or report["missing_entry_count"] or not report["is_log_end_known"]:
        raise click.ClickException(f"{path} was written, but damage may have left rows out of it")
    if report["has_later_writes"] and not should_include_stale:
        raise click.ClickException(
            f"{path} was written, but lacks later writes that the cluster has; export a more "
            "recent replica, or accept the old rows with --include-stale"
        )


def _compare_with_cluster(report: Report, masters: str | None, certs_dir: str | None) -> Report:
    if not masters:
        return {"has_later_writes": None, "comparison_error": "--masters is not set"}
    try:
        with connect(masters, certs_dir) as client:
            return {"has_later_writes": has_later_writes(client, report), "comparison_error": None}
    except Error as error:
        return {"has_later_writes": None, "comparison_error": str(error)}


@replica.command("delete")
@click.argument("directories", nargs=-1, required=True, metavar="DIRECTORY...", type=DIRECTORY_TYPE)
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def delete_directories(directories: tuple[Path, ...], is_confirmed: bool) -> None:
    """Delete the `retained-*` directories that `nyala cluster recover` has left.

    They may have the only copy of some rows, so export those first. The server may keep running.
    """
    # A crash must not leave a partly deleted directory under its former name.
    temporary_paths = {}
    for directory in directories:
        path = directory.resolve()
        if not (match := RETAINED_NAME_PATTERN.fullmatch(path.name)):
            raise click.ClickException(f"{directory} is not a `retained-*` directory")
        temporary_paths[path] = path.with_name(f"incomplete-retained-{match['id']}")
    if not is_confirmed:
        click.confirm(f"Delete {len(temporary_paths)} directories for good?", abort=True, err=True)
    for path, temporary_path in temporary_paths.items():
        shutil.rmtree(path.rename(temporary_path))
        click.echo(escape_control_characters(f"Deleted {path}."))


def _format_replica(replica: Report) -> list[object]:
    column_names = replica["column_names"][:MAX_PRINTED_COLUMN_COUNT]
    if len(column_names) < len(replica["column_names"]):
        column_names.append("...")
    partition = f"bucket {replica['bucket']} of {replica['bucket_count']}"
    if replica["range_start"]:
        partition += f", from {replica['range_start']}"
    if replica["range_end"]:
        partition += f", below {replica['range_end']}"
    if replica["key_start"]:
        partition += f", keys from {replica['key_start']}"
    if replica["key_end"]:
        partition += f", keys below {replica['key_end']}"
    notes = {
        "dropped": replica["is_dropped"],
        f"split into {_format_child_ids(replica)}": replica["child_tablet_ids"],
        "rebuilt by a forced recovery": count_forced_recoveries(replica),
        "no rows": replica["has_released_rows"],
        f"lacks {replica['missing_entry_count']} later entries": replica["missing_entry_count"],
        "the log's end is damaged": not replica["is_log_end_known"],
    }
    return [
        *(replica[name] for name in ("directory", "tablet_id", "table_id")),
        ", ".join(column_names),
        partition,
        *(replica[name] for name in ("last_term", "last_index")),
        replica["last_write_time"] if replica["last_write_timestamp"] else "none",
        "; ".join(note for note, applies in notes.items() if applies),
    ]


def _format_child_ids(replica: Report) -> str:
    return " and ".join(map(str, replica["child_tablet_ids"]))


def _format_report(report: Report, includes_stale: bool) -> Iterator[str]:
    yield (
        f"Exported {format_row_count(report['row_count'])} of tablet {report['tablet_id']}, as of "
        f"{report['last_time']} (term {report['last_term']}, index {report['last_index']})."
    )
    if report["has_later_writes"]:
        yield "The cluster has later writes to the tablet."
    elif error := report["comparison_error"]:
        yield f"Other replicas may have later writes. No cluster was compared: {error}."
    if count_forced_recoveries(report):
        yield (
            "A forced recovery has rebuilt the tablet, so a replica from before it may have writes "
            "that this one lacks."
        )
    yield f"`nyala table import --create` uses replication factor {report['replication_factor']}."
    if child_ids := _format_child_ids(report):
        yield f"The tablet was split. Later writes are only in tablets {child_ids}."
    if count := report["tombstone_count"]:
        yield f"The file also has the versions of {count} deleted keys."
    if count := report["unconfirmed_command_count"]:
        yield f"That includes the last {count} writes, whose commit this log does not record."
    if count := report["missing_entry_count"]:
        yield f"The log had {count} later entries, of which at least the first is unreadable. " + (
            f"The {report['write_count_after_gap']} readable writes among them are included."
            if includes_stale
            else "--include-stale applies the readable ones."
        )
    if not report["is_log_end_known"]:
        yield "The end of the log is damaged, so writes after that time may be missing."
    if not (ranges := report["skipped_ranges"]):
        return
    unreadable_rows = format_row_count(report["unreadable_row_count"])
    yield f"Skipped at most {unreadable_rows} in these key ranges, which include their bounds:"
    for each in ranges[:MAX_PRINTED_RANGE_COUNT]:
        yield f"  {each['first_key'] or 'the first key'} to {each['last_key'] or 'the last key'}"
    if len(ranges) > MAX_PRINTED_RANGE_COUNT:
        yield f"  --json lists all {len(ranges)} ranges."
    if count := report["stale_row_count"]:
        yield f"Older versions of {format_row_count(count)} are readable, " + (
            "and included. They may have been changed or deleted."
            if includes_stale
            else "but may have been changed or deleted. --include-stale exports them too."
        )
