"""Overwrites random rows in a closed loop, on four tablet servers with 2,000 replicas each.

Prints the rate, the compaction backlog and another table's latency for each period.
"""

import math
import statistics
import time
from datetime import timedelta

import click
from harness.cluster import StorageCluster, define_benchmark
from harness.load import BackgroundLoad, measure_period
from harness.probe import Probe
from harness.report import print_record
from harness.shipments import ROW_COUNT_HELP, Shipments

THREAD_COUNT = 8
BATCH_ROW_COUNT = 5000
PERIOD_SECONDS = 5


@define_benchmark(__doc__, tserver_count=4, memory_limit_mib=512, memory_cap_mib=768)
@click.option("--row-count", default=2_000_000, help=ROW_COUNT_HELP)
@click.option("--tablet-count", default=2650)
@click.option("--max-rows-per-second", default=math.inf)
@click.option("--duration", default=100.0, help="In seconds.")
@click.option("--max-disk-gb", default=20.0, help="Ends the load early.")
def main(
    cluster: StorageCluster,
    row_count: int,
    tablet_count: int,
    max_rows_per_second: float,
    duration: float,
    max_disk_gb: float,
) -> None:
    probe = Probe(cluster, row_count)
    shipments = Shipments(
        cluster.client,
        "shipments",
        tablet_count,
        row_count,
        history_retention=timedelta(seconds=10),
    )
    shipments.load_all_rows()

    def upsert_rows(thread_index: int) -> int:
        return shipments.upsert_rows(
            shipments.draw_indexes(BATCH_ROW_COUNT, thread_index, THREAD_COUNT)
        )

    start_time, rates = time.monotonic(), []
    with BackgroundLoad(upsert_rows, THREAD_COUNT, max_rows_per_second) as load:
        for offset in range(0, math.ceil(duration), PERIOD_SECONDS):
            seconds = min(PERIOD_SECONDS, duration - offset)
            fields = measure_period(cluster, f"from {offset} s", seconds, load, probe)
            rates.append(fields["rows_per_second"])
            if fields["disk_gb"] > max_disk_gb:
                break
    end_time = time.monotonic()
    shipments.verify_versions()
    print_record(
        "result",
        seconds=end_time - start_time,
        first_rows_per_second=rates[0],
        min_rows_per_second=min(rates),
        second_half_rows_per_second=statistics.mean(rates[len(rates) // 2 :]),
        **probe.summarize_latencies(start_time, end_time),
    )


if __name__ == "__main__":
    main()
