"""A closed loop of requests on several threads."""

import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Self

import numpy as np

from harness.cluster import StorageCluster
from harness.probe import Probe
from harness.report import print_record
from nyala.bench.resources import CPU_SECONDS, MIB


class BackgroundLoad:
    """Repeats `send_request(thread_index)`, which returns a row count, during a `with` block."""

    def __init__(
        self,
        send_request: Callable[[int], int],
        thread_count: int,
        max_rows_per_second: float = math.inf,
    ) -> None:
        self.max_rows_per_second = max_rows_per_second
        self._send_request = send_request
        self._thread_count = thread_count
        self._samples: list[tuple[float, float, int]] = []  # End time, latency and row count.
        self._is_stopped = False

    def __enter__(self) -> Self:
        executor = ThreadPoolExecutor(self._thread_count)
        self._threads = [
            executor.submit(self._run_thread, index) for index in range(self._thread_count)
        ]
        executor.shutdown(wait=False)
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        self._is_stopped = True
        if exception_type is None:
            for thread in self._threads:
                thread.result()

    def summarize_requests(self, start_time: float, end_time: float) -> dict[str, float]:
        """Covers the requests that ended in that period. Raises the error of a failed request."""
        for thread in self._threads:
            if thread.done():
                thread.result()
        samples = [sample for sample in self._samples if start_time <= sample[0] < end_time]
        _, latencies, row_counts = np.array(samples or [(0, math.nan, 0)]).T
        return {
            "rows_per_second": row_counts.sum() / (end_time - start_time),
            "load_p99_ms": 1e3 * np.percentile(latencies, 99),
            "load_max_ms": 1e3 * latencies.max(),
        }

    def _run_thread(self, thread_index: int) -> None:
        next_time = time.monotonic()
        while not self._is_stopped:
            start_time = time.monotonic()
            row_count = self._send_request(thread_index)
            end_time = time.monotonic()
            self._samples.append((end_time, end_time - start_time, row_count))
            interval = row_count * self._thread_count / self.max_rows_per_second
            # After a stall, at most one second of requests is made up for.
            next_time = max(next_time + interval, end_time - 1)
            time.sleep(max(next_time - end_time, 0))


def measure_period(
    cluster: StorageCluster, label: str, duration: float, load: BackgroundLoad, probe: Probe
) -> dict[str, float]:
    """Waits for `duration` seconds, and prints and returns the figures of that period."""
    start_time = time.monotonic()
    with cluster.measure_increases() as increases:
        time.sleep(duration)
    period, seconds = (start_time, time.monotonic()), increases["seconds"]
    totals = cluster.sum_metrics()
    fields = load.summarize_requests(*period) | probe.summarize_latencies(*period)
    fields |= {
        "server_cores": increases[CPU_SECONDS] / seconds,
        "elections": increases["elections_started_total"],
        "sync_ms": 1e3 * increases["wal_sync_seconds_total"] / max(increases["wal_syncs_total"], 1),
        "paced_writes": increases["writes_paced_total"],
        "segments_per_replica": totals["tablet_segments"] / max(totals["tablet_replicas"], 1),
        "disk_gb": totals["disk_stored_bytes"] / 1e9,
        "log_gb": totals["wal_retained_bytes"] / 1e9,
        "compaction_threads": increases["scheduler_compaction_worker_seconds_total"] / seconds,
        "flush_mib_per_second": increases["storage_flush_bytes_total"] / MIB / seconds,
        "compaction_mib_per_second": increases["storage_compaction_bytes_total"] / MIB / seconds,
        "copy_mib_per_second": increases["copy_bytes_received_total"] / MIB / seconds,
        "disk_read_mib_per_second": increases["read_bytes"] / MIB / seconds,
    }
    print_record(label, **fields)
    return fields
