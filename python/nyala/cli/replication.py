"""`nyala replication`: standby tables, which follow tables of another cluster."""

import dataclasses
import functools
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from typing import Any

import click

from nyala.cli.options import certs_dir_option, json_option, masters_option
from nyala.cli.output import (
    escape_control_characters,
    escape_error_message,
    print_json,
    print_table,
)
from nyala.cli.table_policies import describe_rolling_ranges
from nyala.client import connect
from nyala.description import TableDescription
from nyala.errors import DEFAULT_TIMEOUT, AlreadyExists, Error
from nyala.standby import Promotion, StandbyAdmin, StandbyTable

MAX_CONCURRENT_TABLE_COUNT = 32
POLL_INTERVAL_SECONDS = 0.5

tables_argument = click.argument("names", metavar="[TABLE]...", nargs=-1)
all_option = click.option("--all", "selects_all", is_flag=True, help="Every table.")


def admin_option(command: Callable[..., None]) -> Callable[..., None]:
    """Adds the connection options to `command`, which gets the parameter `admin` instead."""

    @functools.wraps(command)
    def run_with_admin(masters: str, certs_dir: str | None, **parameters: Any) -> None:
        command(admin=StandbyAdmin(masters, certs_dir), **parameters)

    return masters_option(certs_dir_option(run_with_admin))


@click.group()
def replication() -> None:
    """Keep standby copies of another cluster's tables. --masters is the standby cluster."""


@replication.command("create")
@tables_argument
@all_option
@click.option(
    "--source-masters", required=True, metavar="HOST:PORT,...", help="Of the source cluster."
)
@click.option("--as", "new_name", metavar="NAME", help="The standby's name, for one table.")
@click.option("--replication-factor", type=click.IntRange(1), help="Default: the source's.")
@click.option("--wait", "waits", is_flag=True, help="Show the first copy's progress until it ends.")
@masters_option
@certs_dir_option
def create_replications(
    masters: str,
    certs_dir: str | None,
    names: Sequence[str],
    selects_all: bool,
    source_masters: str,
    new_name: str | None,
    replication_factor: int | None,
    waits: bool,
) -> None:
    """Create read-only tables, which `nyalad replicator` keeps equal to the source's."""
    _check_selection(names, selects_all)
    if new_name and len(names) != 1:
        raise click.UsageError("--as needs exactly one table")
    admin = StandbyAdmin(masters, certs_dir)
    standbys = {each.table: each for each in admin.list_tables()}
    if selects_all:
        source_ids = {(each.source_cluster_id, each.source_table_id) for each in standbys.values()}
        with connect(source_masters, certs_dir) as source:
            cluster_id = source.get_cluster_status()["cluster_id"]
            tables = source.describe_tables()
        names = [each.name for each in tables if (cluster_id, each.table_id) not in source_ids]

    def create_replication(name: str) -> str:
        if selects_all and name in standbys:
            raise AlreadyExists(
                f"standby table {name!r} follows another source table, perhaps a dropped one of "
                "that name; run `nyala replication drop` for it, and then drop or rename it"
            )
        admin.create_replication(source_masters, name, new_name, replication_factor)
        if (new_name or name) in standbys:
            return f"Standby table {new_name or name!r} has the new addresses of its source."
        return f"Created standby table {new_name or name!r}."

    _run_for_tables(create_replication, names)
    if waits:
        _wait_for_copies(admin, [new_name] if new_name else names)


@replication.command("status")
@json_option
@admin_option
def print_status(admin: StandbyAdmin, as_json: bool) -> None:
    """List the standby tables, with their progress and lag."""
    tables = admin.list_tables()
    if as_json:
        print_json([dataclasses.asdict(table) for table in tables])
        return
    print_table(
        ["Table", "State", "Lag", "Replicator", "Source", "Error"],
        (
            [
                table.table,
                _describe_state(table),
                f"{table.lag_seconds:.1f} s",
                table.replicator or "none",
                f"{table.source_table} at {table.source_masters}",
                table.error or "",
            ]
            for table in tables
        ),
    )


@replication.command("promote")
@tables_argument
@all_option
@click.option(
    "--source-lost",
    is_flag=True,
    help="Take the last checkpoint, without the source. Its later writes are lost.",
)
@click.option(
    "--keep-later-changes",
    is_flag=True,
    help="With --source-lost: keep what has arrived since. The table is then no snapshot.",
)
@click.option(
    "--allow-missing-range",
    is_flag=True,
    help="With --source-lost: accept a checkpoint without a range that the source replaced later.",
)
@click.option(
    "--timeout",
    type=click.FloatRange(0.001, 86400),
    default=DEFAULT_TIMEOUT,
    show_default=True,
    metavar="SECONDS",
    help="How long to wait for a standby to catch up.",
)
@json_option
@admin_option
def promote_tables(
    admin: StandbyAdmin, names: Sequence[str], selects_all: bool, as_json: bool, **options: Any
) -> None:
    """Make standby tables writable. Their sources first become read-only, so no row is lost."""
    _check_selection(names, selects_all)
    if options["keep_later_changes"] and not options["source_lost"]:
        raise click.UsageError("--keep-later-changes needs --source-lost")
    promotions: dict[str, Any] = {}

    def promote_table(name: str) -> str | None:
        promotion = admin.promote_table(name, **options)
        promotions[name] = dataclasses.asdict(promotion)
        return None if as_json else _describe_promotion(name, promotion)

    try:
        _run_for_tables(promote_table, names or _list_standby_names(admin))
    finally:
        if as_json:
            print_json(promotions)


