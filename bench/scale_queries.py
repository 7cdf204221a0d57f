"""Times a group-by over a billion narrow rows, during ingest, on the cluster at $NYALA_MASTERS.

Run `load` once for each shard, on any machines, and then `query` once. Every result is checked: the
loaded rows against their known sums, and the new rows against the writes that had been acknowledged
before the statement and started before its end.
"""

import argparse
import contextlib
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa

import nyala

TABLE_NAME = "readings"
STATEMENT = f"SELECT status, count(*), sum(value), max(value) FROM {TABLE_NAME} GROUP BY status"
BATCH_ROW_COUNT = 100_000
NEW_ROW_STATUS = -1
# The statuses and values repeat after PERIOD rows, and the sensors after a coprime number.
PERIOD = 1_000_000
RANDOM = np.random.default_rng(1)
SENSOR_IDS = (RANDOM.random(PERIOD + 3) ** 2 * 100_000).astype(np.int32)
STATUSES = (RANDOM.zipf(1.5, PERIOD) % 100).astype(np.int8)
VALUES = RANDOM.integers(0, 40_000, PERIOD) / 4  # Their sums are exact in any order.


def create_batch(start: int, row_count: int, is_new: bool = False) -> pa.RecordBatch:
    indexes = np.arange(start, start + row_count)
    return pa.record_batch(
        {
            "sensor_id": SENSOR_IDS[indexes % len(SENSOR_IDS)],
            "event_time": pa.array(1_800_000_000_000_000 + 20 * indexes, pa.timestamp("us")),
            "status": np.full(row_count, NEW_ROW_STATUS, np.int8)
            if is_new
            else STATUSES[indexes % PERIOD],
            "value": VALUES[indexes % PERIOD],
        }
    )


def load_rows(client: nyala.Client, arguments: argparse.Namespace) -> None:
    with contextlib.suppress(nyala.AlreadyExists):
        client.create_table(
            TABLE_NAME,
            create_batch(0, 1).schema,
            ["sensor_id", "event_time"],
            hash_columns=["sensor_id"],
            hash_buckets=arguments.tablets,
            auto_split=False,
        )
    while TABLE_NAME not in client.list_tables():
        time.sleep(0.1)
    start_time = time.monotonic()
    starts = range(0, arguments.million_rows * PERIOD, BATCH_ROW_COUNT)
    with client.open_table(TABLE_NAME).writer() as writer:
        for start in starts[arguments.shard :: arguments.shard_count]:
            writer.upsert(create_batch(start, BATCH_ROW_COUNT))
    print(json.dumps({"load_seconds": round(time.monotonic() - start_time, 1)}))


class Ingest:
    """Appends rows until `is_stopped` is set."""

    INTERVAL_SECONDS = 0.1

    def __init__(self, client: nyala.Client, loaded_row_count: int) -> None:
        self._table = client.open_table(TABLE_NAME)
        self._loaded_row_count = loaded_row_count
        self.started_count = self.acknowledged_count = (
            self._table.scan().count_rows() - loaded_row_count
        )
        self.is_stopped = threading.Event()

    def write_rows(self, rows_per_second: int) -> None:
        row_count = round(rows_per_second * self.INTERVAL_SECONDS)
        due_time = time.monotonic()
        while not self.is_stopped.wait(due_time - time.monotonic()):
            batch = create_batch(
                self._loaded_row_count + self.started_count, row_count, is_new=True
            )
            self.started_count += row_count
            self._table.upsert(batch)
            self.acknowledged_count += row_count
            due_time += self.INTERVAL_SECONDS


def time_statement(client: nyala.Client, ingest: Ingest, expected: dict[int, list[float]]) -> float:
    min_new_count, start_time = ingest.acknowledged_count, time.monotonic()
    rows = client.sql(STATEMENT).read_all().to_pydict().values()
    seconds = time.monotonic() - start_time
    actual = {status: aggregates for status, *aggregates in zip(*rows, strict=True)}
    new_count = actual.pop(NEW_ROW_STATUS, [0])[0]
    if actual != expected or not min_new_count <= new_count <= ingest.started_count:
        raise SystemExit(f"wrong result: {actual}, and {new_count} new rows")
    return seconds


def run_queries(client: nyala.Client, arguments: argparse.Namespace) -> None:
    factor = arguments.million_rows
    groups = {int(status): VALUES[status == STATUSES] for status in np.unique(STATUSES)}
    expected = {
        status: [factor * len(values), factor * values.sum(), values.max()]
        for status, values in groups.items()
    }
    ingest = Ingest(client, factor * PERIOD)
    start_count, start_time = ingest.acknowledged_count, time.monotonic()
    latencies = []
    with ThreadPoolExecutor(1) as executor:
        writing = executor.submit(ingest.write_rows, arguments.rows_per_second)
        try:
            while time.monotonic() < start_time + arguments.seconds:
                latencies.append(round(time_statement(client, ingest, expected), 3))
        finally:
            ingest.is_stopped.set()
        writing.result()
    quantiles = np.quantile(latencies, [0.5, 0.99, 1], method="higher").tolist()
    rate = (ingest.acknowledged_count - start_count) / (time.monotonic() - start_time)
    summary = {
        "query_count": len(latencies),
        "ingested_rows_per_second": round(rate),
        "first": latencies[0],
    }
    print(json.dumps(summary | dict(zip(["p50", "p99", "max"], quantiles, strict=True))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--million-rows", type=int, default=1000)
    commands = parser.add_subparsers(required=True)
    load = commands.add_parser("load")
    load.add_argument("--tablets", type=int, default=480)
    load.add_argument("--shard", type=int, default=0)
    load.add_argument("--shard-count", type=int, default=1)
    load.set_defaults(run=load_rows)
    query = commands.add_parser("query")
    query.add_argument("--seconds", type=float, default=20)
    query.add_argument("--rows-per-second", type=int, default=400_000)
    query.set_defaults(run=run_queries)
    arguments = parser.parse_args()
    with nyala.connect() as client:
        arguments.run(client, arguments)


if __name__ == "__main__":
    main()
