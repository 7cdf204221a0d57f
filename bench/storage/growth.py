"""Measures the memory and the restart time of servers at several sizes of their data."""

import time
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
from harness.cluster import REPLICATION_FACTOR, StorageCluster, define_benchmark
from harness.report import check_equal, print_record
from harness.shipments import ROW_COUNT_HELP, Shipments, generate_keys

from nyala.bench.resources import CPU_SECONDS, MIB

# About ten for each block, so that the lookups load every index and every key filter.
ROWS_PER_ABSENT_KEY = 200
KEYS_PER_REQUEST = 5000
# Servers refresh the size of their cache every 10 s.
GAUGE_DELAY_SECONDS = 11


def sum_anonymous_bytes(cluster: StorageCluster) -> int:
    total_bytes = 0
    for process in cluster.local.list_processes("tserver"):
        for line in Path(f"/proc/{process.pid}/status").read_text().splitlines():
            if line.startswith("RssAnon:"):
                total_bytes += 1024 * int(line.split()[1])
    return total_bytes


def look_up_absent_keys(shipments: Shipments) -> None:
    indexes = shipments.row_count + np.arange(shipments.row_count // ROWS_PER_ABSENT_KEY)
    for start in range(0, len(indexes), KEYS_PER_REQUEST):
        keys = pa.Table.from_batches([generate_keys(indexes[start : start + KEYS_PER_REQUEST])])
        check_equal("the rows of absent keys", any(shipments.table.get_many(keys)), False)


@define_benchmark(__doc__, tserver_count=3, memory_limit_mib=512, memory_cap_mib=0)
@click.option(
    "--row-count",
    "row_counts",
    multiple=True,
    default=[1_500_000, 15_000_000],
    help=f"May be repeated. {ROW_COUNT_HELP}",
)
@click.option("--tablet-count", default=48)
@click.option("--idle-seconds", default=45.0, help="For compaction, after each load.")
def main(
    cluster: StorageCluster, row_counts: tuple[int, ...], tablet_count: int, idle_seconds: float
) -> None:
    shipments = Shipments(cluster.client, "shipments", tablet_count, max(row_counts))
    gauge_delay = min(idle_seconds, GAUGE_DELAY_SECONDS)
    for row_count in sorted(row_counts):
        shipments.upsert_in_bulk(shipments.allocate_indexes(row_count - shipments.row_count))
        time.sleep(idle_seconds)
        processes = cluster.local.list_processes("tserver")
        for process in processes:
            cluster.local.kill(process.name)
        start_time = time.monotonic()
        for process in processes:
            cluster.local.restart(process.name)
        cluster.wait_until_healthy()
        restart_seconds, totals = time.monotonic() - start_time, cluster.sum_metrics()
        time.sleep(gauge_delay)
        idle_totals, anonymous_bytes = cluster.sum_metrics(), sum_anonymous_bytes(cluster)
        with cluster.measure_increases() as increases:
            look_up_absent_keys(shipments)
            time.sleep(gauge_delay)
        file_count = sum(1 for _ in cluster.local.directory.rglob("*.extents"))
        sums = {
            "stored_mib": totals["tablet_stored_bytes"] / MIB,
            "segments": totals["tablet_segments"],
            "files": file_count,
            "log_mib": totals["wal_retained_bytes"] / MIB,
            "restart_cpu_seconds": totals[CPU_SECONDS],
            "restart_read_mib": totals["rchar"] / MIB,
            "heap_mib": anonymous_bytes / MIB,
            "memtable_mib": idle_totals["tablet_memtable_bytes"] / MIB,
            "cache_mib": idle_totals["storage_cache_bytes"] / MIB,
            "lookup_cache_mib": increases["storage_cache_bytes"] / MIB,
        }
        print_record(
            "result" if row_count == max(row_counts) else f"{row_count} rows",
            restart_seconds=restart_seconds,
            **{name: value / REPLICATION_FACTOR for name, value in sums.items()},
        )
        shipments.verify_totals()


if __name__ == "__main__":
    main()
