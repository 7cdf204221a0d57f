"""Writes the tablets of a planned backup, and completes it."""

import contextlib
import functools
import itertools
import time
import uuid
from typing import NamedTuple

import pyarrow.parquet

from nyala.backup.archive import Archive
from nyala.backup.checksums import (
    Checksum,
    compute_stored_checksum,
    fetch_checksum,
    fetch_checksum_if_readable,
)
from nyala.backup.parts import DEFAULT_JOB_COUNT, Shard, map_tablets, select_tablets
from nyala.backup.planning import RESTART_ADVICE, find_unfinished_plan
from nyala.backup.reading import TableReader
from nyala.backup.records import Backup, Part, TableBackup
from nyala.client import Client
from nyala.dropped_ranges import is_dropped_range_error
from nyala.errors import DEFAULT_TIMEOUT, Error, InvalidArgument, Unavailable
from nyala.files.definitions import list_range_hash_buckets
from nyala.files.exporting import write_parquet
from nyala.scan import Scan, get_token_partition, replace_token_bounds

DROP_POLL_INTERVAL = 0.2


class BaseTablet(NamedTuple):
    """A tablet in the backup whose changes are stored."""

    part: Part
    checksum_token: bytes


def create_backup(
    client: Client, archive: Archive, shard: Shard | None = None, job_count: int = DEFAULT_JOB_COUNT
) -> Backup:
    """Writes the missing tablets of the planned backup. Without `shard`, also completes it."""
    backup = find_unfinished_plan(archive)
    if backup is None:
        raise InvalidArgument(f"{archive.uri} has no planned backup; run with --plan-only first")
    file_names = archive.list_files(backup.number)
    base_tablets = _read_base_tablets(archive, backup)

    def get_part(name: str, tablet_id: int) -> Part:
        table = backup.tables[name]
        record_name = f"{tablet_id}.json"
        if record_name in file_names:
            with contextlib.suppress(Error):  # A damaged record is written again.
                part = archive.find_record(backup.number, record_name, Part)
                if part is not None and part.plan_id == backup.plan_id:
                    return part
        try:
            base = base_tablets.get((table.table_id, tablet_id))
            part = _write_part(client, archive, backup, name, tablet_id, base)
        except Unavailable:
            raise
        except Error as error:
            if not (is_dropped_range_error(error) and _wait_for_drop(client, table, tablet_id)):
                raise type(error)(f"{error}; {RESTART_ADVICE}") from None
            part = Part(was_dropped=True)
        part.plan_id = backup.plan_id
        archive.write_record(backup.number, record_name, part)
        return part

    for name, table in backup.tables.items():
        tablet_ids = select_tablets(table.planned_tablets, shard)
        table.parts = map_tablets(functools.partial(get_part, name), tablet_ids, job_count)
        if shard is None:
            _remove_dropped_ranges(table)
        table.planned_tablets = {}
    stored_plan = archive.find_intact_plan(backup.number)
    if stored_plan is None or stored_plan.plan_id != backup.plan_id:
        raise Error(f"backup {backup.number} was deleted or planned again while it was written")
    if shard is None:
        archive.write_manifest(backup)
    return backup


def _read_base_tablets(archive: Archive, backup: Backup) -> dict[tuple[int, int], BaseTablet]:
    """Returns those whose rows have a checksum, by table and tablet ID. Tables share one base."""
    table = next((each for each in backup.tables.values() if each.base_number), None)
    if table is None or table.base_number is None:
        return {}
    manifest = archive.find_manifest(table.base_number)
    plan = archive.find_intact_plan(table.base_number)
    if manifest is None or manifest.plan_id != table.base_plan_id:
        raise Error(f"the base of backup {backup.number} was deleted; {RESTART_ADVICE}")
    return {
        (planned_table.table_id, tablet_id): BaseTablet(part, token)
        for name, planned_table in (plan.tables if plan else {}).items()
        for tablet_id, part in manifest.tables[name].parts.items()
        if (token := planned_table.planned_tablets[tablet_id].checksum_token)
    }


