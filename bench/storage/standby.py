"""Replicates a paced load to a second cluster on this machine, and then promotes that.

The link between them has no delay. The catch-up follows a pause of the replicator.
"""

import os
import statistics
import time

import click
from harness.cluster import StorageCluster, define_benchmark
from harness.load import BackgroundLoad
from harness.report import print_record
from harness.shipments import ROW_COUNT_HELP, Shipments

from nyala.bench.resources import MIB
from nyala.local import LocalCluster, LocalClusterOptions
from nyala.standby import StandbyAdmin

TABLE_NAME = "shipments"
REPLICATOR_NAME = "replicator-0"
THREAD_COUNT = 8
SETTLING_ROUND_COUNT = 4  # Each applies the writes that arrived during the previous one.
POLL_INTERVAL_SECONDS = 0.05


def wait_for_checkpoint(admin: StandbyAdmin) -> float:
    """Returns the seconds until the standby has the writes that precede the call."""
    start_time, timestamp = time.monotonic(), time.time_ns()
    while (admin.list_tables()[0].checkpoint_timestamp or 0) < timestamp:
        time.sleep(POLL_INTERVAL_SECONDS)
    return time.monotonic() - start_time


def measure_max_lag(admin: StandbyAdmin, duration: float) -> float:
    lags, end_time = [admin.list_tables()[0].lag_seconds], time.monotonic() + duration
    while time.monotonic() < end_time:
        time.sleep(POLL_INTERVAL_SECONDS)
        lags.append(admin.list_tables()[0].lag_seconds)
    return max(lags)


@define_benchmark(__doc__, tserver_count=3, memory_limit_mib=4096, memory_cap_mib=0)
@click.option("--row-count", default=2_000_000, help=ROW_COUNT_HELP)
@click.option("--tablet-count", default=48)
@click.option("--rows-per-second", default=400_000)
@click.option("--batch-row-count", default=1000)
@click.option("--skewed", "is_skewed", is_flag=True, help="Zipf-distributed keys.")
@click.option("--period", default=6.0, help="In seconds.")
@click.option("--repeat-count", type=click.IntRange(1), default=3)
@click.option(
    "--standby-core-range",
    type=(int, int),
    metavar="FIRST LAST",
    help="For the standby and its replicator. Default: the source's cores.",
)
def main(
    cluster: StorageCluster,
    row_count: int,
    tablet_count: int,
    rows_per_second: int,
    batch_row_count: int,
    is_skewed: bool,
    period: float,
    repeat_count: int,
    standby_core_range: tuple[int, int] | None,
) -> None:
    shipments = Shipments(cluster.client, TABLE_NAME, tablet_count, row_count)
    shipments.load_all_rows()

    def upsert_rows(thread_index: int) -> int:
        return shipments.upsert_rows(
            shipments.draw_indexes(batch_row_count, thread_index, THREAD_COUNT, is_skewed)
        )

    options = LocalClusterOptions(
        tserver_count=3, replicator_count=1, memory_limit=f"{cluster.memory_limit_bytes // MIB}MiB"
    )
    source_cores = os.sched_getaffinity(0)
    if standby_core_range:
        os.sched_setaffinity(0, range(standby_core_range[0], standby_core_range[1] + 1))
    with LocalCluster(cluster.local.directory / "standby").start(options) as standby:
        os.sched_setaffinity(0, source_cores)
        admin = StandbyAdmin(standby.masters)
        admin.create_replication(cluster.masters, TABLE_NAME)
        copy_seconds = wait_for_checkpoint(admin)
        records = []
        with BackgroundLoad(upsert_rows, THREAD_COUNT, rows_per_second) as load:
            for _ in range(repeat_count):
                standby.pause(REPLICATOR_NAME)
                start_time = time.monotonic()
                time.sleep(period)
                alone = load.summarize_requests(start_time, time.monotonic())
                standby.resume(REPLICATOR_NAME)
                fields = {"catch_up_seconds": wait_for_checkpoint(admin)}
                for _ in range(SETTLING_ROUND_COUNT):
                    wait_for_checkpoint(admin)
                start_time = time.monotonic()
                fields["max_lag_seconds"] = measure_max_lag(admin, period)
                fields |= load.summarize_requests(start_time, time.monotonic())
                fields["write_p99_ratio"] = fields["load_p99_ms"] / alone["load_p99_ms"]
                print_record("replicated", **fields)
                records.append(fields)

        start_time = time.monotonic()
        admin.promote_table(TABLE_NAME)
        promotion_seconds = time.monotonic() - start_time
        with standby.connect() as client:
            shipments.table = client.open_table(TABLE_NAME)
            shipments.verify_versions()

    print_record(
        "result",
        copy_rows_per_second=row_count / copy_seconds,
        max_lag_seconds=max(each["max_lag_seconds"] for each in records),
        catch_up_factor=period / max(each["catch_up_seconds"] for each in records),
        write_p99_ratio=statistics.median(each["write_p99_ratio"] for each in records),
        promotion_seconds=promotion_seconds,
    )


if __name__ == "__main__":
    main()
