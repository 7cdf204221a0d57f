"""Atomic writes and snapshots of "groups", whose atomic key prefix has up to four rows."""

import functools

import pyarrow as pa
import pyarrow.compute as pc

import nyala
from history.recording import read_clock
from history.row_model import COLUMN_NAMES
from history.workloads import rows
from history.workloads.context import (
    KEYS_PER_GENERATION,
    Context,
    choose_timeout,
    resolve_write,
)

TABLE_NAME = "groups"
ITEM_COUNT = 4  # As in linearizability/row_model.go.
GROUPS_PER_GENERATION = 4


def create_table(client, table_prefix: str, layout: dict) -> None:
    client.create_table(
        table_prefix + TABLE_NAME,
        rows.SCHEMA.append(pa.field("item", pa.int64())),
        ["key", "item"],
        atomic_key_columns=["key"],
        defaults={"counter": 0},
        **layout,
    )


def read_group(context: Context, table: nyala.Table, key: int, timeout: float) -> dict[int, dict]:
    """Returns the rows by item, or none if the table is unavailable."""
    start = read_clock()
    try:
        scan = table.scan(filter=pc.field("key") == key, timeout=timeout, replicas="any")
        items = {row["item"]: row for row in scan.to_arrow().to_pylist()}
    except nyala.Unavailable:
        return {}
    states = {item: [row[name] for name in COLUMN_NAMES] for item, row in items.items()}
    steps = [
        {"kind": "read", "item": item, "state": states.get(item)} for item in range(ITEM_COUNT)
    ]
    context.recorder.record_event("group_read", start, key=key, steps=steps, outcome="ok")
    return items


def generate_step(random, key: int, item: int, stored_row: dict | None) -> dict:
    """The step mostly succeeds, unless the row has changed since `stored_row` was read."""
    kind, [row] = rows.generate_write(random, [key])
    if (kind == "insert") == (stored_row is not None) and random.random() < 0.9:
        kind = "upsert"
    step = {"kind": kind, "item": item, "values": row | {"item": item}, "expected": None}
    if kind != "insert" and random.random() < 0.4:
        name = random.choice(COLUMN_NAMES)
        step["expected"] = {name: stored_row and stored_row[name]}
    return step


def run_group_workload(context: Context, random) -> None:
    table = context.open_table(TABLE_NAME)
    while context.wait_for_next_call(random, 3):
        key = rows.choose_generation(context, random) * KEYS_PER_GENERATION
        key += random.randrange(GROUPS_PER_GENERATION)
        stored_rows = read_group(context, table, key, choose_timeout(random))
        items = random.choices(range(ITEM_COUNT), k=random.randint(1, 4))
        steps = [generate_step(random, key, item, stored_rows.get(item)) for item in items]
        operations = [
            (step["kind"], [step["values"]], *filter(None, [step["expected"]])) for step in steps
        ]
        start = read_clock()
        write = functools.partial(table.write_atomically, operations, choose_timeout(random))
        fields = resolve_write(write, should_retry=random.random() < 0.97)
        context.recorder.record_event("group_write", start, key=key, steps=steps, **fields)


def record_final_groups(context: Context) -> None:
    table = context.open_table(TABLE_NAME)
    for generation in range(context.get_generation() + 1):
        for index in range(GROUPS_PER_GENERATION):
            read_group(context, table, generation * KEYS_PER_GENERATION + index, 60)
