"""Follows a paced load with a change stream, and then reads all of its changes again.

Periods with and without a consumer alternate. A version's latency counts from its timestamp, which
its leader assigns before it replicates the write.
"""

import multiprocessing
import statistics
import time
from concurrent.futures import ProcessPoolExecutor

import click
import numpy as np
from harness.cluster import StorageCluster, define_benchmark
from harness.load import BackgroundLoad
from harness.report import check_equal, print_record
from harness.shipments import ROW_COUNT_HELP, Integers, Shipments

import nyala
from nyala.bench.resources import CPU_SECONDS

TABLE_NAME = "shipments"
THREAD_COUNT = 8
WARMUP_NANOSECONDS = 500_000_000


def measure_latencies(masters: str, duration: float) -> dict[str, float]:
    latencies, resolved_lags = [], []
    with nyala.connect(masters) as client, client.open_table(TABLE_NAME).stream_changes() as stream:
        start = stream.resolved_timestamp + WARMUP_NANOSECONDS
        for batch in stream:
            now = time.time_ns()
            if now > start:
                latencies.append(now - batch.rows["_timestamp"].to_numpy())
                resolved_lags.append(now - batch.resolved_timestamp)
            if now > start + 1e9 * duration:
                break
    all_latencies = np.concatenate([*latencies, np.zeros(1, np.int64)]) / 1e6
    return {
        "streamed_rows_per_second": len(all_latencies) / duration,
        "change_p50_ms": float(np.percentile(all_latencies, 50)),
        "change_p99_ms": float(np.percentile(all_latencies, 99)),
        "change_max_ms": float(all_latencies.max()),
        "resolved_lag_max_ms": max(resolved_lags) / 1e6,
    }


def read_versions(table: nyala.Table, start: int, end: int) -> tuple[Integers, Integers]:
    """Returns the index and the version of each changed row, in the order of their arrival."""
    indexes, versions = [], []
    with table.stream_changes(start) as stream:
        while stream.resolved_timestamp < end:
            rows = stream.read_batch().rows
            # A view would retain the whole batch.
            indexes.append(rows["row_index"].to_numpy().copy())
            versions.append(rows["version"].to_numpy().copy())
    return np.concatenate(indexes), np.concatenate(versions)


def verify_versions(indexes: Integers, versions: Integers, last_versions: Integers) -> None:
    """Each row must have the versions from 1 to its last, in that order."""
    check_equal("the version count", np.bincount(indexes), last_versions)
    first_positions = np.repeat(np.cumsum(last_versions) - last_versions, last_versions)
    expected = np.arange(len(versions)) - first_positions + 1
    check_equal("the version order", versions[np.argsort(indexes, kind="stable")], expected)


@define_benchmark(__doc__, tserver_count=3, memory_limit_mib=4096, memory_cap_mib=0)
@click.option("--row-count", default=2_000_000, help=ROW_COUNT_HELP)
@click.option("--tablet-count", default=48)
@click.option("--rows-per-second", default=400_000)
@click.option("--batch-row-count", default=1000)
@click.option("--skewed", "is_skewed", is_flag=True, help="Zipf-distributed keys.")
@click.option("--period", default=5.0, help="In seconds.")
@click.option("--repeat-count", type=click.IntRange(1), default=3)
def main(
    cluster: StorageCluster,
    row_count: int,
    tablet_count: int,
    rows_per_second: int,
    batch_row_count: int,
    is_skewed: bool,
    period: float,
    repeat_count: int,
) -> None:
    shipments = Shipments(cluster.client, TABLE_NAME, tablet_count, row_count)
    start = shipments.table.get_snapshot_timestamp()
    shipments.load_all_rows()

    def upsert_rows(thread_index: int) -> int:
        return shipments.upsert_rows(
            shipments.draw_indexes(batch_row_count, thread_index, THREAD_COUNT, is_skewed)
        )

    records: dict[str, list[dict[str, float]]] = {"alone": [], "streamed": []}
    with (
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as consumer,
        BackgroundLoad(upsert_rows, THREAD_COUNT, rows_per_second) as load,
    ):
        consumer.submit(measure_latencies, cluster.masters, period).result()
        for label in ["alone", "streamed"] * repeat_count:
            start_time, fields = time.monotonic(), {}
            with cluster.measure_increases() as increases:
                if label == "alone":
                    time.sleep(period)
                else:
                    fields = consumer.submit(measure_latencies, cluster.masters, period).result()
            fields |= load.summarize_requests(start_time, time.monotonic())
            fields["server_cores"] = increases[CPU_SECONDS] / increases["seconds"]
            print_record(label, **fields)
            records[label].append(fields)

    with cluster.measure_increases() as increases:
        indexes, versions = read_versions(
            shipments.table, start, shipments.table.get_snapshot_timestamp()
        )
    verify_versions(indexes, versions, shipments.versions)

    def get_median(label: str, name: str) -> float:
        return statistics.median(fields[name] for fields in records[label])

    print_record(
        "result",
        change_p99_ms=max(fields["change_p99_ms"] for fields in records["streamed"]),
        write_p99_ratio=get_median("streamed", "load_p99_ms") / get_median("alone", "load_p99_ms"),
        catch_up_rows_per_second=len(indexes) / increases["seconds"],
        catch_up_server_ns_per_row=1e9 * increases[CPU_SECONDS] / len(indexes),
    )


if __name__ == "__main__":
    main()
