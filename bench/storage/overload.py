"""Offers multiples of the closed-loop capacity in an open loop, each followed by half of it.

Goodput counts the rows of batches that succeed within --timeout of the time at which they were due.
"""

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path

import click
import numpy as np
import pyarrow as pa
from harness.cluster import StorageCluster, define_benchmark
from harness.load import BackgroundLoad, measure_period
from harness.probe import Probe
from harness.report import check_equal, print_record
from harness.shipments import (
    ROW_COUNT_HELP,
    SCHEMA,
    WRITE_TIMEOUT_SECONDS,
    Shipments,
    generate_keys,
    generate_rows,
)

import nyala
from nyala.bench.resources import CPU_SECONDS

TABLET_COUNT = 48
BATCH_ROW_COUNT = 1000
CLOSED_LOOP_THREAD_COUNT = 32
MAX_PENDING_BATCH_COUNT = 4000
# The cluster has recovered when no batch of a period takes longer.
MAX_RECOVERED_LATENCY_SECONDS = 1
# The durations of the phases, in units of --period.
WARMUP_PERIOD_COUNT = 6
CAPACITY_PERIOD_COUNT = 2
UNMEASURED_OVERLOAD_PERIOD_COUNT = 2
OVERLOAD_PERIOD_COUNT = 12


def pin_process(process_id: int, cores: list[int]) -> None:
    for thread_path in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_path.name), cores)


class BatchSource:
    """Batch n writes version n + 2 to the next rows of a random permutation of the keys."""

    def __init__(self, shipments: Shipments, tables: list[nyala.Table], operation: str) -> None:
        self._shipments = shipments
        self._tables = tables
        self._operation = operation
        self._min_versions = shipments.versions.copy()
        self._versions = itertools.count(2)
        self._lock = threading.Lock()
        # These are precomputed, so that one process can offer several times the servers' capacity.
        indexes = np.random.default_rng().permutation(shipments.row_count)
        parts = indexes[len(indexes) % BATCH_ROW_COUNT :].reshape(-1, BATCH_ROW_COUNT)
        self._batches = [(part, generate_keys(part), set[int]()) for part in parts]
        self._other_columns = generate_rows(parts[0], parts[0]).columns[4:]

    def send_batch(self, timeout: float) -> int:
        with self._lock:
            version = next(self._versions)
            indexes, keys, pending_versions = self._batches[version % len(self._batches)]
            self._shipments.versions[indexes] = version
            pending_versions.add(version)
            # A concurrent or failed write of the same keys may be applied after this one.
            min_version = min(pending_versions)
        versions = pa.array(np.full(len(indexes), version))
        table = self._tables[version % len(self._tables)]
        if self._operation == "update":
            table.update(keys.append_column("version", versions), timeout=timeout)
        else:
            columns = [*keys.columns, indexes, versions, *self._other_columns]
            table.upsert(pa.record_batch(columns, schema=SCHEMA), timeout=timeout)
        with self._lock:
            pending_versions.remove(version)
            self._min_versions[indexes] = min_version
        return len(indexes)

    def verify_versions(self) -> None:
        versions = self._shipments.read_versions()
        is_wrong = (versions < self._min_versions) | (versions > self._shipments.versions)
        check_equal("the list of rows with a wrong version", np.flatnonzero(is_wrong), [])


@dataclass(frozen=True)
class BatchOutcome:
    due_time: float
    start_time: float
    end_time: float
    row_count: int  # 0 if the batch failed.

    @property
    def is_slow(self) -> bool:
        return not self.row_count or self.end_time - self.due_time > MAX_RECOVERED_LATENCY_SECONDS


class OpenLoop:
    def __init__(self, source: BatchSource, timeout: float) -> None:
        self._source = source
        self._timeout = timeout
        self.outcomes: list[BatchOutcome] = []
        self.is_stopped = False

    def offer_load(self, schedule: list[tuple[float, float]]) -> None:
        """`schedule` lists pairs of rows per second and the time at which that rate ends."""
        due_time, futures = time.monotonic(), []
        with ThreadPoolExecutor(MAX_PENDING_BATCH_COUNT) as executor:
            for rows_per_second, end_time in schedule:
                while due_time < end_time and not self.is_stopped:
                    time.sleep(max(due_time - time.monotonic(), 0))
                    futures.append(executor.submit(self._send_batch, due_time))
                    due_time += BATCH_ROW_COUNT / rows_per_second
        for future in futures:
            future.result()

    def measure_outcomes(
        self, cluster: StorageCluster, label: str, duration: float
    ) -> tuple[float, bool]:
        """Returns the goodput of the next `duration` seconds, and whether all batches were fast."""
        start_cpu_seconds = time.process_time()
        with cluster.measure_increases() as increases:
            first_index = len(self.outcomes)
            time.sleep(duration)
            outcomes = self.outcomes[first_index:]
        seconds = increases["seconds"]
        goodput = sum(each.row_count for each in outcomes) / seconds
        print_record(
            label,
            goodput=goodput,
            failed_batches=sum(not each.row_count for each in outcomes),
            max_start_delay_seconds=max(
                (each.start_time - each.due_time for each in outcomes), default=0
            ),
            applied_per_second=increases["table_written_rows_total"] / seconds,
            lookups_per_second=increases["segment_lookup_keys_total"] / seconds,
            refusals=increases["write_requests_overloaded_total"],
            deferred_writes=increases["writes_with_deferred_rows_total"],
            refused_evaluations=increases["write_evaluations_refused_total"],
            elections=increases["elections_started_total"],
            server_cores=increases[CPU_SECONDS] / seconds,
            client_cores=(time.process_time() - start_cpu_seconds) / seconds,
        )
        return goodput, bool(outcomes) and not any(each.is_slow for each in outcomes)

    def _send_batch(self, due_time: float) -> None:
        start_time = time.monotonic()
        row_count, timeout = 0, due_time + self._timeout - start_time
        with suppress(nyala.Unavailable, nyala.OutcomeUnknown):
            row_count = self._source.send_batch(timeout) if timeout > 0 else 0
        self.outcomes.append(BatchOutcome(due_time, start_time, time.monotonic(), row_count))


