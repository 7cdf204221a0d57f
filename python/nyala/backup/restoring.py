"""Loads a backup into staging tables, and gives each its name once all of its rows are there."""

import contextlib
import dataclasses
import functools
import hashlib
from collections.abc import Mapping

import pyarrow as pa
import pyarrow.compute as pc

from nyala.backup.archive import MANIFEST_NAME, Archive
from nyala.backup.parts import DEFAULT_JOB_COUNT, Shard, map_tablets, select_tablets
from nyala.backup.reading import TableReader
from nyala.backup.records import Backup
from nyala.client import Client
from nyala.errors import AlreadyExists, Error, InvalidArgument, NotFound
from nyala.files.definitions import create_table_from_definition, import_rolling_ranges
from nyala.table import Table

# A row says that a tablet of the backup is loaded into the staging table with that ID.
PROGRESS_SCHEMA = pa.schema([("table_id", pa.string()), ("tablet_id", pa.string())])


def verify_backup(
    archive: Archive, number: int | None = None, job_count: int = DEFAULT_JOB_COUNT
) -> Backup:
    """Checks every file that a restore of the backup needs. The default is the newest backup."""
    backup = _read_manifest(archive, number)
    for name, table in backup.tables.items():
        reader = TableReader(archive, backup, name)
        map_tablets(reader.verify_files, list(table.parts), job_count)
    return backup


def restore_backup(
    client: Client,
    archive: Archive,
    number: int | None = None,
    new_names: Mapping[str, str] | None = None,
    shard: Shard | None = None,
    job_count: int = DEFAULT_JOB_COUNT,
    keep_expired: bool = False,
) -> Backup:
    """Restores the tables that `new_names` maps (default: all), or continues to.

    With `shard`, only loads that share. With `keep_expired`, rolling ranges lose their retention.
    Returns the backup with only those tables.
    """
    backup = _read_manifest(archive, number)
    new_names = new_names or {name: name for name in backup.tables}
    for name in new_names.keys() - backup.tables.keys():
        raise NotFound(f"backup {backup.number} has only {', '.join(backup.tables)}, not {name!r}")
    if len(set(new_names.values())) < len(new_names):
        raise InvalidArgument(f"two tables cannot get the same name: {dict(new_names)}")
    digest = hashlib.sha256(repr((backup.timestamp, sorted(new_names.items()))).encode())
    progress_name = f"_restore_{digest.hexdigest()[:12]}"
    staging_names = {name: f"{progress_name}_{backup.tables[name].table_id}" for name in new_names}
    for name, new_name in new_names.items():
        if _is_restored(client, new_name, progress_name):
            del staging_names[name]

    replication_factor = min(
        each.definition["replication_factor"] for each in backup.tables.values()
    )
    with contextlib.suppress(AlreadyExists):
        client.create_table(
            progress_name,
            PROGRESS_SCHEMA,
            PROGRESS_SCHEMA.names,
            replication_factor=replication_factor,
        )
    progress = client.open_table(progress_name)
    for name, staging_name in staging_names.items():
        reader = TableReader(archive, backup, name)
        with contextlib.suppress(AlreadyExists):
            create_table_from_definition(client, staging_name, reader.table.definition)
        table = client.open_table(staging_name)
        _record_progress(progress, table, "")  # Identifies the table even if it has no tablet.
        loaded_ids = _list_loaded_tablets(progress, table)
        tablet_ids = select_tablets(reader.table.parts, shard)
        missing_ids = [each for each in tablet_ids if str(each) not in loaded_ids]
        map_tablets(
            functools.partial(_load_tablet, reader, table, progress), missing_ids, job_count
        )
        if shard is None and (row_count := table.scan([]).count_rows()) != reader.table.row_count:
            raise Error(
                f"the backup of table {name!r} has {reader.table.row_count} rows, but "
                f"{staging_name!r} has {row_count}; drop that table, and restore again"
            )
    if shard is None:
        for name, staging_name in staging_names.items():
            policy = import_rolling_ranges(backup.tables[name].definition)
            if policy and keep_expired:
                policy = dataclasses.replace(policy, retention=None)
            client.open_table(staging_name).alter(new_name=new_names[name], rolling_ranges=policy)
        client.drop_table(progress_name)
    backup.tables = {new_name: backup.tables[name] for name, new_name in new_names.items()}
    return backup


def _read_manifest(archive: Archive, number: int | None) -> Backup:
    if number is not None:
        return archive.read_record(number, MANIFEST_NAME, Backup)
    if backup := next(archive.read_manifests(), None):
        return backup
    raise NotFound(f"{archive.uri} has no complete backup")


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


def _load_tablet(reader: TableReader, table: Table, progress: Table, tablet_id: int) -> None:
    with table.writer() as writer:
        for rows in reader.read_rows(tablet_id):
            writer.upsert(rows)
        for rows in reader.read_deletions(tablet_id):
            writer.delete(rows)
    _record_progress(progress, table, str(tablet_id))
