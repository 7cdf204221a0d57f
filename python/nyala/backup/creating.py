"""Plans a backup, writes its tablets, and completes it."""

import functools
import itertools
import time
import uuid
from collections.abc import Sequence

import pyarrow.parquet

from nyala.backup.archive import MANIFEST_NAME, PLAN_NAME, Archive
from nyala.backup.parts import DEFAULT_JOB_COUNT, Shard, map_tablets, select_tablets
from nyala.backup.records import Backup, Part, TableBackup, TabletPlan
from nyala.client import Client
from nyala.dropped_ranges import is_dropped_range_error, retry_after_dropped_range
from nyala.errors import DEFAULT_TIMEOUT, Error, InvalidArgument, SnapshotExpired, Unavailable
from nyala.files.definitions import export_definition, list_range_hash_buckets
from nyala.files.exporting import write_parquet
from nyala.scan import Scan
from nyala.table import Table

RESTART_ADVICE = "pass --restart to leave the unfinished backup and begin a new one"
DROP_POLL_INTERVAL = 0.2


def plan_backup(
    client: Client,
    archive: Archive,
    table_names: Sequence[str] = (),
    full: bool = False,
    restart: bool = False,
) -> Backup:
    """Returns the unfinished backup, or fixes the snapshot of a new one (default: all tables)."""
    if not restart and (plan := _find_unfinished_plan(archive)):
        is_incremental = any(table.base_number for table in plan.tables.values())
        if (table_names and set(table_names) != set(plan.tables)) or (full and is_incremental):
            raise InvalidArgument(
                f"backup {plan.number} of {', '.join(plan.tables)} was begun with other options; "
                + RESTART_ADVICE
            )
        return plan
    return retry_after_dropped_range(lambda: _plan_new_backup(client, archive, table_names, full))


def _plan_new_backup(
    client: Client, archive: Archive, table_names: Sequence[str], full: bool
) -> Backup:
    tables = {name: client.open_table(name) for name in table_names or client.list_tables()}
    if not tables:
        raise InvalidArgument("the cluster has no table to back up")
    plan = Backup(
        number=max(archive.list_numbers(), default=0) + 1,
        cluster_id=client.get_cluster_status()["cluster_id"],
        timestamp=max(table.get_snapshot_timestamp() for table in tables.values()),
        tables={},
    )
    base = None if full else next(archive.read_manifests(), None)
    if base is not None and base.cluster_id != plan.cluster_id:
        base = None
    plan.tables = {name: _plan_table(table, plan.timestamp, base) for name, table in tables.items()}
    archive.write_record(plan.number, PLAN_NAME, plan)
    return plan


def create_backup(
    client: Client, archive: Archive, shard: Shard | None = None, job_count: int = DEFAULT_JOB_COUNT
) -> Backup:
    """Writes the missing tablets of the planned backup. Without `shard`, also completes it."""
    backup = _find_unfinished_plan(archive)
    if backup is None:
        raise InvalidArgument(f"{archive.uri} has no planned backup; run with --plan-only first")
    file_names = archive.list_files(backup.number)

    def get_part(table: TableBackup, tablet_id: int) -> Part:
        record_name = f"{tablet_id}.json"
        if record_name in file_names:
            return archive.read_record(backup.number, record_name, Part)
        try:
            part = _write_part(client, archive, backup.number, tablet_id, table)
        except Unavailable:
            raise
        except Error as error:
            if not (is_dropped_range_error(error) and _wait_for_drop(client, table, tablet_id)):
                raise type(error)(f"{error}; {RESTART_ADVICE}") from None
            part = Part(was_dropped=True)
        archive.write_record(backup.number, record_name, part)
        return part

    for table in backup.tables.values():
        tablet_ids = select_tablets(table.planned_tablets, shard)
        table.parts = map_tablets(functools.partial(get_part, table), tablet_ids, job_count)
        table.planned_tablets = {}
    if shard is None:
        for table in backup.tables.values():
            _remove_dropped_ranges(table)
        archive.write_record(backup.number, MANIFEST_NAME, backup)
    return backup


def _find_unfinished_plan(archive: Archive) -> Backup | None:
    number = max(archive.list_numbers(), default=0)
    if archive.find_record(number, MANIFEST_NAME, Backup):
        return None
    return archive.find_record(number, PLAN_NAME, Backup)


