"""Takes tables through the versions of ddl_model.py, while clients with stale caches use them."""

import functools
import itertools
from typing import Any

import pyarrow as pa

import nyala
from history.ddl_model import DROPPED_VERSION, get_definition, get_range, get_row
from history.recording import read_clock
from history.workloads.context import (
    RESOLUTION_TIMEOUT_SECONDS,
    Context,
    choose_timeout,
    repeat_while_unavailable,
    resolve_write,
    scan_replicas,
)

DDL_ERRORS = (nyala.InvalidArgument, nyala.NotFound, nyala.AlreadyExists)
LOST_OUTCOME_MESSAGE = "the masters no longer have its outcome"


def call_ddl(function, *arguments, refusals=(), **keywords) -> tuple[Any, dict]:
    """Returns the result or None, and the event's fields. `refusals` are the expected errors."""
    try:
        return function(*arguments, **keywords), {"outcome": "ok"}
    except nyala.Error as error:
        if isinstance(error, nyala.Unavailable):
            outcome = "unknown"
        elif isinstance(error, refusals):
            outcome = "refused"
        # A new table or range needs three live servers. Without them, the call has no effect.
        elif type(error) is nyala.Error and "live tablet servers" in str(error):
            outcome = "no_capacity"
        else:
            raise
        return None, {"outcome": outcome, "message": str(error)}


def call_ddl_until_resolved(function, *arguments, **keywords) -> tuple[Any, dict]:
    """Like `call_ddl`, but outlasts any fault, and raises Unavailable for an unknown outcome."""
    result, fields = call_ddl(function, *arguments, timeout=RESOLUTION_TIMEOUT_SECONDS, **keywords)
    if fields["outcome"] == "unknown":
        raise nyala.Unavailable(fields["message"])
    return result, fields


def restart_after_lost_outcomes(workload):
    """Calls `workload` with a new suffix for its tables' names whenever their state is unknown.

    A recovery of the masters may lose the outcome of a DDL call that is in progress.
    """

    def run_workload(context: Context, random) -> None:
        for suffix in itertools.count():
            try:
                return workload(context, random, suffix)
            except nyala.Unavailable as error:
                if LOST_OUTCOME_MESSAGE not in str(error):
                    raise
                context.recorder.record_event(
                    "lost_outcome", read_clock(), workload=workload.__name__
                )

    return run_workload


def create_table_when_possible(
    context: Context, client: nyala.Client, *arguments, **keywords
) -> nyala.Table | None:
    """Waits for enough live tablet servers. Returns None if the run ends first."""
    create_table = functools.partial(client.create_table, *arguments, **keywords)
    while (table := call_ddl_until_resolved(create_table)[0]) is None:
        if context.stop_event.wait(0.5):
            break
    return table