@define_benchmark(__doc__, tserver_count=4, memory_limit_mib=256, memory_cap_mib=384)
@click.option("--operation", type=click.Choice(["update", "upsert"]), default="update")
@click.option("--factor", "factors", multiple=True, default=[1.5, 3.0], help="May be repeated.")
@click.option(
    "--clients", "client_count", type=click.IntRange(1), default=1, help="They share the load."
)
@click.option("--kill", "kills_server", is_flag=True, help="Kill a server early in each overload.")
@click.option(
    "--row-count", type=click.IntRange(BATCH_ROW_COUNT), default=8_000_000, help=ROW_COUNT_HELP
)
@click.option(
    "--load-cores",
    "load_core_count",
    type=click.IntRange(0),
    default=2,
    help="Of --cores, which the tablet servers do not use. With 0, the load may start late.",
)
@click.option("--timeout", default=10.0, help="In seconds.")
@click.option(
    "--period", default=5.0, help=f"In seconds. An overload lasts {OVERLOAD_PERIOD_COUNT}."
)
@click.option("--recovery-timeout", default=150.0, help="In seconds.")
def main(
    cluster: StorageCluster,
    operation: str,
    factors: tuple[float, ...],
    client_count: int,
    kills_server: bool,
    row_count: int,
    load_core_count: int,
    timeout: float,
    period: float,
    recovery_timeout: float,
) -> None:
    probe = Probe(cluster, row_count)
    shipments = Shipments(
        cluster.client,
        "shipments",
        TABLET_COUNT,
        row_count,
        history_retention=timedelta(seconds=10),
    )
    shipments.load_all_rows()
    cores = sorted(os.sched_getaffinity(0))
    load_core_count = min(load_core_count, len(cores) - 1)

    def pin_processes() -> None:
        pin_process(os.getpid(), cores[:load_core_count] or cores)
        for process in cluster.local.list_processes("tserver"):
            if process.pid is not None:
                pin_process(process.pid, cores[load_core_count:])

    pin_processes()
    clients = [nyala.connect(cluster.local.masters) for _ in range(client_count)]
    source = BatchSource(
        shipments, [client.open_table("shipments") for client in clients], operation
    )
    time.sleep(period)  # Compaction catches up.
    with BackgroundLoad(
        lambda _: source.send_batch(WRITE_TIMEOUT_SECONDS), CLOSED_LOOP_THREAD_COUNT
    ) as load:
        measure_period(cluster, "warmup", WARMUP_PERIOD_COUNT * period, load, probe)
        capacity = 0.0
        while not capacity:
            fields = measure_period(
                cluster, "closed loop", CAPACITY_PERIOD_COUNT * period, load, probe
            )
            capacity = fields["rows_per_second"]

    def measure_overload(
        factor: float, loop: OpenLoop, executor: ThreadPoolExecutor
    ) -> dict[str, float]:
        label, start_time = f"{factor:g}x", time.monotonic()
        end_time = start_time + OVERLOAD_PERIOD_COUNT * period
        schedule = [(factor * capacity, end_time), (capacity / 2, end_time + recovery_timeout)]
        sender = executor.submit(loop.offer_load, schedule)
        time.sleep(period)
        if kills_server:
            cluster.local.kill("tserver-0")
        time.sleep((UNMEASURED_OVERLOAD_PERIOD_COUNT - 1) * period)
        goodput, _ = loop.measure_outcomes(cluster, label, max(end_time - time.monotonic(), 0))
        is_recovered = False
        while not is_recovered and not sender.done():
            _, is_recovered = loop.measure_outcomes(cluster, f"after {label}", period)
        loop.is_stopped = True
        sender.result()
        print_record(f"{label} other table", **probe.summarize_latencies(start_time, end_time))
        last_slow_time = max([end_time] + [each.due_time for each in loop.outcomes if each.is_slow])
        return {
            f"{label}_goodput_percent": 100 * goodput / capacity,
            f"{label}_recovery_seconds": last_slow_time - end_time if is_recovered else np.inf,
        }

    result = {"capacity_rows_per_second": capacity}
    for factor in factors:
        loop = OpenLoop(source, timeout)
        with ThreadPoolExecutor(1) as executor:
            try:
                result |= measure_overload(factor, loop, executor)
            finally:
                loop.is_stopped = True
        if kills_server:
            cluster.local.restart("tserver-0")
            pin_processes()
            cluster.wait_until_healthy()
    source.verify_versions()
    print_record("result", **result)


if __name__ == "__main__":
    main()