def _plan_table(table: Table, timestamp: int, base: Backup | None) -> TableBackup:
    description = table.refresh()
    result = TableBackup(
        table_id=description.table_id,
        definition=export_definition(description),
        column_ids=description.column_ids,
    )
    scan = table.scan(timestamp=timestamp)
    count_tokens = {}
    if base and any(each.table_id == result.table_id for each in base.tables.values()):
        try:
            scan = table.scan_changes(base.timestamp, timestamp, skip_dropped_ranges=True)
        except SnapshotExpired:
            pass  # All rows are stored.
        else:
            count_tokens = table.scan([], timestamp=timestamp)._create_tokens_by_tablet_id()
            result.base_number = base.number
    deletion_tokens = {}
    if description.version_column:
        start_timestamp = base.timestamp if base and result.base_number else 0
        deletions = table._scan_deletions(start_timestamp, timestamp)
        deletion_tokens = deletions._create_tokens_by_tablet_id()
    result.planned_tablets = {
        tablet_id: TabletPlan(
            scan_token=token,
            count_token=count_tokens.get(tablet_id),
            deletion_token=deletion_tokens.get(tablet_id),
        )
        for tablet_id, token in scan._create_tokens_by_tablet_id().items()
    }
    return result if table.description is description else _plan_table(table, timestamp, base)


def _write_part(
    client: Client, archive: Archive, number: int, tablet_id: int, table: TableBackup
) -> Part:
    plan = table.planned_tablets[tablet_id]
    part = _write_file(client.open_scan_token(plan.scan_token), archive, number, tablet_id)
    if plan.count_token is not None:
        part.row_count = client.open_scan_token(plan.count_token).count_rows()
    if plan.deletion_token is not None:
        scan = client.open_scan_token(plan.deletion_token)
        part.deletions = _write_file(scan, archive, number, tablet_id)
    return part


def _write_file(scan: Scan, archive: Archive, number: int, tablet_id: int) -> Part:
    part = Part()
    batches = scan.to_batches()
    if (first_batch := next(batches, None)) is not None:
        # Two processes may write one tablet, and each record must name the file that it describes.
        part.file_name = f"{tablet_id}-{uuid.uuid4().hex[:8]}.parquet"
        with archive.create_file(number, part.file_name) as file:
            part.row_count = write_parquet(
                file, scan.schema, itertools.chain([first_batch], batches)
            )
        with archive.open_file(number, part.file_name) as file:
            stored_file = pyarrow.parquet.ParquetFile(file, page_checksum_verification=True)
            if (stored_count := stored_file.scan_contents()) != part.row_count:
                raise OSError(f"{part.file_name} has {stored_count} of {part.row_count} rows")
        part.sha256 = archive.compute_sha256(number, part.file_name)
    return part


def _wait_for_drop(client: Client, table: TableBackup, tablet_id: int) -> bool:
    """A dropped tablet refuses scans a moment before it leaves the catalog."""
    deadline = time.monotonic() + DEFAULT_TIMEOUT
    while time.monotonic() < deadline:
        names = [each.name for each in client.describe_tables() if each.table_id == table.table_id]
        if not names:
            return False
        tablets = client.open_table(names[0]).list_tablets()
        if all(tablet["tablet_id"] != tablet_id for tablet in tablets):
            return True
        time.sleep(DROP_POLL_INTERVAL)
    return False


def _remove_dropped_ranges(table: TableBackup) -> None:
    """A range is in the backup with all of its buckets, or not at all."""
    parts = iter(table.parts.items())
    bucket_counts = list_range_hash_buckets(table.definition)
    kept_ranges, kept_counts, kept_parts = [], [], {}
    for bounds, bucket_count in zip(table.definition["ranges"], bucket_counts, strict=True):
        range_parts = dict(itertools.islice(parts, bucket_count))
        if not any(part.was_dropped for part in range_parts.values()):
            kept_ranges.append(bounds)
            kept_counts.append(bucket_count)
            kept_parts.update(range_parts)
    table.definition |= {
        "ranges": kept_ranges,
        "range_hash_buckets": kept_counts,
        "tablet_count": len(kept_parts),
    }
    table.parts = kept_parts
