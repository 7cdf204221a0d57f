"""Measures gets and single-row writes of one table beside each kind of bulk work on a cold one."""

import math
import time

import click
from harness.cluster import StorageCluster, define_benchmark
from harness.load import BackgroundLoad
from harness.probe import Probe
from harness.report import check_equal, print_record
from harness.shipments import ROW_COUNT_HELP, WRITE_TIMEOUT_SECONDS, Shipments

TABLET_COUNT = 48
THREAD_COUNT = 4
BATCH_ROW_COUNT = 5000


@define_benchmark(__doc__, tserver_count=3, memory_limit_mib=256, memory_cap_mib=384)
@click.option("--row-count", default=8_000_000, help=ROW_COUNT_HELP)
@click.option("--duration", default=12.0, help="Of each kind of work, in seconds.")
@click.option("--idle-seconds", default=10.0, help="For compaction, after the load.")
def main(cluster: StorageCluster, row_count: int, duration: float, idle_seconds: float) -> None:
    probe = Probe(cluster, row_count)
    shipments = Shipments(cluster.client, "shipments", TABLET_COUNT, row_count)
    shipments.load_all_rows()
    time.sleep(idle_seconds)

    def send_nothing(_thread_index: int) -> int:
        time.sleep(0.1)
        return 0

    def scan_table(_thread_index: int) -> int:
        batches = shipments.table.scan().to_batches()
        check_equal("a scan's row count", sum(batch.num_rows for batch in batches), row_count)
        return row_count

    def update_rows(thread_index: int) -> int:
        return shipments.update_rows(
            shipments.draw_indexes(BATCH_ROW_COUNT, thread_index, THREAD_COUNT)
        )

    def upsert_rows(thread_index: int) -> int:
        return shipments.upsert_rows(
            shipments.draw_indexes(BATCH_ROW_COUNT, thread_index, THREAD_COUNT)
        )

    def update_through_writer(thread_index: int) -> int:
        updated_row_count, deadline = 0, time.monotonic() + duration
        with shipments.table.writer() as writer:
            while time.monotonic() < deadline:
                indexes = shipments.draw_indexes(BATCH_ROW_COUNT, thread_index, THREAD_COUNT)
                writer.update(shipments.prepare_update(indexes), timeout=WRITE_TIMEOUT_SECONDS)
                updated_row_count += len(indexes)
        return updated_row_count

    result = {}
    for name, send_request, thread_count in [
        ("idle", send_nothing, 1),
        ("scans", scan_table, THREAD_COUNT),
        ("updates", update_rows, THREAD_COUNT),
        ("upserts", upsert_rows, THREAD_COUNT),
        ("writer_updates", update_through_writer, 1),
    ]:
        start_time = time.monotonic()
        with (
            cluster.measure_increases() as increases,
            BackgroundLoad(send_request, thread_count) as load,
        ):
            time.sleep(duration)
        period = (start_time, time.monotonic())
        time.sleep(idle_seconds / 5)  # The probe's last requests end.
        fields = load.summarize_requests(*period) | probe.summarize_latencies(*period)
        print_record(
            name,
            seconds=increases["seconds"],
            lookups_per_second=increases["segment_lookup_keys_total"] / increases["seconds"],
            elections=increases["elections_started_total"],
            **fields,
        )
        result[f"{name}_get_p99_ms"] = fields.get("probe_get_p99_ms", math.nan)
    shipments.verify_versions()
    print_record("result", **result)


if __name__ == "__main__":
    main()
