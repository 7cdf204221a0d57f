"""Asks a running cluster whether a tablet has writes that an exported replica lacks."""

import time
from datetime import timedelta

from nyala.client import Client
from nyala.errors import Error, NotFound, SnapshotExpired
from nyala.expressions import Query
from nyala.files.replica_export import Report
from nyala.scan import LocalSteps
from nyala.table import Table

TIMEOUT_SECONDS = 5.0
# The part of the history that is read if the replica's last write has expired.
HISTORY_FRACTION = 0.9


def has_later_writes(client: Client, report: Report) -> bool:
    """Raises `Error` if the cluster cannot say."""
    if client.get_cluster_status(TIMEOUT_SECONDS)["cluster_id"] != report["cluster_id"]:
        raise Error("the directory does not name this cluster")
    descriptions = client.describe_tables(TIMEOUT_SECONDS)
    description = next((each for each in descriptions if each.table_id == report["table_id"]), None)
    if description is None:
        raise NotFound(f"the cluster has no table with the ID {report['table_id']}")
    table = client.open_table(description.name, TIMEOUT_SECONDS)
    try:
        return _has_changes(client, table, report["tablet_id"], report["last_write_timestamp"])
    except SnapshotExpired:
        history = description.history_retention * HISTORY_FRACTION
        start_timestamp = time.time_ns() - history // timedelta(microseconds=1) * 1000
        if start_timestamp > report["last_write_timestamp"] and _has_changes(
            client, table, report["tablet_id"], start_timestamp
        ):
            return True
        raise


def _has_changes(client: Client, table: Table, tablet_id: int, start_timestamp: int) -> bool:
    """With `start_timestamp` 0, any row is a change."""
    scan = table._open_scan(
        list(table.description.primary_key),
        Query(),
        None,
        LocalSteps(),
        timeout=TIMEOUT_SECONDS,
        defers_read_ahead=True,
        change_start_timestamp=start_timestamp or None,
        skips_all_dropped_ranges=True,
    )
    token = scan._create_tokens_by_tablet_id().get(tablet_id)
    if token is None:
        raise NotFound(f"tablet {tablet_id} was split or dropped")
    return next(client.open_scan_token(token, TIMEOUT_SECONDS).to_batches(), None) is not None
