"""Workloads on two tables with the columns of row_model.py.

All threads share the keys of "registers", so its history needs a linearizability search. Each key
of "sequences" has one writing thread, so its exact sequence of states is known.
"""

import dataclasses
import time

import pyarrow as pa

import nyala
from history.large_text import expand_rows, make_token
from history.recording import read_clock
from history.row_model import COLUMN_NAMES
from history.workloads.context import (
    KEYS_PER_GENERATION,
    Context,
    RecordedTable,
    choose_timeout,
)

TABLE_NAMES = ("registers", "sequences")
SHARED_KEY_COUNT = 48
ZIPF_WEIGHTS = [1 / (rank + 2) for rank in range(SHARED_KEY_COUNT)]
KEYS_PER_SEQUENCE_WRITER = 6
# No run lasts until this generation, so only the large-row workload uses its keys.
LARGE_ROW_GENERATION = 10**9
LARGE_TEXT_WEIGHTS = {20_000: 6, 200_000: 3, 2_000_000: 1}
# A long lead moves the servers' clocks, which makes the short leads past times for a while.
MAX_SCAN_LEAD_NANOSECONDS_WEIGHTS = {300_000_000: 49, 12 * 10**9: 1}
OPERATION_WEIGHTS = {"insert": 2, "upsert": 3, "update": 3, "increment": 5, "delete": 1}
SCHEMA = pa.schema(
    [("key", pa.int64()), ("number", pa.int64()), ("text", pa.string()), ("counter", pa.int64())]
)


def create_tables(client, table_prefix: str, layout: dict) -> None:
    for name in TABLE_NAMES:
        client.create_table(table_prefix + name, SCHEMA, ["key"], defaults={"counter": 0}, **layout)


def generate_write(random, keys: list[int]) -> tuple[str, list[dict]]:
    """Values are random and wide, so a read identifies the writes that it saw."""
    operation = random.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()))[0]
    if operation == "delete":
        column_names = []
    elif operation == "increment":
        column_names = ["counter"]
    else:
        column_names = random.sample(["number", "text", "counter"], random.randint(1, 3))
    rows = []
    for key in keys:
        values = {
            "number": random.getrandbits(40) if random.random() < 0.95 else None,
            "text": f"{random.getrandbits(40):x}",
            "counter": random.getrandbits(30) + 1,
        }
        rows.append({"key": key} | {name: values[name] for name in column_names})
    return operation, rows


def choose_generation(context: Context, random) -> int:
    generation = context.get_generation()
    return generation if random.random() < 0.85 else random.randint(0, generation)


def choose_shared_keys(context: Context, random) -> list[int]:
    first_key = choose_generation(context, random) * KEYS_PER_GENERATION
    ranks = random.choices(range(SHARED_KEY_COUNT), ZIPF_WEIGHTS, k=random.choice([1, 1, 1, 2, 4]))
    return [first_key + rank for rank in sorted(set(ranks))]


def get_key_range(generation: int) -> list[int]:
    return [generation * KEYS_PER_GENERATION, (generation + 1) * KEYS_PER_GENERATION]


def write_conditionally(table: RecordedTable, random, keys: list[int], state: list | None) -> None:
    """Expects one cell of `state`, which was read from the first of `keys`, in all of them."""
    operation, rows = generate_write(random, keys)
    index = random.randrange(len(COLUMN_NAMES))
    expected = {COLUMN_NAMES[index]: state and state[index]}
    operation = "upsert" if operation == "insert" else operation
    table.write_rows(operation, rows, choose_timeout(random), expected=expected)


def run_register_workload(context: Context, random) -> None:
    table = RecordedTable(context, "registers")
    while context.wait_for_next_call(random):
        keys = choose_shared_keys(context, random)
        if random.random() < 0.5:
            get = table.get_rows(keys, choose_timeout(random))
            if get["outcome"] == "ok" and random.random() < 0.3:
                write_conditionally(table, random, keys, get["states"][0])
        else:
            should_retry = random.random() < 0.97
            table.write_rows(*generate_write(random, keys), choose_timeout(random), should_retry)


def run_read_probe(context: Context, random) -> None:
    """Never waits long, so that it reaches a leader just after that has lost its majority."""
    table = RecordedTable(context, "registers")
    while context.wait_for_next_call(random, 0.5):
        lower_key, _ = get_key_range(context.get_generation())
        table.get_rows([lower_key + random.randrange(SHARED_KEY_COUNT)], 0.01)