class DdlWorkload:
    def __init__(self, context: Context):
        self._context = context
        self._recorder = context.recorder
        # These clients learn of an alteration only from the servers' refusals.
        self._writing_client = nyala.connect(context.masters)
        self._observing_client = nyala.connect(context.masters)
        self._observed_table = None

    def run_changes(self, random) -> None:
        context = self._context
        for table_index in itertools.count():
            if not context.wait_for_next_call(random, 20):
                return
            table_id = f"{context.table_prefix}ddl_{context.process_index}_{table_index}"
            table = self._create_table(table_id, random)
            if table is not None:
                self._run_table_versions(table_id, table, random)

    def run_observer(self, random) -> None:
        """Reads the catalog, and scans a table while it is being altered."""
        while self._context.wait_for_next_call(random, 6):
            record_catalog(self._context, self._observing_client, choose_timeout(random))
            if self._observed_table is not None:
                table_id, table = self._observed_table
                self._record_scan(table_id, table, choose_timeout(random))

    def _create_table(self, table_id: str, random) -> nyala.Table | None:
        """A creation that timed out is not repeated: a late duplicate would be a second table."""
        definition = get_definition(table_id, 1)
        start = read_clock()
        table, fields = call_ddl(
            self._context.client.create_table,
            definition["name"],
            pa.schema([(name, pa.int64()) for name in definition["columns"]]),
            ["key"],
            hash_buckets=2,
            range_columns=["key"],
            range_bounds=(get_range(1)[0], get_range(2)[1]),
            range_splits=[get_range(2)[0]],
            defaults={"added_1": 1},
            timeout=random.choice([0.5, 3, 10]),
        )
        self._recorder.record_event("ddl", start, table_id=table_id, version=1, **fields)
        return table

    def _run_table_versions(self, table_id: str, table: nyala.Table, random) -> None:
        name = get_definition(table_id, 1)["name"]
        stale_table, observed_table = (
            repeat_while_unavailable(lambda client=client: client.open_table(name, timeout=2))
            for client in (self._writing_client, self._observing_client)
        )
        self._record_write(table_id, stale_table, 1, 1, 1)
        self._record_write(table_id, stale_table, 1, 2, 1)
        self._observed_table = (table_id, observed_table)
        for version in range(2, DROPPED_VERSION + 1):
            self._context.wait_for_next_call(random, 20)
            snapshot = self._record_key_scan(table_id, table, None)
            self._change_table(table_id, table, version, random)
            # Without this scan, the writes are the first calls with the stale caches.
            if snapshot["outcome"] == "ok" and random.random() < 0.5:
                self._record_key_scan(table_id, stale_table, snapshot["timestamp"])
            # A dropped range, a renamed column, and the added range; (range index, column version).
            writes = [(version - 1, None), (version, version - 1), (version + 1, version)]
            random.shuffle(writes)
            for range_index, column_version in writes:
                self._record_write(table_id, stale_table, version, range_index, column_version)

    def _change_table(self, table_id: str, table: nyala.Table, version: int, random) -> None:
        """Repeats the call until it has a definite outcome. A duplicate cannot be applied."""
        old, new = get_definition(table_id, version - 1), get_definition(table_id, version)

        def send_change(timeout: float) -> None:
            if new is None:
                self._context.client.drop_table(old["name"], timeout=timeout)
                return
            table.alter(
                rename_columns={old["columns"][1]: new["columns"][1]},
                drop_columns=[old["columns"][2]],
                add_columns=[pa.field(new["columns"][2], pa.int64())],
                defaults={new["columns"][2]: version},
                drop_ranges=[tuple(old["ranges"][0])],
                add_ranges=[tuple(new["ranges"][1])],
                new_name=new["name"] if new["name"] != old["name"] else None,
                timeout=timeout,
            )

        def record_change() -> None:
            start = read_clock()
            _, fields = call_ddl(send_change, choose_timeout(random), refusals=DDL_ERRORS)
            self._recorder.record_event("ddl", start, table_id=table_id, version=version, **fields)
            if fields["outcome"] in ("unknown", "no_capacity"):
                raise nyala.Unavailable(fields["message"])

        repeat_while_unavailable(record_change)

    def _record_write(self, table_id, table, version, range_index, column_version) -> None:
        key, value, _ = get_row(range_index, version)
        row = {"key": key}
        if column_version is not None:
            row[f"renamed_{column_version}"] = value

        def send_write() -> dict:
            fields = resolve_write(lambda: table.upsert([row], timeout=2))
            if fields["outcome"] == "unavailable":
                raise nyala.Unavailable(f"upsert of key {key} into {table_id} timed out")
            return fields

        start = read_clock()
        try:
            rejections = repeat_while_unavailable(send_write)["rejections"]
            fields = {"outcome": rejections[0][1] if rejections else "ok"}
        except DDL_ERRORS as error:
            fields = {"outcome": type(error).__name__, "message": str(error)}
        except nyala.OutcomeUnknown as error:
            if error.can_retry:
                raise
            fields = {"outcome": "permanently_unknown", "message": str(error)}
        fields |= {"version": version, "range_index": range_index, "column_version": column_version}
        self._recorder.record_event("ddl_write", start, table_id=table_id, **fields)

    def _record_scan(self, table_id: str, table: nyala.Table, timeout: float) -> None:
        start = read_clock()
        try:
            scan = table.scan(timeout=timeout, replicas=next(scan_replicas))
            columns = scan.to_arrow().to_pydict()
            rows = sorted(zip(*columns.values(), strict=True))
            fields = {"outcome": "ok", "columns": list(columns), "rows": rows}
        except nyala.Error as error:
            fields = {"outcome": type(error).__name__, "message": str(error)}
        self._recorder.record_event("ddl_scan", start, table_id=table_id, **fields)

    def _record_key_scan(self, table_id, table, timestamp: int | None) -> dict:
        """An alteration may make the repetition of a scan fail, but not change its rows."""
        start = read_clock()
        try:
            scan = table.scan(["key"], timestamp=timestamp, timeout=2, replicas=next(scan_replicas))
            rows = [[key] for key in scan.to_arrow()["key"].to_pylist()]
            fields = {"outcome": "ok", "timestamp": scan.timestamp, "rows": rows}
        except nyala.Error as error:
            fields = {"outcome": type(error).__name__, "message": str(error)}
        fields |= {"key_range": [0, 2**62], "requested_timestamp": timestamp, "ordered": False}
        return self._recorder.record_event("scan", start, table=table_id, **fields)


def record_catalog(context: Context, client: nyala.Client, timeout: float) -> bool:
    """Returns whether the masters answered."""
    start = read_clock()
    try:
        descriptions = client.describe_tables(timeout=timeout)
    except nyala.Unavailable:
        return False
    definitions = [
        {"name": each.name, "columns": each.schema.names, "ranges": each.ranges}
        for each in descriptions
        if each.name.startswith(context.table_prefix + "ddl_")
    ]
    context.recorder.record_event("catalog", start, definitions=definitions)
    return True