@replication.command("drop")
@tables_argument
@all_option
@masters_option
@certs_dir_option
def drop_replications(
    masters: str, certs_dir: str | None, names: Sequence[str], selects_all: bool
) -> None:
    """Stop following the source. The tables stay read-only, until you drop them."""
    _check_selection(names, selects_all)
    admin = StandbyAdmin(masters, certs_dir)
    with connect(masters, certs_dir) as client:
        descriptions = {each.name: each for each in client.describe_tables()}

    def drop_replication(name: str) -> str:
        admin.drop_replication(name)
        line = f"Table {name!r} no longer follows its source. `nyala table drop` deletes its rows."
        return line + (_describe_lost_settings(descriptions[name]) if name in descriptions else "")

    _run_for_tables(drop_replication, names or _list_standby_names(admin))


@replication.command("freeze")
@click.argument("names", metavar="TABLE...", nargs=-1, required=True)
@admin_option
def freeze_tables(admin: StandbyAdmin, names: Sequence[str]) -> None:
    """Make tables read-only, such as those of a source that has returned after a promotion."""
    _run_for_tables(lambda name: admin.set_read_only(name, True), names)


@replication.command("unfreeze")
@click.argument("names", metavar="TABLE...", nargs=-1, required=True)
@admin_option
def unfreeze_tables(admin: StandbyAdmin, names: Sequence[str]) -> None:
    """Make read-only tables writable, such as a source whose promotion was given up."""
    _run_for_tables(lambda name: admin.set_read_only(name, False), names)


def _check_selection(names: Sequence[str], selects_all: bool) -> None:
    if bool(names) == selects_all:
        raise click.UsageError("name the tables, or pass --all")


def _list_standby_names(admin: StandbyAdmin) -> list[str]:
    if names := [each.table for each in admin.list_tables()]:
        return names
    raise Error("the cluster has no standby table; --masters must name the standby cluster")


def _run_for_tables(action: Callable[[str], str | None], names: Sequence[str]) -> None:
    """Prints each result. One table's failure does not stop the others."""
    names = list(dict.fromkeys(names))
    failure_count = 0
    executor = ThreadPoolExecutor(MAX_CONCURRENT_TABLE_COUNT)
    try:
        for name, future in [(name, executor.submit(action, name)) for name in names]:
            try:
                if line := future.result():
                    click.echo(line)
            except Error as error:
                if len(names) == 1:
                    raise
                failure_count += 1
                click.echo(escape_error_message(f"Table {name!r}: {error}"), err=True)
    finally:
        executor.shutdown(wait=False, cancel_futures=True)  # Ctrl-C starts no further table.
    if failure_count:
        raise Error(f"the command failed for {failure_count} of {len(names)} tables")


def _describe_state(table: StandbyTable) -> str:
    if table.state != "copying":
        return table.state
    if table.copy is None:
        return "applying the changes since the first copy"
    if table.replicator is None:
        return "waiting for `nyalad replicator`"
    copy = table.copy
    return (
        f"copying: {copy.copied_tablet_count:,} of {copy.tablet_count:,} tablets, "
        f"{copy.row_count:,} rows"
    )


def _describe_lost_settings(description: TableDescription) -> str:
    """Only a promotion applies them, since they may delete the last copy of some rows."""
    if (standby := description.standby) is None:
        return ""
    settings = []
    if standby.rolling_ranges:
        settings.append(f"rolling ranges ({describe_rolling_ranges(standby.rolling_ranges)})")
    if standby.history_retention != description.history_retention:
        settings.append(f"history retention ({standby.history_retention})")
    if not settings:
        return ""
    return (
        f" It lacks the source's {' and '.join(settings)}; after `unfreeze`, use "
        "`nyala table alter`."
    )


def _wait_for_copies(admin: StandbyAdmin, names: Sequence[str]) -> None:
    last_lines: dict[str, str] = {}
    while True:
        tables = [table for table in admin.list_tables() if table.table in names]
        for table in tables:
            line = ": ".join(filter(None, [table.table, _describe_state(table), table.error]))
            if last_lines.get(table.table) != line:
                click.echo(escape_control_characters(line))
                last_lines[table.table] = line
        if all(table.state != "copying" for table in tables):
            return
        time.sleep(POLL_INTERVAL_SECONDS)


def _describe_promotion(name: str, promotion: Promotion) -> str:
    timestamp = promotion.source_timestamp
    moment = datetime.fromtimestamp(timestamp / 1e9, UTC).isoformat(" ", "milliseconds")
    action = "was promoted earlier" if promotion.was_promoted_before else "is promoted"
    line = (
        f"Table {name!r} {action}, with its source's snapshot of {moment} (timestamp {timestamp})"
    )
    if promotion.has_later_changes:
        line += ", and some later changes"
    if promotion.lacks_dropped_range:
        line += ", perhaps without the rows of a range that the source replaced later"
    return f"{line}."
