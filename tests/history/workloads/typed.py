"""Pipelined Arrow batches, alterations and filtered scans of a table with every column type.

One thread makes all changes, so typed_model.py knows the rows of every snapshot. The rows are too
many to record, so each event holds its "difference" from the model, or None.
"""

import itertools
import threading
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path

import pyarrow as pa

import nyala
from history import typed_model
from history.recording import read_clock
from history.typed_model import (
    COUNTER_FIELD,
    DAYS,
    KEY_COUNT,
    KEY_FIELDS,
    KEY_NAMES,
    TypedModel,
    describe_difference,
    sort_by_all_columns,
    sort_by_key,
)
from history.workloads.context import (
    Context,
    choose_timeout,
    repeat_while_unavailable,
    resolve_write,
    scan_replicas,
)

TABLE_NAME = "typed"
FINAL_ROWS_FILE_NAME = "typed.arrow"
FINAL_SCAN_NAME = "final scan"
RETENTION_SECONDS = 20
MAX_CLOCK_SKEW_SECONDS = 1
MAX_SNAPSHOT_COUNT = 12
PREDICATE_COUNT_PER_SCAN = 10
OPERATION_WEIGHTS = {"insert": 1, "upsert": 5, "update": 2, "increment": 2, "delete": 1}


def create_table(client, table_prefix: str) -> None:
    """Has few tablets, so that their segments have several blocks."""
    model = TypedModel()
    lower, split, upper = (date(1970, 1, 1) + timedelta(day) for day in (DAYS[0], 1, DAYS[-1]))
    client.create_table(
        table_prefix + TABLE_NAME,
        model.get_schema(),
        KEY_NAMES,
        hash_columns=["city"],
        hash_buckets=2,
        range_columns=["day"],
        range_bounds=(lower, upper),
        range_splits=[split],
        defaults=model.defaults,
        history_retention=timedelta(seconds=RETENTION_SECONDS),
    )


def choose_keys(random, count: int) -> list[dict]:
    """Returns adjacent keys, or keys with a skewed distribution, which may repeat."""
    if random.random() < 0.5:
        first_index = random.randrange(KEY_COUNT - count)
        indexes = range(first_index, first_index + count)
    else:
        indexes = [int(KEY_COUNT * random.random() ** 3) for _ in range(count)]
    return [dict(zip(KEY_NAMES, typed_model.get_key(index), strict=True)) for index in indexes]


def generate_write(random, value_fields: list[pa.Field]) -> tuple[str, list[dict], pa.Table]:
    operation = random.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()))[0]
    fields = {"delete": [], "increment": [COUNTER_FIELD]}.get(operation)
    if fields is None:
        fields = [COUNTER_FIELD, *value_fields]
        fields = random.sample(fields, random.choice([1, 3, len(fields), len(fields)]))
    rows = choose_keys(random, random.choice([1, 30, 300, 3000]))
    for field in fields:
        values = typed_model.generate_column(random, field, len(rows))
        for row, value in zip(rows, values, strict=True):
            row[field.name] = value
    # A slice and two chunks, so that the import meets offsets.
    table = pa.Table.from_pylist(rows[:1] + rows, pa.schema(fields + KEY_FIELDS)).slice(1)
    split_index = random.randrange(len(rows))
    return operation, rows, pa.concat_tables([table[:split_index], table[split_index:]])


@dataclass
class Snapshot:
    timestamp: int
    # Not after the moment of `timestamp`.
    time: int
    rows: list[dict]
    # The Arrow form of `rows` in key order, for the columns at its last use.
    table: pa.Table | None = None