def _write_part(
    client: Client,
    archive: Archive,
    backup: Backup,
    table_name: str,
    tablet_id: int,
    base: BaseTablet | None,
) -> Part:
    table = backup.tables[table_name]
    plan = table.planned_tablets[tablet_id]
    # After a restore of the masters' disks, another tablet may have the ID of the base.
    if base is not None and not _has_same_bounds(base.checksum_token, plan.scan_token):
        base = None

    def write_file(token: bytes, is_full: bool) -> Part:
        part = _write_file(client.open_scan_token(token), archive, backup.number, tablet_id)
        part.is_full = is_full
        return part

    def compute_restored_checksum(part: Part) -> Checksum:
        tables = {table_name: table.model_copy(update={"parts": {tablet_id: part}})}
        manifest = backup.model_copy(update={"tables": tables})
        reader = TableReader(archive, manifest, table_name, archive.read_manifest)
        return compute_stored_checksum(reader, tablet_id)

    def write_changes() -> Part | None:
        if base is None or plan.change_token is None:
            return None
        try:
            return write_file(plan.change_token, is_full=False)
        except Unavailable:
            raise
        except Error:
            return None  # The base's snapshot has expired.

    def write_rows() -> Part:
        changes = write_changes()
        # This check comes last, to cover a loss of writes during the scan.
        if changes is not None and base is not None and _is_base_unchanged(client, base):
            return changes
        try:
            return write_file(plan.scan_token, is_full=True)
        except Unavailable:
            raise
        except Error:  # The snapshot is no longer readable.
            if changes is None or compute_restored_checksum(changes) != checksum:
                raise
            return changes

    assert plan.checksum_token is not None
    checksum = fetch_checksum(client, plan.checksum_token)
    # No checksum covers the deletes. So all are stored, and before the rows: a later scan could
    # follow a loss of writes that the rows' file does not show.
    deletions = write_file(plan.deletion_token, is_full=True) if plan.deletion_token else None
    part = write_rows()
    last_checksum = fetch_checksum_if_readable(client, plan.checksum_token)
    if (last_checksum or compute_restored_checksum(part)) != checksum:
        raise Unavailable(
            f"the snapshot of tablet {tablet_id} changed while it was read, as it does if a forced "
            "recovery loses writes; repeat the command to continue the backup"
        )
    part.row_count, part.row_checksum = checksum
    part.deletions = deletions
    return part


def _has_same_bounds(token: bytes, other_token: bytes) -> bool:
    # Both sides are encoded again, because an earlier release may have encoded `token`.
    return replace_token_bounds(token, other_token) == replace_token_bounds(token, token)


def _is_base_unchanged(client: Client, base: BaseTablet) -> bool:
    """After a forced recovery or a cold restore, the base's snapshot may have other rows."""
    checksum = fetch_checksum_if_readable(client, base.checksum_token)
    return checksum == (base.part.row_count, base.part.row_checksum)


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
    partition = get_token_partition(table.planned_tablets[tablet_id].scan_token)
    deadline = time.monotonic() + DEFAULT_TIMEOUT
    while time.monotonic() < deadline:
        names = [each.name for each in client.describe_tables() if each.table_id == table.table_id]
        if not names:
            return False
        tablets = client.open_table(names[0])._native.list_tablets(DEFAULT_TIMEOUT)
        # Its descendants have its root, and a range that was added again has a later one.
        if not any(
            each["partition"] == partition and each["root_tablet_id"] <= tablet_id
            for each in tablets
        ):
            return True
        time.sleep(DROP_POLL_INTERVAL)
    return False


def _remove_dropped_ranges(table: TableBackup) -> None:
    """A range is in the backup with all of its buckets, or not at all."""
    parts_by_range: dict[bytes, dict[int, Part]] = {}
    for tablet_id, part in table.parts.items():
        range_start, _ = get_token_partition(table.planned_tablets[tablet_id].scan_token)
        parts_by_range.setdefault(range_start, {})[tablet_id] = part
    bucket_counts = list_range_hash_buckets(table.definition)
    kept_ranges, kept_counts, kept_parts = [], [], {}
    for bounds, bucket_count, range_parts in zip(
        table.definition["ranges"], bucket_counts, parts_by_range.values(), strict=True
    ):
        if any(part.was_dropped for part in range_parts.values()):
            table.dropped_ranges.append(bounds)
        else:
            kept_ranges.append(bounds)
            kept_counts.append(bucket_count)
            kept_parts.update(range_parts)
    table.definition |= {
        "ranges": kept_ranges,
        "range_hash_buckets": kept_counts,
        "tablet_count": sum(kept_counts),
    }
    table.parts = kept_parts
