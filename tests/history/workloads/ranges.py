"""Reads and writes tables whose ranges are replaced, by alterations or by a rolling policy."""

import functools
import itertools
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.compute as pc

import nyala
from history.recording import read_clock
from history.workloads.context import (
    Context,
    repeat_while_unavailable,
    resolve_write,
    scan_replicas,
)
from history.workloads.ddl import (
    call_ddl_until_resolved,
    create_table_when_possible,
    restart_after_lost_outcomes,
)

KEY_COUNT = 60
MAX_BUCKET_COUNT = 4
STALE_CLIENT_COUNT = 3
ROLLING_POLICY = nyala.RollingRanges(interval=timedelta(seconds=2), retention=timedelta(seconds=6))


@restart_after_lost_outcomes
def run_layout_workload(context: Context, random, suffix: int) -> None:
    """Replaces ranges by others with new bounds and bucket counts, under clients' stale caches."""
    name, bounds, values = f"{context.table_prefix}layouts_{suffix}", [0, KEY_COUNT], {}
    schema = pa.schema([("key", pa.int64()), ("value", pa.int64())])
    layout = {"hash_buckets": 2, "range_columns": ["key"], "range_bounds": tuple(bounds)}
    table = create_table_when_possible(context, context.client, name, schema, ["key"], **layout)
    if table is None:
        return
    with ExitStack() as stack:
        stale_tables = []
        for _ in range(STALE_CLIENT_COUNT):
            client = stack.enter_context(nyala.connect(context.masters))
            stale_tables.append(
                repeat_while_unavailable(functools.partial(client.open_table, name))
            )
        for value in itertools.count():
            if not context.wait_for_next_call(random, 2):
                return
            stale_table = random.choice(stale_tables)
            keys = random.sample(range(KEY_COUNT), random.choice([1, 3, KEY_COUNT // 2, KEY_COUNT]))
            [kind] = random.choices(["alter", "write", "get", "scan"], [1, 3, 2, 2])
            if kind == "alter":
                dropped_keys = _replace_ranges(table, bounds, random)
                values = {key: each for key, each in values.items() if key not in dropped_keys}
            elif kind == "write":
                rows = [{"key": key, "value": value} for key in keys]
                repeat_while_unavailable(functools.partial(_upsert_rows, stale_table, rows))
                values |= dict.fromkeys(keys, value)
            else:
                start = read_clock()
                read = functools.partial(_read_rows, stale_table, kind, keys)
                rows = [[row["key"], row["value"]] for row in repeat_while_unavailable(read) if row]
                expected = [[key, values[key]] for key in keys if key in values]
                _record_read(context, start, kind, rows, expected)


@restart_after_lost_outcomes
def run_rolling_workload(context: Context, random, suffix: int) -> None:
    """No acknowledged row may be dropped before the end of its retention."""
    schema = pa.schema([("key", pa.int64()), ("time", pa.timestamp("us", "UTC"))])
    layout = {"hash_columns": ["key"], "hash_buckets": 2, "range_columns": ["time"]}
    name = f"{context.table_prefix}rolling_{suffix}"
    arguments = (context, context.client, name, schema, schema.names)
    table = create_table_when_possible(*arguments, rolling_ranges=ROLLING_POLICY, **layout)
    times = {}
    for key in itertools.count():
        if table is None or not context.wait_for_next_call(random, 10):
            return
        row = {"key": key, "time": datetime.now(UTC)}
        # During an outage of the masters, the row may have no range.
        if resolve_write(functools.partial(table.insert, [row]), False).get("rejections") == []:
            times[key] = row["time"]
        start, keys = read_clock(), [{"key": each, "time": time} for each, time in times.items()]
        rows = repeat_while_unavailable(functools.partial(table.get_many, keys))
        min_time = datetime.now(UTC) - ROLLING_POLICY.retention
        times = {each: time for each, time in times.items() if time >= min_time}
        found_keys = [row["key"] for row in rows if row and row["key"] in times]
        _record_read(context, start, "rolling", found_keys, list(times))


def _replace_ranges(table: nyala.Table, bounds: list[int], random) -> range:
    """Replaces adjacent ranges by up to three, updates `bounds`, and returns the dropped keys."""
    first_index, last_index = sorted(random.sample(range(len(bounds)), 2))
    old_bounds = bounds[first_index : last_index + 1]
    keys = range(old_bounds[0], old_bounds[-1])
    new_bounds = sorted({keys.start, keys.stop, *random.choices(keys, k=random.randint(0, 2))})
    _, fields = call_ddl_until_resolved(
        table.alter,
        drop_ranges=list(itertools.pairwise(old_bounds)),
        add_ranges=list(itertools.pairwise(new_bounds)),
        hash_buckets=random.randint(1, MAX_BUCKET_COUNT),
        history_retention=timedelta(minutes=random.randint(10, 100)),
    )
    if fields["outcome"] == "no_capacity":
        return range(0)
    bounds[first_index : last_index + 1] = new_bounds
    return keys


def _upsert_rows(table: nyala.Table, rows: list[dict]) -> None:
    """Raises Unavailable if the write must be repeated."""
    try:
        fields = resolve_write(functools.partial(table.upsert, rows))
    except nyala.OutcomeUnknown as error:
        # The outcome stays unknown if the reply of a dropped tablet was lost.
        if "it was dropped" not in str(error):
            raise
        raise nyala.Unavailable(str(error)) from error
    if fields["outcome"] != "ok":
        raise nyala.Unavailable(f"an upsert into {table.name} timed out")


def _read_rows(table: nyala.Table, kind: str, keys: list[int]) -> list[dict | None]:
    if kind == "get":
        return table.get_many([{"key": key} for key in keys])
    key_filter = pc.field("key").isin(keys) if len(keys) < KEY_COUNT else None
    return table.scan(None, key_filter, replicas=next(scan_replicas)).to_arrow().to_pylist()


def _record_read(context: Context, start: int, kind: str, actual: list, expected: list) -> None:
    fields = {"kind": kind, "actual": sorted(actual), "expected": sorted(expected)}
    context.recorder.record_event("range_read", start, **fields)
