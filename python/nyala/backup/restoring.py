"""Loads a backup into staging tables, and gives each its name once all of its rows are there."""

import contextlib
import dataclasses
import functools
import hashlib
import os
import re
import warnings
from collections.abc import Callable, Mapping
from datetime import UTC, date, datetime

import pyarrow as pa
import pyarrow.compute as pc

from nyala.backup.archive import Archive
from nyala.backup.oversized_rows import (
    create_table_with_large_rows,
    has_oversized_row,
    select_large_rows,
)
from nyala.backup.parts import DEFAULT_JOB_COUNT, Shard, map_tablets, select_tablets
from nyala.backup.reading import TableReader
from nyala.backup.records import Backup
from nyala.backup.split_keys import restore_splits
from nyala.client import Client
from nyala.description import Range, RollingRanges
from nyala.errors import AlreadyExists, Error, InvalidArgument, NotFound, RowErrors
from nyala.files.definitions import (
    create_table_from_definition,
    import_rolling_ranges,
    suspend_expiry,
)
from nyala.table import Table

# Leaves space for the rest of a staging name, even with four bytes per character.
MAX_NAMESPACE_LENGTH = 48
RESTORE_TABLE_PATTERN = re.compile(r"(?s:.*\.)?_restore_[0-9a-f]{12}(_|$)")
# A row says that a tablet of the backup is loaded into the staging table with that ID.
PROGRESS_SCHEMA = pa.schema([("table_id", pa.string()), ("tablet_id", pa.string())])
NEWEST_BACKUP_MARKER = "newest backup"  # For the progress table itself: no number was given.
LARGE_ROWS_MARKER = "large rows"  # In place of a tablet ID: those of all tablets are loaded.


def verify_backup(
    archive: Archive, number: int | None = None, job_count: int = DEFAULT_JOB_COUNT
) -> Backup:
    """Checks every file that a restore of the backup needs. The default is the newest backup."""
    backup = _read_manifest(archive, number)
    for reader in TableReader.create_readers(archive, backup).values():
        map_tablets(reader.verify_files, list(reader.table.parts), job_count)
    return backup


def restore_backup(
    client: Client,
    archive: Archive,
    number: int | None = None,
    new_names: Mapping[str, str] | None = None,
    shard: Shard | None = None,
    job_count: int = DEFAULT_JOB_COUNT,
    keep_expired: bool = False,
    report_notice: Callable[[str], None] = warnings.warn,
) -> Backup:
    """Restores the tables that `new_names` maps (default: all), or continues to.

    With `shard`, only loads that share. Rolling ranges lose their retention with `keep_expired`,
    and also, with a call to `report_notice`, if it would drop a restored range at once.
    Returns the backup with only those tables.
    """
    backup = _read_manifest(archive, number or _find_unfinished_number(client, archive, new_names))
    new_names = new_names or {name: name for name in backup.tables}
    for name in new_names.keys() - backup.tables.keys():
        raise NotFound(f"backup {backup.number} has only {', '.join(backup.tables)}, not {name!r}")
    if len(set(new_names.values())) < len(new_names):
        raise InvalidArgument(f"two tables cannot get the same name: {dict(new_names)}")
    progress_name = _get_progress_name(backup, new_names)
    staging_names = {name: f"{progress_name}_{backup.tables[name].table_id}" for name in new_names}
    for name, new_name in new_names.items():
        if _is_restored(client, new_name, progress_name):
            del staging_names[name]

    readers = TableReader.create_readers(archive, backup, list(staging_names))
    replication_factor = max(
        backup.tables[name].definition["replication_factor"] for name in new_names
    )
    _create_progress_table(client, progress_name, replication_factor)
    progress = client.open_table(progress_name)
    if number is None:
        _record_progress(progress, progress, NEWEST_BACKUP_MARKER)
    for name, staging_name in staging_names.items():
        if _get_loaded_name(staging_name) not in client.list_tables():
            _load_table(client, readers[name], staging_name, progress, shard, job_count)
    if shard is None:
        for name, staging_name in staging_names.items():
            loaded_name = _get_loaded_name(staging_name)
            table = client.open_table(loaded_name)
            definition = backup.tables[name].definition
            policy = import_rolling_ranges(definition)
            notices: list[str] = []
            if policy and keep_expired:
                policy = dataclasses.replace(policy, retention=None)
            elif policy:
                policy = suspend_expiry(table, definition, policy, notices.append)
            for notice in notices:
                report_notice(f"Table {new_names[name]!r}: {notice}")
            # The rename has stopped the writes of every handle with the staging name, such as that
            # of a stalled process. A master of 0.4.0 does so only when another table takes it.
            if staging_name not in table.description.reassigned_names:
                _create_progress_table(client, staging_name, replication_factor=1)
            with contextlib.suppress(NotFound):
                client.drop_table(staging_name)
            table.alter(
                new_name=new_names[name],
                add_ranges=_list_gap_ranges(table, policy),
                rolling_ranges=policy,
                _expected_name=loaded_name,
            )
        client.drop_table(progress_name)
    backup.tables = {new_name: backup.tables[name] for name, new_name in new_names.items()}
    return backup