def run_serial_read_workload(context: Context, random) -> None:
    """Has its own client, since only one without overlapping reads confirms a get itself."""
    with nyala.connect(context.masters) as client:
        table = RecordedTable(dataclasses.replace(context, client=client), "registers")
        while context.wait_for_next_call(random, 0.5):
            table.get_rows(choose_shared_keys(context, random)[-1:], random.choice([0.01, 0.3]))


def run_write_probe(context: Context, random) -> None:
    """Never waits long, so that writes start and end inside every fault."""
    table = RecordedTable(context, "registers")
    while context.wait_for_next_call(random, 5):
        lower_key, upper_key = get_key_range(context.get_generation())
        key = random.randrange(lower_key + SHARED_KEY_COUNT, upper_key)
        table.write_rows("upsert", [{"key": key, "number": random.getrandbits(40)}], 0.1, False)


def run_burst(table: RecordedTable, writer, random, writes: list, keys, key_range) -> None:
    """Sends one synchronous or several pipelined writes, may scan at one's timestamp, and reads."""
    if len(writes) == 1:
        events = [table.write_rows(*writes[0], choose_timeout(random))]
    else:
        pending_writes = []
        for operation, rows in writes:
            start = read_clock()
            future = getattr(writer, operation)(expand_rows(rows), timeout=choose_timeout(random))
            pending_writes.append((start, operation, rows, future.result))
        events = [table.finish_write(*each) for each in pending_writes]
    timestamp = random.choice(events).get("timestamp")
    if timestamp is not None and random.random() < 0.3:
        table.scan_rows(key_range, timestamp, choose_timeout(random))
    table.get_rows(keys, choose_timeout(random))


def generate_burst(random, keys: list[int], write_count: int) -> list[tuple[str, list[dict]]]:
    return [
        generate_write(random, random.sample(keys, random.randint(1, 3)))
        for _ in range(write_count)
    ]


def run_sequence_workload(context: Context, random, writer_index: int) -> None:
    table = RecordedTable(context, "sequences")
    with table.table.writer() as writer:
        while context.wait_for_next_call(random, 3):
            key_range = get_key_range(choose_generation(context, random))
            first_key = key_range[0] + writer_index * KEYS_PER_SEQUENCE_WRITER
            keys = list(range(first_key, first_key + KEYS_PER_SEQUENCE_WRITER))
            writes = generate_burst(random, keys, random.choice([1, 1, 4, 8, 24]))
            run_burst(table, writer, random, writes, keys, key_range)


def run_large_row_workload(context: Context, random) -> None:
    """The sequence workload with rows that exceed the sizes of requests, blocks and pages."""
    table = RecordedTable(context, "sequences")
    key_range = get_key_range(LARGE_ROW_GENERATION)
    keys = list(range(key_range[0], key_range[0] + KEYS_PER_SEQUENCE_WRITER))
    with table.table.writer() as writer:
        while context.wait_for_next_call(random, 80):
            writes = generate_burst(random, keys, random.choice([1, 3, 6]))
            for row in (row for _, rows in writes for row in rows if "text" in row):
                [length] = random.choices(list(LARGE_TEXT_WEIGHTS), LARGE_TEXT_WEIGHTS.values())
                row["text"] = make_token(row["text"], length)
            run_burst(table, writer, random, writes, keys, key_range)


def run_scan_workload(context: Context, random) -> None:
    """Scans without a timestamp or at one in the near future, and repeats recent and old scans."""
    tables = [RecordedTable(context, name) for name in TABLE_NAMES]
    earlier_scans = []
    while context.wait_for_next_call(random, 6):
        timeout, ordered = choose_timeout(random), random.random() < 0.3
        if earlier_scans and random.random() < 0.5:
            candidates = earlier_scans[-20:] if random.random() < 0.6 else earlier_scans
            table, key_range, timestamp = random.choice(candidates)
            table.scan_rows(key_range, timestamp, timeout, ordered)
            continue
        table = random.choice(tables)
        key_range = get_key_range(choose_generation(context, random))
        lead_weights = MAX_SCAN_LEAD_NANOSECONDS_WEIGHTS
        [max_lead] = random.choices(list(lead_weights), lead_weights.values())
        future_timestamp = time.time_ns() + random.randrange(max_lead)
        timestamp = future_timestamp if random.random() < 0.03 else None
        event = table.scan_rows(key_range, timestamp, timeout, ordered)
        if event["outcome"] == "ok":
            earlier_scans.append((table, key_range, event["timestamp"]))
