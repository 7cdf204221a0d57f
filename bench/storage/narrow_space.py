"""Measures the ingest CPU time and the stored bytes of a table with narrow rows.

Sensors only get new keys. Of the shipments' upserts, a fifth have a new key, and the others change
four columns of a recent one.
"""

import time
from collections.abc import Iterator
from datetime import timedelta

import click
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from harness.cluster import REPLICATION_FACTOR, StorageCluster, define_benchmark
from harness.report import check_equal, print_record
from harness.shipments import Integers, hash_integers

from nyala.bench.resources import CPU_SECONDS

BATCH_ROW_COUNT = 10_000
SENSOR_COUNT = 5000
NEW_KEYS_PER_BATCH = 2000
START_MICROSECONDS = 1_800_000_000_000_000
TIMESTAMP_TYPE = pa.timestamp("us", "UTC")
SYLLABLES = ["ka", "lo", "mi", "ra", "ne", "to", "vi", "su", "ber", "gen", "ham", "ford", "ton"]
SYLLABLES += ["ville", "port", "stad", "mar", "del", "an", "os"]
generator = np.random.default_rng(1)


def generate_names(count: int) -> pa.Array:
    return pa.array(["".join(parts).title() for parts in generator.choice(SYLLABLES, (count, 4))])


def draw_zipf(upper_bound: int, count: int) -> Integers:
    """Returns `count` integers below `upper_bound`, with a Zipf exponent of 1."""
    return ((upper_bound + 1) ** generator.random(count)).astype(np.int64) - 1


def generate_sensors(batch_count: int) -> Iterator[pa.RecordBatch]:
    count = SENSOR_COUNT
    labels = {
        name: generate_names(name_count).take(generator.integers(name_count, size=count))
        for name, name_count in [("site", 200), ("model", 12), ("firmware", 6)]
    }
    statuses = pa.array(["ok", "warning", "fault"])
    offsets = generator.integers(9900, size=count)
    levels = generator.normal([[20], [50], [1010]], [[6], [10], [8]], (3, count))
    batteries, signals = generator.uniform(40, 100, count), generator.integers(-95, -45, count)
    energies = generator.integers(10**7, size=count)
    for tick in range(batch_count * BATCH_ROW_COUNT // count):
        levels += generator.normal(0, [[0.05], [0.2], [0.1]], (3, count))
        energies = energies + generator.poisson(20, count)
        milliseconds = tick * 10_000 + offsets + generator.integers(50, size=count)
        yield pa.record_batch(
            {
                "sensor_id": np.arange(count),
                "event_time": pa.array(START_MICROSECONDS + milliseconds * 1000, TIMESTAMP_TYPE),
                **labels,
                "temperature": levels[0].round(2),
                "humidity": levels[1].round(1),
                "pressure": levels[2].round(1),
                "battery": (batteries - tick / 500).astype(np.int32),
                "signal": (signals + generator.integers(-3, 4, count)).astype(np.int32),
                "status": statuses.take(generator.choice(3, count, p=[0.97, 0.025, 0.005])),
                "energy": energies,
            }
        )


def generate_shipments(batch_count: int) -> Iterator[pa.RecordBatch]:
    count = BATCH_ROW_COUNT + batch_count * NEW_KEYS_PER_BATCH
    cities, streets = generate_names(2000), generate_names(30_000)
    statuses = pa.array(["created", "picked_up", "in_transit", "at_hub", "on_vehicle", "delivered"])
    house_numbers = pa.array(generator.integers(1, 999, count)).cast(pa.string())
    constant_columns = pa.record_batch(
        {
            "shipment_id": [f"1Z{each:016X}" for each in hash_integers(np.arange(count)).tolist()],
            "order_id": np.arange(count),
            "customer_id": draw_zipf(200_000, count),
            "origin": cities.take(draw_zipf(2000, count)),
            "destination": cities.take(draw_zipf(2000, count)),
            "carrier": generate_names(8).take(draw_zipf(8, count)),
            "address": pc.binary_join_element_wise(
                house_numbers, streets.take(generator.integers(30_000, size=count)), "Street", " "
            ),
            "weight": generator.lognormal(1, 1, count).round(2),
        }
    )
    write_counts, key_count = np.zeros(count, np.int64), 0
    for batch_index in range(batch_count):
        new_count = NEW_KEYS_PER_BATCH if key_count else BATCH_ROW_COUNT
        ages = pc.unique(pa.array(draw_zipf(key_count, 4 * BATCH_ROW_COUNT))).to_numpy()
        old_keys = key_count - 1 - ages[: BATCH_ROW_COUNT - new_count]
        keys = generator.permutation(np.append(old_keys, key_count + np.arange(new_count)))
        key_count += new_count
        revisions = batch_index * BATCH_ROW_COUNT + np.arange(len(keys))
        batch = constant_columns.take(keys)
        for name, values in {
            "status": statuses.take(np.minimum(write_counts[keys], len(statuses) - 1)),
            "hub": cities.take(draw_zipf(300, len(keys))),
            "event_time": pa.array(START_MICROSECONDS + revisions * 2000, TIMESTAMP_TYPE),
            "revision": pa.array(revisions),
        }.items():
            batch = batch.append_column(name, values)
        write_counts[keys] += 1
        yield batch


TABLES = {
    "sensors": (generate_sensors, ["sensor_id", "event_time"]),
    "shipments": (generate_shipments, ["shipment_id"]),
}


@define_benchmark(__doc__, tserver_count=3, memory_limit_mib=1024, memory_cap_mib=0)
@click.option("--table", "name", type=click.Choice(list(TABLES)), default="sensors")
@click.option("--batch-count", default=660, help=f"Each has {BATCH_ROW_COUNT} rows.")
@click.option("--history-seconds", default=1.0, help="The table's history retention.")
@click.option("--idle-seconds", default=60.0, help="For flushes and merges, after the load.")
def main(
    cluster: StorageCluster,
    name: str,
    batch_count: int,
    history_seconds: float,
    idle_seconds: float,
) -> None:
    generate_batches, primary_key = TABLES[name]
    rows = pa.Table.from_batches(generate_batches(batch_count))
    key_count = len(rows.group_by(primary_key).aggregate([]))
    table = cluster.client.create_table(
        name,
        rows.schema,
        primary_key,
        hash_columns=primary_key[:1],
        hash_buckets=6,
        history_retention=timedelta(seconds=history_seconds),
    )
    with cluster.measure_increases() as load_increases, table.writer() as writer:
        for batch in rows.to_batches():
            writer.upsert(batch)
    with cluster.measure_increases() as idle_increases:
        time.sleep(idle_seconds)
    totals = cluster.sum_metrics()
    scan_costs = {}
    for label in ["first_scan_ns", "second_scan_ns"]:
        with cluster.measure_increases() as increases:
            row_count = sum(len(batch) for batch in table.scan().to_batches())
        check_equal("the row count", row_count, key_count)
        scan_costs[label] = 1e9 * increases[CPU_SECONDS] / key_count
    print_record(
        "result",
        load_cpu_us=1e6 * load_increases[CPU_SECONDS] / len(rows),
        idle_cpu_us=1e6 * idle_increases[CPU_SECONDS] / len(rows),
        segment_bytes=totals["tablet_stored_bytes"] / key_count / REPLICATION_FACTOR,
        unflushed_bytes=totals["tablet_memtable_bytes"] / key_count / REPLICATION_FACTOR,
        **scan_costs,
    )


if __name__ == "__main__":
    main()
