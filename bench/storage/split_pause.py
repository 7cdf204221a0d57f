"""Splits a small and a large tablet under a paced load.

Prints the slowest write around each split, which bounds the pause, and the slowest before it.
"""

import statistics
import time

import click
from harness.cluster import StorageCluster, define_benchmark
from harness.load import BackgroundLoad
from harness.report import print_record
from harness.shipments import ACCOUNT_COUNT, ROW_COUNT_HELP, WRITE_TIMEOUT_SECONDS, Shipments

THREAD_COUNT = 2
BATCH_ROW_COUNT = 100
SMALL_ROW_COUNT = 10_000
# Each split takes this many accounts off the end, so that the next parent is nearly as large.
CHILD_ACCOUNT_COUNT = 100


@define_benchmark(__doc__, tserver_count=3, memory_limit_mib=1024, memory_cap_mib=0)
@click.option("--row-count", default=4_000_000, help=f"Of the large tablet. {ROW_COUNT_HELP}")
@click.option("--split-count", type=click.IntRange(1, 50), default=5)
@click.option("--rows-per-second", default=50_000)
@click.option("--period", default=1.0, help="Seconds before and after each split.")
def main(
    cluster: StorageCluster, row_count: int, split_count: int, rows_per_second: int, period: float
) -> None:
    result = {}
    for name, count in (("small", SMALL_ROW_COUNT), ("large", row_count)):
        shipments = Shipments(cluster.client, name, 1, count)
        shipments.load_all_rows()

        def upsert_rows(thread_index: int, shipments: Shipments = shipments) -> int:
            return shipments.upsert_rows(
                shipments.draw_indexes(BATCH_ROW_COUNT, thread_index, THREAD_COUNT)
            )

        pauses = []
        with BackgroundLoad(upsert_rows, THREAD_COUNT, rows_per_second) as load:
            for number in range(1, split_count + 1):
                time.sleep(period)
                start_time = time.monotonic()
                account_id = ACCOUNT_COUNT - number * CHILD_ACCOUNT_COUNT
                key = {"account_id": account_id, "shipment_id": ""}
                shipments.table.split_tablet(key, WRITE_TIMEOUT_SECONDS)
                call_seconds = time.monotonic() - start_time
                time.sleep(period)
                before = load.summarize_requests(start_time - period, start_time)
                pauses.append(load.summarize_requests(start_time, time.monotonic())["load_max_ms"])
                print_record(
                    f"{name} split {number}",
                    call_ms=1e3 * call_seconds,
                    write_max_ms=pauses[-1],
                    write_max_before_ms=before["load_max_ms"],
                )
        shipments.verify_versions()
        cluster.client.drop_table(name)
        result[f"{name}_median_pause_ms"] = statistics.median(pauses)
        result[f"{name}_max_pause_ms"] = max(pauses)
    print_record("result", **result)


if __name__ == "__main__":
    main()