def _list_gap_ranges(table: Table, policy: RollingRanges | None) -> list[Range]:
    """Returns one range for the intervals since the backup, if they outnumber the table's ranges.

    Without a retention, the masters would add a range for each of them.
    """
    ranges = table.description.ranges
    if policy is None or policy.retention or not ranges or (bound := ranges[-1][1]) is None:
        return []
    is_composite = isinstance(bound, tuple)
    start = bound[0] if is_composite else bound
    if not isinstance(start, date):  # Outside the years 1 to 9999.
        return []
    now = datetime.fromtimestamp(table.get_snapshot_timestamp() / 1e9, UTC)
    if not isinstance(start, datetime):
        gap = now.date() - start
    elif start.tzinfo is None:
        gap = now.replace(tzinfo=None) - start
    else:
        start = start.astimezone(UTC)
        gap = now - start
    interval_count = gap // policy.interval
    if interval_count <= len(ranges):
        return []
    end = start + interval_count * policy.interval
    return [(bound, (end,) if is_composite else end)]


def _read_manifest(archive: Archive, number: int | None) -> Backup:
    if number is not None:
        return archive.read_manifest(number)
    if backup := next(archive.read_manifests(), None):
        return backup
    raise NotFound(f"{archive.uri} has no complete backup")


def _get_progress_name(backup: Backup, new_names: Mapping[str, str] | None) -> str:
    """Starts with the new names' namespace, such as "billing.", which a grant may require."""
    names = new_names or {name: name for name in backup.tables}
    digest = hashlib.sha256(repr((backup.timestamp, sorted(names.items()))).encode())
    prefix = os.path.commonprefix(list(names.values()))[:MAX_NAMESPACE_LENGTH]  # noqa: RUF071
    return f"{prefix[: prefix.rfind('.') + 1]}_restore_{digest.hexdigest()[:12]}"


def _find_unfinished_number(
    client: Client, archive: Archive, new_names: Mapping[str, str] | None
) -> int | None:
    """Returns the backup that was the newest when this restore began."""
    if names := set(filter(RESTORE_TABLE_PATTERN.match, client.list_tables())):
        for number in reversed(archive.list_numbers()):
            with contextlib.suppress(Error):  # Damage to another backup does not matter.
                if (name := _get_progress_name(archive.read_manifest(number), new_names)) in names:
                    progress = client.open_table(name)
                    if NEWEST_BACKUP_MARKER in _list_loaded_tablets(progress, progress):
                        return number
    return None


def _get_loaded_name(staging_name: str) -> str:
    return f"{staging_name}_loaded"


def _create_progress_table(client: Client, name: str, replication_factor: int) -> None:
    with contextlib.suppress(AlreadyExists):
        client.create_table(
            name, PROGRESS_SCHEMA, PROGRESS_SCHEMA.names, replication_factor=replication_factor
        )


def _load_table(
    client: Client,
    reader: TableReader,
    staging_name: str,
    progress: Table,
    shard: Shard | None,
    job_count: int,
) -> None:
    """Without `shard`, also checks the row count, and gives the table its loaded name."""

    def load_missing_tablets() -> Table:
        table = client.open_table(staging_name)
        _record_progress(progress, table, "")  # Identifies the table even if it has no tablet.
        restore_splits(client, table, reader.table.definition)
        loaded_ids = _list_loaded_tablets(progress, table)
        tablet_ids = select_tablets(reader.table.parts, shard)
        missing_ids = [each for each in tablet_ids if str(each) not in loaded_ids]
        load_tablet = functools.partial(
            _load_tablet, reader, table, progress, LARGE_ROWS_MARKER in loaded_ids
        )
        map_tablets(load_tablet, missing_ids, job_count)
        return table

    with contextlib.suppress(AlreadyExists):
        create_table_from_definition(client, staging_name, reader.table.definition)
    try:
        table = load_missing_tablets()
    except RowErrors as error:
        if not has_oversized_row(error):
            raise
        if shard is not None:
            return  # The last run replaces the staging table.
        table = create_table_with_large_rows(client, f"{staging_name}_large", reader)
        _record_progress(progress, table, LARGE_ROWS_MARKER)
        client.drop_table(staging_name)
        table.alter(new_name=staging_name, _expected_name=f"{staging_name}_large")
        table = load_missing_tablets()
    if shard is not None:
        return
    if (row_count := table.scan([]).count_rows()) != reader.table.row_count:
        raise Error(
            f"the backup of table {reader.table.definition['name']!r} has "
            f"{reader.table.row_count} rows, but {table.name!r} has {row_count}; if a table "
            f"{staging_name!r} exists, drop it, and restore again"
        )
    table.alter(new_name=_get_loaded_name(staging_name), _expected_name=staging_name)


def _is_restored(client: Client, name: str, progress_name: str) -> bool:
    """Returns whether an interrupted run of this restore has already published the table."""
    names = client.list_tables()
    if name not in names:
        return False
    if progress_name in names and _list_loaded_tablets(
        client.open_table(progress_name), client.open_table(name)
    ):
        return True
    raise AlreadyExists(f"table {name!r} exists; drop it, or pass --table OLD_NAME=NEW_NAME")


def _list_loaded_tablets(progress: Table, table: Table) -> set[str]:
    rows = progress.scan(filter=pc.field("table_id") == str(table.description.table_id))
    return set(rows.to_arrow()["tablet_id"].to_pylist())


def _record_progress(progress: Table, table: Table, tablet_id: str) -> None:
    progress.upsert([{"table_id": str(table.description.table_id), "tablet_id": tablet_id}])


def _load_tablet(
    reader: TableReader, table: Table, progress: Table, skips_large_rows: bool, tablet_id: int
) -> None:
    with table.writer() as writer:
        for rows in reader.read_rows(tablet_id):
            if skips_large_rows:
                rows = rows.filter(pc.invert(select_large_rows(rows, reader.table.definition)))
            writer.upsert(rows)
        for rows in reader.read_deletions(tablet_id):
            writer.delete(rows)
    _record_progress(progress, table, str(tablet_id))