class TypedWorkload:
    def __init__(self, context: Context):
        self._context = context
        self._model = TypedModel()
        self._table = context.open_table(TABLE_NAME)
        # Each has its own client, so the first two learn of alterations only from the servers.
        self._reading_client = nyala.connect(context.masters)
        self._reading_table, self._altering_table = (
            repeat_while_unavailable(lambda client=client: client.open_table(self._table.name))
            for client in (self._reading_client, nyala.connect(context.masters))
        )
        self._column_numbers = itertools.count(len(self._model.value_fields))
        self._snapshots: list[Snapshot] = []
        # Held during scans and alterations, so that the columns of a scan are known.
        self._schema_lock = threading.Lock()

    def run_changes(self, random, output_directory: Path) -> None:
        with self._table.writer(max_pending_bytes=1 << 20) as writer:
            while self._context.wait_for_next_call(random, 8):
                self._run_round(random, writer)
        rows = sort_by_key(self._model.convert_to_arrow(list(self._model.rows.values())))
        with pa.ipc.new_file(output_directory / FINAL_ROWS_FILE_NAME, rows.schema) as file:
            file.write_table(rows)

    def run_scans(self, random) -> None:
        while self._context.wait_for_next_call(random, 4):
            with self._schema_lock:
                if self._snapshots:
                    snapshot = random.choice([self._snapshots[-1], random.choice(self._snapshots)])
                    self._record_scan(random, snapshot)

    def _run_round(self, random, writer: nyala.Writer) -> None:
        """Sends a burst of writes, may alter the table while they are in flight, and reads."""
        round_start, fields = read_clock(), self._model.value_fields
        dropped_field = random.choice(fields) if random.random() < 0.1 else None
        written_fields = [field for field in fields if field is not dropped_field]
        writes = [generate_write(random, written_fields) for _ in range(random.randint(1, 6))]
        futures = [
            getattr(writer, operation)(table, timeout=choose_timeout(random))
            for operation, _, table in writes
        ]
        if dropped_field is not None:
            self._replace_column(random, dropped_field)
        results = [
            self._finish_write(round_start, operation, rows, future)
            for (operation, rows, _), future in zip(writes, futures, strict=True)
        ]
        self._record_get(random)
        if all(result["outcome"] == "ok" for result in results):
            self._add_snapshot(random, round_start, max(each["timestamp"] for each in results))

    def _finish_write(self, start: int, operation: str, rows: list[dict], future) -> dict:
        fields = resolve_write(future.result)
        difference, rejections = None, fields.pop("rejections", None)
        if fields["outcome"] == "ok":
            expected = self._model.apply_write(operation, rows)
            if rejections != expected:
                pairs = itertools.zip_longest(expected, rejections)
                expected_error, actual_error = next(pair for pair in pairs if pair[0] != pair[1])
                difference = f"expected the row error {expected_error}, got {actual_error}"
        fields |= {"operation": operation, "row_count": len(rows), "difference": difference}
        return self._context.recorder.record_event("typed_write", start, **fields)

    def _replace_column(self, random, dropped_field: pa.Field) -> None:
        """Repeats the call until it has a definite outcome. A duplicate cannot be applied."""
        added_field = dropped_field.with_name(f"value_{next(self._column_numbers)}")
        [default] = typed_model.generate_column(random, added_field, 1)
        default_scalar = pa.scalar(default, added_field.type)
        start, attempt_numbers = read_clock(), itertools.count()

        def send_alteration() -> None:
            is_repetition = next(attempt_numbers) > 0
            try:
                self._altering_table.alter(
                    drop_columns=[dropped_field.name],
                    add_columns=[added_field],
                    defaults={} if default is None else {added_field.name: default_scalar},
                    timeout=5,
                )
            except (nyala.InvalidArgument, nyala.NotFound, nyala.AlreadyExists):
                if not is_repetition:
                    raise

        with self._schema_lock:
            repeat_while_unavailable(send_alteration)
            model = self._model
            model.value_fields = [each for each in model.value_fields if each is not dropped_field]
            model.value_fields.append(added_field)
            model.defaults[added_field.name] = default
        self._context.recorder.record_event("typed_alter", start, outcome="ok")

    def _add_snapshot(self, random, time: int, write_timestamp: int) -> None:
        """Scans every tablet, which keeps later writes out of the snapshot."""
        start, rows = read_clock(), list(self._model.rows.values())
        try:
            timestamp = random.choice([None, write_timestamp])
            scan = self._table.scan(
                [], timestamp=timestamp, timeout=3, replicas=next(scan_replicas)
            )
            self._record_row_count(start, scan, "of all rows", len(rows))
        except nyala.Unavailable:
            return
        except nyala.SnapshotExpired:
            self._record_expiry(start, time)
            return
        with self._schema_lock:
            if len(self._snapshots) == MAX_SNAPSHOT_COUNT:
                # Mostly a recent one, so that others outlive the retention.
                del self._snapshots[int(MAX_SNAPSHOT_COUNT * random.random() ** 0.4)]
            self._snapshots.append(Snapshot(scan.timestamp, time, rows))

    def _record_get(self, random) -> None:
        keys = pa.Table.from_pylist(choose_keys(random, 200), pa.schema(KEY_FIELDS))
        start, schema = read_clock(), self._model.get_schema()
        try:
            rows = self._table.get_many(keys, timeout=choose_timeout(random))
        except nyala.Unavailable:
            return
        key_columns = keys.set_column(1, "day", keys["day"].cast(pa.int32())).to_pydict().values()
        expected_rows = [self._model.rows.get(key) for key in zip(*key_columns, strict=True)]
        expected = self._model.convert_to_arrow(list(filter(None, expected_rows)))
        actual = pa.Table.from_pylist(list(filter(None, rows)), schema)
        self._record_read(start, "get_many", describe_difference(expected, actual))

    def _record_scan(self, random, snapshot: Snapshot) -> None:
        if snapshot.table is None or snapshot.table.schema != self._model.get_schema():
            snapshot.table = sort_by_key(self._model.convert_to_arrow(snapshot.rows))
        expected, start = snapshot.table, read_clock()
        row_filter = typed_model.generate_filter(random, expected)
        columns = random.choice([None, random.sample(expected.column_names, random.randint(1, 6))])
        kind = random.choice(["unordered", "ordered", "limit", "tokens", "slow"])
        limit = random.choice([1, 100, 5000]) if kind == "limit" else None
        is_ordered = kind in ("ordered", "limit")
        options = {"limit": limit, "ordered": is_ordered, "replicas": next(scan_replicas)}
        try:
            self._record_row_counts(random, snapshot)
            scan = self._reading_table.scan(
                columns, row_filter, snapshot.timestamp, timeout=10, **options
            )
            actual = self._read_scan(scan, kind)
        except nyala.Unavailable:
            return
        except nyala.SnapshotExpired:
            self._record_expiry(start, snapshot.time)
            self._snapshots.remove(snapshot)
            return
        expected = expected if row_filter is None else expected.filter(row_filter)
        expected = expected.select(columns or expected.column_names)[:limit]
        if not is_ordered:
            expected, actual = sort_by_all_columns(expected), sort_by_all_columns(actual)
        call = f"{kind} scan of {columns} where {row_filter} at {snapshot.timestamp}, {options}"
        self._record_read(start, call, describe_difference(expected, actual))

    def _record_row_counts(self, random, snapshot: Snapshot) -> None:
        """Counts are cheap, so they cover each pair of a column type and a kind of predicate."""
        for _ in range(PREDICATE_COUNT_PER_SCAN):
            start, predicate = read_clock(), typed_model.generate_predicate(random, snapshot.table)
            expected = len(snapshot.table.filter(predicate))
            scan = self._reading_table.scan([], predicate, snapshot.timestamp, timeout=3)
            self._record_row_count(start, scan, f"where {predicate}", expected)

    def _record_row_count(self, start: int, scan: nyala.Scan, call: str, expected: int) -> None:
        row_count = scan.count_rows()
        difference = None if row_count == expected else f"{row_count} rows, expected {expected}"
        self._record_read(start, f"count {call} at {scan.timestamp}", difference)

    def _read_scan(self, scan: nyala.Scan, kind: str) -> pa.Table:
        if kind == "tokens":
            parts = [self._context.client.open_scan_token(each, 10) for each in scan.to_tokens()]
            batches = [batch for part in parts for batch in part.to_batches()]
            return pa.Table.from_batches(batches, scan.schema)
        batches = []
        for batch in scan.to_batches():
            batches.append(batch)
            if kind == "slow":  # Lets flushes, compactions and faults happen between the pages.
                self._context.stop_event.wait(0.03)
        return pa.Table.from_batches(batches, scan.schema)

    def _record_expiry(self, start: int, snapshot_time: int) -> None:
        age_seconds = (read_clock() - snapshot_time) / 1e9
        is_early = age_seconds < RETENTION_SECONDS - MAX_CLOCK_SKEW_SECONDS
        difference = f"the snapshot expired after {age_seconds:.1f} s" if is_early else None
        self._record_read(start, "scan", difference, "expired")

    def _record_read(self, start: int, call: str, difference: str | None, outcome="ok") -> None:
        self._context.recorder.record_event(
            "typed_read", start, outcome=outcome, call=call, difference=difference
        )


def record_final_rows(context: Context, output_directory: Path) -> None:
    path, start = output_directory / FINAL_ROWS_FILE_NAME, read_clock()
    if not path.exists():
        context.recorder.record_error(f"the typed workload did not write {path}")
        return
    table = context.open_table(TABLE_NAME)
    actual = repeat_while_unavailable(lambda: table.scan(ordered=True).to_arrow())
    difference = describe_difference(pa.ipc.open_file(path).read_all(), actual)
    context.recorder.record_event(
        "typed_read", start, outcome="ok", call=FINAL_SCAN_NAME, difference=difference
    )
