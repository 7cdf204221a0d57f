"""Loads one tablet at full speed, kills its leader under a paced load, and then updates its rows.

Prints the slowest write, to it and to another table, and the repair time.
"""

import math
import shutil
import time

import click
from harness.cluster import StorageCluster, define_benchmark
from harness.load import BackgroundLoad, measure_period
from harness.probe import Probe
from harness.report import print_record
from harness.shipments import ROW_COUNT_HELP, Shipments

THREAD_COUNT = 8
APPEND_ROW_COUNT = 2000
UPDATE_ROW_COUNT = 200
REPAIR_DELAY_SECONDS = 2
REPAIR_TIMEOUT_SECONDS = 240
ELECTION_TIMEOUT_SECONDS = 30
# Of rows beyond --row-count. Only those that are written take memory.
MAX_EXTRA_ROW_COUNT = 200_000_000


def wait_for_leader(shipments: Shipments) -> str:
    """Returns the address of the first tablet's leader, which is empty during an election."""
    deadline = time.monotonic() + ELECTION_TIMEOUT_SECONDS
    while not (address := shipments.table.list_tablets()[0]["leader"]):
        if time.monotonic() > deadline:
            raise click.ClickException(f"the tablet has no leader for {ELECTION_TIMEOUT_SECONDS} s")
        time.sleep(0.05)
    return address


@define_benchmark(
    __doc__,
    tserver_count=4,
    memory_limit_mib=512,
    memory_cap_mib=1024,
    repair_delay=REPAIR_DELAY_SECONDS,
)
@click.option("--row-count", default=12_000_000, help=ROW_COUNT_HELP)
@click.option("--tablet-count", default=1)
@click.option("--paced-rows-per-second", default=200_000)
@click.option("--period", default=4.0, help="Seconds per line of output.")
def main(
    cluster: StorageCluster,
    row_count: int,
    tablet_count: int,
    paced_rows_per_second: int,
    period: float,
) -> None:
    probe = Probe(cluster, row_count)
    shipments = Shipments(
        cluster.client, "shipments", tablet_count, row_count + MAX_EXTRA_ROW_COUNT
    )

    def append_rows(_thread_index: int) -> int:
        return shipments.upsert_rows(shipments.allocate_indexes(APPEND_ROW_COUNT))

    def update_rows(thread_index: int) -> int:
        return shipments.update_rows(
            shipments.draw_indexes(UPDATE_ROW_COUNT, thread_index, THREAD_COUNT)
        )

    with BackgroundLoad(append_rows, THREAD_COUNT) as load:
        start_time = time.monotonic()
        while shipments.row_count < row_count:
            measure_period(cluster, f"load from row {shipments.row_count}", period, load, probe)
        phases = {"load": (start_time, time.monotonic())}
        load.max_rows_per_second = paced_rows_per_second
        measure_period(cluster, "paced", 2.5 * period, load, probe)

        victim = cluster.local.find_process(wait_for_leader(shipments))
        kill_time = time.monotonic()
        cluster.local.kill(victim.name)
        shutil.rmtree(victim.data_directory)
        while not cluster.is_healthy():
            if time.monotonic() - kill_time > REPAIR_TIMEOUT_SECONDS:
                raise click.ClickException(f"the repair takes over {REPAIR_TIMEOUT_SECONDS} s")
            measure_period(cluster, "repair", period / 2, load, probe)
        phases["repair"] = (kill_time, time.monotonic())
        measure_period(cluster, "after", period, load, probe)
    with BackgroundLoad(update_rows, THREAD_COUNT) as update_load:
        updates = measure_period(cluster, "updates", 2.5 * period, update_load, probe)
    shipments.verify_versions()

    result = {}
    for name, times in phases.items():
        fields = load.summarize_requests(*times) | probe.summarize_latencies(*times)
        print_record(f"whole {name}", **fields)
        result[f"{name}_write_max_ms"] = fields["load_max_ms"]
        result[f"{name}_probe_write_max_ms"] = fields.get("probe_write_max_ms", math.nan)
    print_record(
        "result",
        **result,
        repair_seconds=phases["repair"][1] - kill_time - REPAIR_DELAY_SECONDS,
        updates_per_second=updates["rows_per_second"],
    )


if __name__ == "__main__":
    main()
