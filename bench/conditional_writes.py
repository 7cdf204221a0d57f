"""Compares the CPU time and the rate of unconditional, conditional and atomic updates."""

import os
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import numpy as np
import pyarrow as pa

import nyala
from nyala.local import LocalCluster, LocalClusterOptions

LEG_COUNT = 10
BATCH_COUNT = 100


def generate_rows(keys: Any, **columns: Any) -> pa.Table:
    return pa.table({"shipment": keys // LEG_COUNT, "leg": keys % LEG_COUNT} | columns)


def generate_full_rows(keys: Any) -> pa.Table:
    status, note = pa.repeat("open", len(keys)), pa.repeat("n" * 60, len(keys))
    return generate_rows(keys, status=status, owner=keys, weight=keys / 7, note=note)


def list_cases(keys: Any) -> dict[str, Callable[[nyala.Writer], object]]:
    """Every condition holds. The atomic case needs `keys` of one shipment."""
    full_rows, rows = generate_full_rows(keys), generate_rows(keys, owner=keys)
    expected_rows = full_rows.select(["status"])
    cases: dict[str, Callable[[nyala.Writer], object]] = {
        "upsert": lambda writer: writer.upsert(full_rows),
        "update": lambda writer: writer.update(rows),
        "conditional": lambda writer: writer.update(rows, expected={"status": "open"}),
        "conditional_per_row": lambda writer: writer.update(rows, expected=expected_rows),
    }
    if len(set(keys // LEG_COUNT)) == 1:
        cases["atomic"] = lambda writer: writer.write_atomically([("update", rows)])
    return cases


def read_cpu_seconds(process_ids: list[Any]) -> float:
    lines = [Path(f"/proc/{each}/stat").read_text().split() for each in process_ids]
    return sum(int(fields[13]) + int(fields[14]) for fields in lines) / os.sysconf("SC_CLK_TCK")


@click.command()
@click.option("--rows", "row_count", default=1_000_000, show_default=True)
@click.option("--batch-rows", "batch_row_count", default=1000, show_default=True)
@click.option("--seconds", default=1.0, show_default=True, help="Of one measurement.")
@click.option("--rounds", "round_count", default=9, show_default=True)
@click.option("--case", "case_names", multiple=True, help="Default: all.")
def main(
    row_count: int, batch_row_count: int, seconds: float, round_count: int, case_names: list[str]
) -> None:
    """Prints medians. A batch of up to 10 rows has the rows of one shipment."""
    random = np.random.default_rng(1)
    batches = []
    for _ in range(BATCH_COUNT):
        keys = (random.random(batch_row_count) ** 3 * row_count).astype(np.int64)
        if batch_row_count <= LEG_COUNT:
            keys = keys[0] // LEG_COUNT * LEG_COUNT + np.arange(batch_row_count)
        batches.append(list_cases(keys))
    samples: dict[str, list[tuple[float, ...]]] = {name: [] for name in case_names or batches[0]}
    options: dict[str, Any] = {"atomic_key_columns": ["shipment"]} if "atomic" in samples else {}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory)).start(LocalClusterOptions(memory_limit="2GiB")) as cluster,
        cluster.connect() as client,
    ):
        rows = generate_full_rows(np.arange(row_count))
        table = client.create_table(
            "legs",
            rows.schema,
            ["shipment", "leg"],
            hash_columns=["shipment"],
            hash_buckets=6,
            **options,
        )
        table.insert(rows)
        servers = [each.pid for each in cluster.list_processes("tserver")]
        for _ in range(round_count):
            for name in random.permutation(list(samples)):
                start_times = time.monotonic(), read_cpu_seconds(servers), time.process_time()
                written_count = 0
                with table.writer(max_pending_bytes=4 << 20) as writer:
                    while time.monotonic() < start_times[0] + seconds:
                        for batch in batches:
                            batch[name](writer)
                        written_count += BATCH_COUNT * batch_row_count
                end_times = time.monotonic(), read_cpu_seconds(servers), time.process_time()
                samples[name].append(tuple(np.subtract(end_times, start_times) / written_count))
    click.echo(f"{'case':20} {'rows/s':>10} {'server ns/row':>14} {'client ns/row':>14}")
    for name, values in samples.items():
        wall, server, own = map(statistics.median, zip(*values, strict=True))
        click.echo(f"{name:20} {1 / wall:10.0f} {server * 1e9:14.0f} {own * 1e9:14.0f}")


if __name__ == "__main__":
    main()
