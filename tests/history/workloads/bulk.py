"""Background load that forces flushes, compactions and copies of real data.

A block is ROWS_PER_BLOCK keys that one thread always overwrites together, with a rising version.
"""

import zlib
from collections import Counter
from datetime import timedelta

import pyarrow as pa

from history.recording import read_clock
from history.workloads.context import Context, repeat_while_unavailable, resolve_write

ROWS_PER_BLOCK = 100
BLOCKS_PER_PROCESS = 100
# The larger payload makes a batch that servers apply on several threads.
PAYLOAD_BYTES_WEIGHTS = {300: 19, 10_000: 1}
SCHEMA = pa.schema(
    [
        ("key", pa.int64()),
        ("version", pa.int64()),
        ("payload", pa.binary()),
        ("checksum", pa.int64()),
    ]
)


def create_table(client, table_prefix: str, layout: dict) -> None:
    client.create_table(
        table_prefix + "bulk", SCHEMA, ["key"], history_retention=timedelta(seconds=60), **layout
    )


def run_bulk_workload(context: Context, random) -> None:
    table = context.open_table("bulk")
    version = 0
    while context.wait_for_next_call(random, 8):
        version += 1
        block = context.process_index * BLOCKS_PER_PROCESS
        block += int(BLOCKS_PER_PROCESS * random.random() ** 2)
        keys = range(block * ROWS_PER_BLOCK, (block + 1) * ROWS_PER_BLOCK)
        [size] = random.choices(list(PAYLOAD_BYTES_WEIGHTS), PAYLOAD_BYTES_WEIGHTS.values())
        payloads = [random.randbytes(size) for _ in keys]
        checksums = [zlib.crc32(payload, version) for payload in payloads]
        rows = pa.table([keys, [version] * len(keys), payloads, checksums], schema=SCHEMA)
        start = read_clock()
        fields = resolve_write(lambda rows=rows: table.upsert(rows, timeout=5))
        context.recorder.record_event("bulk_write", start, block=block, version=version, **fields)


def record_final_blocks(context: Context) -> None:
    """Records [block, version, row_count] for the rows whose payload matches its checksum."""
    table = context.open_table("bulk")
    start = read_clock()
    rows = repeat_while_unavailable(lambda: table.scan().to_arrow()).to_pylist()
    row_counts = Counter(
        (row["key"] // ROWS_PER_BLOCK, row["version"])
        for row in rows
        if zlib.crc32(row["payload"], row["version"]) == row["checksum"]
    )
    blocks = [[*block, row_count] for block, row_count in row_counts.items()]
    context.recorder.record_event("bulk_scan", start, blocks=blocks, row_count=len(rows))
