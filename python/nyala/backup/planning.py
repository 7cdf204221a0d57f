"""Fixes the snapshot of a backup, and creates the scan tokens of its tablets."""

import uuid
from collections.abc import Callable, Sequence
from typing import Any

import pyarrow as pa

from nyala.backup.archive import PLAN_NAME, Archive
from nyala.backup.reading import TableReader
from nyala.backup.records import Backup, TableBackup, TabletPlan
from nyala.backup.restoring import RESTORE_TABLE_PATTERN
from nyala.backup.split_keys import store_split_keys
from nyala.client import Client
from nyala.description import TableDescription
from nyala.dropped_ranges import is_dropped_range_error
from nyala.errors import Error, InvalidArgument, NotFound, Unavailable
from nyala.expressions import Aggregate, AggregateFunction, Expression, Kind, Query
from nyala.files.definitions import export_definition
from nyala.scan import LocalSteps, replace_token_bounds
from nyala.table import Table

RESTART_ADVICE = "pass --restart to leave the unfinished backup and begin a new one"
MAX_REPLAN_COUNT = 5


class ReplacedRangeError(Error):
    """A new range has the keys of one that was dropped after the snapshot."""


def plan_backup(
    client: Client,
    archive: Archive,
    table_names: Sequence[str] = (),
    full: bool = False,
    restart: bool = False,
    plan_only: bool = True,
    report_notice: Callable[[str], None] = lambda _: None,
) -> Backup:
    """Returns the unfinished backup, or fixes the snapshot of a new one (default: all tables).

    With `plan_only`, a later call without `table_names` continues this backup.
    """
    if not restart and (plan := find_unfinished_plan(archive)):
        is_incremental = any(table.base_number for table in plan.tables.values())
        has_same_tables = (
            set(table_names) == set(plan.tables) if table_names else plan.accepts_plain_run
        )
        if not has_same_tables or (full and is_incremental):
            raise InvalidArgument(
                f"backup {plan.number} of {', '.join(plan.tables)} was begun with other options; "
                + RESTART_ADVICE
            )
        return plan
    plan = _plan_with_retries(client, archive, table_names, full, plan_only or not table_names)
    for description in [] if table_names else client.describe_tables():
        if description.standby and description.name not in plan.tables:
            report_notice(f"Left out: {_describe_unreadable_standby(description)}.")
    return plan


def _plan_with_retries(
    client: Client,
    archive: Archive,
    table_names: Sequence[str],
    full: bool,
    accepts_plain_run: bool,
) -> Backup:
    for _ in range(MAX_REPLAN_COUNT):
        names = list(table_names) or _list_user_tables(client)
        try:
            return _plan_new_backup(client, archive, names, full, accepts_plain_run)
        except Error as error:
            if isinstance(error, ReplacedRangeError) or _is_reused_name_error(error):
                continue
            # A table was dropped or renamed after it was listed.
            if table_names or not (
                isinstance(error, NotFound) or names != _list_user_tables(client)
            ):
                raise
    names = list(table_names) or _list_user_tables(client)
    return _plan_new_backup(client, archive, names, full, accepts_plain_run)


def _is_reused_name_error(error: Error) -> bool:
    """A column or table got another's name after the snapshot. There is no status code for it."""
    return "has passed to another" in str(error)


def _list_user_tables(client: Client) -> list[str]:
    return [
        description.name
        for description in client.describe_tables()
        if _is_readable(description) and not RESTORE_TABLE_PATTERN.match(description.name)
    ]


def _is_readable(description: TableDescription) -> bool:
    return description.standby is None or description.standby.is_readable


def _describe_unreadable_standby(description: TableDescription) -> str:
    return (
        f"standby table {description.name!r} has no complete copy of its source, or is damaged; "
        "see `nyala replication status`"
    )


def find_unfinished_plan(archive: Archive) -> Backup | None:
    number = max(archive.list_numbers(), default=0)
    if archive.find_manifest(number):
        return None
    plan = archive.find_record(number, PLAN_NAME, Backup)
    return plan if plan and plan.plan_id else None


