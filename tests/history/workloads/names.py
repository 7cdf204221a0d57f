"""Each process repeatedly passes the name of a column, or of its table, to another one."""

import functools
import itertools

import pyarrow as pa

import nyala
from history.recording import read_clock
from history.workloads.context import (
    RESOLUTION_TIMEOUT_SECONDS,
    Context,
    repeat_while_unavailable,
    resolve_write,
)
from history.workloads.ddl import create_table_when_possible, restart_after_lost_outcomes

SCHEMA = pa.schema([("key", pa.int64()), ("first", pa.int64()), ("second", pa.int64())])


@restart_after_lost_outcomes
def run_names_workload(context: Context, random, suffix: int) -> None:
    names = [f"names_{context.recorder.process_name}_{index}_{suffix}" for index in range(3)]
    full_names = [context.table_prefix + name for name in names]
    with nyala.connect(context.masters) as admin:

        def alter_table(index: int, **steps) -> None:
            table = repeat_while_unavailable(lambda: admin.open_table(full_names[index], timeout=5))
            table.alter(**steps, timeout=RESOLUTION_TIMEOUT_SECONDS)

        def create_table(name: str) -> bool:
            arguments = (context, admin, name, SCHEMA, ["key"])
            return create_table_when_possible(*arguments, hash_buckets=2) is not None

        if not all(map(create_table, full_names[:2])):
            return
        for value in itertools.count(1):
            if not context.wait_for_next_call(random, pause_factor=20):
                return
            start, table = read_clock(), context.open_table(names[0])
            write = functools.partial(table.upsert, [{"key": 0, "first": value, "second": -value}])
            timestamp = resolve_write(write).get("timestamp")
            if timestamp is None:
                continue
            kind = random.choice(["column", "table", "recreated_table"])
            if kind == "column" and random.random() < 0.5:
                alter_table(0, drop_columns=["first"], add_columns=[SCHEMA.field("first")])
            elif kind == "column":
                alter_table(0, rename_columns={"first": "second", "second": "first"})
            elif kind == "recreated_table":
                admin.drop_table(full_names[0], timeout=RESOLUTION_TIMEOUT_SECONDS)
                if not create_table(full_names[0]):
                    return
            else:
                for source_index, target_index in [(0, 2), (1, 0), (2, 1)]:
                    alter_table(source_index, new_name=full_names[target_index])
            if random.random() < 0.1:
                timestamp //= 1000  # Microseconds instead of nanoseconds.
            context.recorder.record_event(
                "name_reuse",
                start,
                exchanged=kind,
                value=value,
                write_outcome=_write_through_old_handle(write, kind == "recreated_table"),
                scanned_values=_scan_by_name(context, names[0], timestamp),
            )


def _write_through_old_handle(write, is_dropped: bool) -> str:
    """If a reply is lost, the outcome of a write to a dropped table stays unknown."""
    try:
        return resolve_write(write, should_retry=not is_dropped)["outcome"]
    except nyala.NotFound:
        return "refused"
    except nyala.Error as error:
        if "another table has taken the name" not in str(error):
            raise
        return "refused"


def _scan_by_name(context: Context, name: str, timestamp: int) -> list[int] | None:
    table = context.open_table(name)
    try:
        rows = repeat_while_unavailable(lambda: table.scan(["first"], None, timestamp).to_arrow())
    except nyala.SnapshotExpired:
        return None
    except nyala.Error as error:
        if "has passed to another" not in str(error):
            raise
        return None
    return rows["first"].to_pylist()
