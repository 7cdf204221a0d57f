"""Compares the bytes per sensor row in Nyala's segments with those in Parquet with Zstandard.

Each sensor reports every 10 s, with jitter. Its readings are rounded random walks.
"""

import time
from collections.abc import Iterator

import click
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from harness.cluster import REPLICATION_FACTOR, StorageCluster, define_benchmark
from harness.report import check_equal, print_record

PRIMARY_KEY = ["sensor_id", "event_time"]
SORT_ORDER = [(name, "ascending") for name in PRIMARY_KEY]
# A tablet flushes its memtable after 32 scans without a write.
FLUSHING_SCAN_COUNT = 40
BYTE_METRICS = [
    "tablet_memtable_bytes",
    "disk_stored_bytes",
    "wal_synced_bytes_total",
    "storage_flush_bytes_total",
    "storage_compaction_bytes_total",
    "write_bytes",
]


def generate_readings(sensor_count: int, round_count: int) -> Iterator[pa.RecordBatch]:
    """Yields one batch with a row of each sensor for each round."""
    generator = np.random.default_rng(1)
    sensor_ids = np.arange(sensor_count)
    # Column name: (mean, deviation between sensors, deviation of a step, decimal places).
    walks = {
        "temperature": (8, 6, 0.05, 2),
        "humidity": (55, 10, 0.2, 1),
        "pressure": (1010, 8, 0.05, 1),
        "battery_volts": (3.7, 0.2, 0.001, 3),
        "latitude": (48, 4, 0.0005, 6),
        "longitude": (9, 8, 0.0005, 6),
        "speed": (60, 15, 1, 1),
    }
    states = {name: generator.normal(*walk[:2], sensor_count) for name, walk in walks.items()}
    labels = {
        "firmware": pa.array([f"4.{index % 7}.{index % 3}" for index in sensor_ids]),
        "carrier": pa.array([f"carrier-{i}" for i in generator.zipf(1.5, sensor_count) % 200]),
        "container": pa.array([f"MSKU{i:07}" for i in generator.integers(0, 10**7, sensor_count)]),
    }
    statuses = pa.array(["ok", "door_open", "low_battery", "temperature_alarm"])
    for round_index in range(round_count):
        milliseconds = 1_800_000_000_000 + round_index * 10_000 + sensor_ids % 10_000
        milliseconds += generator.integers(50, size=sensor_count)
        event_times = pa.array(milliseconds * 1000, pa.timestamp("us", "UTC"))
        columns = {"sensor_id": sensor_ids, "event_time": event_times, **labels}
        for name, (_, _, step_deviation, decimal_places) in walks.items():
            states[name] += generator.normal(0, step_deviation, sensor_count)
            columns[name] = states[name].round(decimal_places) + 0.0  # Replaces -0.0.
        columns["sequence"] = sensor_ids * 7919 % 100_000 + round_index
        columns["signal_dbm"] = generator.normal(-80, 4, sensor_count).astype(np.int32)
        status_indexes = generator.choice(4, sensor_count, p=[0.97, 0.015, 0.01, 0.005])
        yield pa.record_batch(columns | {"status": statuses.take(status_indexes)})


def measure_parquet_row_bytes(rows: pa.Table) -> float:
    output = pa.BufferOutputStream()
    pq.write_table(rows, output, compression="zstd")
    return output.tell() / len(rows)


@define_benchmark(__doc__, tserver_count=3, memory_limit_mib=256, memory_cap_mib=0)
@click.option("--sensor-count", default=10_000)
@click.option("--round-count", default=800, help="Rows per sensor.")
@click.option("--idle-seconds", default=12.0, help="For compaction, before and after the flush.")
def main(cluster: StorageCluster, sensor_count: int, round_count: int, idle_seconds: float) -> None:
    rows = pa.Table.from_batches(generate_readings(sensor_count, round_count))
    table = cluster.client.create_table(
        "readings",
        rows.schema,
        PRIMARY_KEY,
        hash_columns=["sensor_id"],
        hash_buckets=6,
        auto_split=False,
    )
    with table.writer() as writer:
        for batch in rows.to_batches():
            writer.upsert(batch)
    time.sleep(idle_seconds)
    for _ in range(FLUSHING_SCAN_COUNT):
        table.scan(filter=pc.field("speed") > 1e9).count_rows()
    time.sleep(idle_seconds)
    totals, stored_row_count = cluster.sum_metrics(), REPLICATION_FACTOR * len(rows)
    print_record(
        "per row and replica", **{name: totals[name] / stored_row_count for name in BYTE_METRICS}
    )

    sorted_rows = rows.sort_by(SORT_ORDER)
    stored_rows = table.scan().to_arrow().sort_by(SORT_ORDER)
    wrong_names = [name for name in rows.column_names if stored_rows[name] != sorted_rows[name]]
    check_equal("the list of columns that differ", wrong_names, [])
    print_record(
        "result",
        segment_bytes=totals["tablet_stored_bytes"] / stored_row_count,
        unflushed_bytes=totals["tablet_memtable_bytes"] / stored_row_count,
        arrow_bytes=rows.nbytes / len(rows),
        parquet_arrival_order_bytes=measure_parquet_row_bytes(rows),
        parquet_key_order_bytes=measure_parquet_row_bytes(sorted_rows),
    )


if __name__ == "__main__":
    main()