def _plan_new_backup(
    client: Client,
    archive: Archive,
    table_names: Sequence[str],
    full: bool,
    accepts_plain_run: bool,
) -> Backup:
    tables = {name: client.open_table(name) for name in table_names}
    if not tables:
        raise InvalidArgument(
            "the cluster has no table to back up; an incomplete standby table is left out"
        )
    for table in tables.values():
        if not _is_readable(table.description):
            raise Error(_describe_unreadable_standby(table.description))
    first_ranges = {
        name: export_definition(table.description)["ranges"] for name, table in tables.items()
    }
    first_tablet_ids = {
        tablet["tablet_id"] for table in tables.values() for tablet in table.list_tablets()
    }
    plan = Backup(
        number=max(archive.list_numbers(), default=0) + 1,
        plan_id=uuid.uuid4().hex,
        accepts_plain_run=accepts_plain_run,
        cluster_id=client.get_cluster_status()["cluster_id"],
        timestamp=max(table.get_snapshot_timestamp() for table in tables.values()),
        tables={},
    )
    base = None if full else _find_base(archive, plan.cluster_id)
    for name, table in tables.items():
        result = plan.tables[name] = _plan_table(table, plan.timestamp, base)
        for tablet_id in result.planned_tablets.keys() - first_tablet_ids:
            _check_new_tablet(client, result.planned_tablets[tablet_id])
        if len(result.planned_tablets) > result.definition["tablet_count"]:
            store_split_keys(table, result.definition)
        ranges = set(map(repr, result.definition["ranges"]))
        result.dropped_ranges = [each for each in first_ranges[name] if repr(each) not in ranges]
        if result.base_number is not None:
            plan.format_version = 2
    archive.write_record(plan.number, PLAN_NAME, plan)
    return plan


def _check_new_tablet(client: Client, plan: TabletPlan) -> None:
    """Raises ReplacedRangeError if the tablet's keys were in another tablet at the snapshot."""
    try:
        client.open_scan_token(plan.scan_token)
    except Error as error:
        if is_dropped_range_error(error):
            raise ReplacedRangeError(str(error)) from None
        raise


def _find_base(archive: Archive, cluster_id: str) -> Backup | None:
    """Returns the previous backup, unless a manifest that its restore needs is gone or damaged."""
    try:
        base = next(archive.read_manifests(), None)
        if base is None or base.plan_id is None or base.cluster_id != cluster_id:
            return None
        TableReader.create_readers(archive, base)
    except Error:
        return None
    return base


def _plan_table(table: Table, timestamp: int, base: Backup | None) -> TableBackup:
    """Repeats the planning until the definition and all tokens are of one version of `table`."""
    while True:
        description = table.refresh()
        try:
            result = _plan_table_version(table, description, timestamp, base)
        except InvalidArgument:
            if table.description is description:
                raise
        else:
            if table.description is description:
                return result


def _plan_table_version(
    table: Table, description: TableDescription, timestamp: int, base: Backup | None
) -> TableBackup:
    result = TableBackup(
        table_id=description.table_id,
        definition=export_definition(description),
        column_ids=description.column_ids,
    )

    def create_tokens(
        columns: list[str] | None = None, query: Query | None = None, **options: Any
    ) -> dict[int, bytes]:
        scan = table._open_scan(
            columns,
            query or Query(),
            timestamp,
            LocalSteps(),
            defers_read_ahead=True,
            skips_all_dropped_ranges=True,
            ignores_column_names=True,
            **options,
        )
        return scan._create_tokens_by_tablet_id()

    scan_tokens = create_tokens()
    checksum_tokens = create_tokens([], _create_checksum_query(description.schema))
    deletion_tokens, change_tokens = {}, {}
    if description.version_column:
        columns = [*description.primary_key, description.version_column]
        deletion_tokens = create_tokens(columns, deletion_start_timestamp=0)
    if base and any(each.table_id == result.table_id for each in base.tables.values()):
        try:
            change_tokens = create_tokens(change_start_timestamp=base.timestamp)
        except Unavailable:
            raise
        except Error:
            pass  # All rows are stored, whatever prevents a scan of the changes.
        else:
            result.base_number, result.base_plan_id = base.number, base.plan_id
    result.planned_tablets = {
        tablet_id: TabletPlan(
            scan_token=token,
            deletion_token=_derive_token(deletion_tokens, token),
            checksum_token=_derive_token(checksum_tokens, token),
            change_token=_derive_token(change_tokens, token),
        )
        for tablet_id, token in scan_tokens.items()
    }
    return result


def _derive_token(tokens: dict[int, bytes], scan_token: bytes) -> bytes | None:
    """Returns a token of the scan of `tokens` for the tablet of `scan_token`.

    A tablet may have split between the two scans, so `tokens` need not have one for it.
    """
    token = next(iter(tokens.values()), None)
    return token and replace_token_bounds(token, scan_token)


def _create_checksum_query(schema: pa.Schema) -> Query:
    row_hash = Expression(Kind.HASH, tuple(map(Expression.from_field, schema)), type=pa.int64())
    aggregates = {
        "row_count": Aggregate(AggregateFunction.COUNT),
        "row_checksum": Aggregate(AggregateFunction.SUM, (row_hash,)),
    }
    return Query(aggregates=aggregates, returns_partial_results=True)
