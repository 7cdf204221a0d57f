"""`nyala backup`."""

import click

from nyala.backup import Archive, Shard, create_backup, plan_backup, restore_backup, verify_backup
from nyala.backup.parts import DEFAULT_JOB_COUNT
from nyala.backup.records import Backup
from nyala.cli.options import client_option, json_option
from nyala.cli.output import print_json, print_table
from nyala.client import Client


def parse_shard(
    context: click.Context, parameter: click.Parameter, text: str | None
) -> Shard | None:
    if text is None:
        return None
    index, _, count = text.partition("/")
    if not (index.isdecimal() and count.isdecimal() and int(index) < int(count)):
        raise click.BadParameter(f"{text!r} is not INDEX/COUNT with INDEX from 0 to COUNT - 1")
    return Shard(int(index), int(count))


shard_option = click.option(
    "--shard",
    metavar="INDEX/COUNT",
    callback=parse_shard,
    help="Do only this share, such as 0/4. A last run without --shard completes the work.",
)
jobs_option = click.option(
    "--jobs",
    "job_count",
    type=click.IntRange(1),
    default=DEFAULT_JOB_COUNT,
    show_default=True,
    help="Tablets in progress at a time.",
)
number_option = click.option(
    "--number", type=click.IntRange(1), help="The backup to use. Default: the newest complete one."
)


@click.group()
def backup() -> None:
    """Back up tables to a directory or an object store, and restore them."""


@backup.command("create")
@click.argument("uri")
@click.option("--table", "table_names", multiple=True, help="Repeatable. Default: all tables.")
@click.option("--full", is_flag=True, help="Store all rows, not only those that have changed.")
@click.option("--restart", is_flag=True, help="Do not continue an unfinished backup.")
@click.option("--plan-only", is_flag=True, help="Only fix the snapshot, for runs with --shard.")
@shard_option
@jobs_option
@client_option
@json_option
def run_create(
    client: Client,
    uri: str,
    table_names: list[str],
    full: bool,
    restart: bool,
    plan_only: bool,
    shard: Shard | None,
    job_count: int,
    as_json: bool,
) -> None:
    """Add a backup of one snapshot to URI, or continue an unfinished one."""
    archive = Archive(uri)
    if shard is None:
        plan = plan_backup(
            client,
            archive,
            table_names,
            full,
            restart,
            plan_only,
            lambda notice: click.echo(notice, err=True),
        )
        if plan_only:
            return _print_backup("Planned", plan, as_json)
    elif table_names or full or restart or plan_only:
        raise click.UsageError("--shard follows the plan; give the other options to --plan-only.")
    result = create_backup(client, archive, shard, job_count)
    _print_backup("Wrote a share of" if shard else "Completed", result, as_json)


@backup.command("restore")
@click.argument("uri")
@click.option(
    "--table",
    "table_texts",
    multiple=True,
    metavar="NAME[=NEW_NAME]",
    help="Repeatable. Default: all tables.",
)
@click.option(
    "--keep-expired",
    is_flag=True,
    help="Remove the retention of rolling ranges even if no restored range has expired yet.",
)
@number_option
@shard_option
@jobs_option
@client_option
@json_option
def run_restore(
    client: Client,
    uri: str,
    table_texts: list[str],
    keep_expired: bool,
    number: int | None,
    shard: Shard | None,
    job_count: int,
    as_json: bool,
) -> None:
    """Create the tables of a backup, or continue to. Each appears with all of its rows."""
    pairs = (text.partition("=") for text in table_texts)
    new_names = {name: new_name or name for name, _, new_name in pairs}
    result = restore_backup(
        client,
        Archive(uri),
        number,
        new_names,
        shard,
        job_count,
        keep_expired,
        report_notice=lambda notice: click.echo(notice, err=True),
    )
    _print_backup("Loaded a share of" if shard else "Restored", result, as_json)


@backup.command("verify")
@click.argument("uri")
@number_option
@jobs_option
@json_option
def run_verify(uri: str, number: int | None, job_count: int, as_json: bool) -> None:
    """Check every file that a restore needs. Needs no cluster."""
    _print_backup("Verified", verify_backup(Archive(uri), number, job_count), as_json)


def _print_backup(action: str, result: Backup, as_json: bool) -> None:
    tables = [
        {
            "name": name,
            "row_count": table.row_count,
            "base_number": table.base_number,
            "dropped_ranges": table.dropped_ranges,
        }
        for name, table in result.tables.items()
        if not table.planned_tablets
    ]
    if as_json:
        print_json({"number": result.number, "timestamp": result.timestamp, "tables": tables})
        return
    click.echo(f"{action} backup {result.number}, of the snapshot at {result.timestamp}.")
    if tables:
        rows = ([each["name"], each["row_count"], each["base_number"] or ""] for each in tables)
        print_table(["Table", "Rows", "Changes since backup"], rows)
    for name, table in result.tables.items():
        for lower, upper in table.dropped_ranges:
            click.echo(
                f"Table {name!r} lacks the range from {lower or 'its start'} to "
                f"{upper or 'its end'}, which was dropped before the backup had read it."
            )
