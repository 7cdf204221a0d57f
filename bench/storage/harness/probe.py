"""A latency-sensitive client of another table, which shows what a load costs its neighbors."""

import itertools
import math
import multiprocessing
import time
import weakref
from concurrent.futures import Future, ThreadPoolExecutor
from multiprocessing.connection import Connection

import numpy as np

import nyala
from harness.cluster import StorageCluster
from harness.report import check_equal
from harness.shipments import Shipments, generate_rows

TABLE_NAME = "probe"
TABLET_COUNT = 16
MAX_ROW_COUNT = 400_000
REQUESTS_PER_SECOND = 100
TIMEOUT_SECONDS = 30
OPERATIONS = ["get", "write"]
PERCENTILES = {"p50": 50, "p99": 99, "max": 100}


class Probe:
    """Alternates checked gets and single-row upserts in an open loop, in a process of its own."""

    def __init__(self, cluster: StorageCluster, max_row_count: int) -> None:
        row_count = min(max_row_count, MAX_ROW_COUNT)
        Shipments(cluster.client, TABLE_NAME, TABLET_COUNT, row_count).load_all_rows()
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        with child_connection:
            arguments = (cluster.masters, row_count, child_connection)
            process = context.Process(target=_send_requests, args=arguments, daemon=True)
            process.start()
        # This runs before the connection closes, which the process would report as an error.
        weakref.finalize(self, process.kill)
        self.summarize_latencies(0, 0)  # Waits until the process is sending.

    def summarize_latencies(self, start_time: float, end_time: float) -> dict[str, float]:
        """Covers the requests that were due in that period of time.monotonic().

        A failed request is infinitely slow, and a pending one counts with its latency so far.
        """
        self._connection.send((start_time, end_time))
        try:
            return self._connection.recv()
        except EOFError:
            raise nyala.Error("the probe's process has failed; its error is above") from None


def _send_request(table: nyala.Table, operation: str, row_count: int, due_time: float) -> float:
    """Returns the latency in seconds."""
    rows = generate_rows(np.random.default_rng().integers(row_count, size=1), np.ones(1, np.int64))
    try:
        if operation == "write":
            table.upsert(rows, timeout=TIMEOUT_SECONDS)
        else:
            check_equal("a get", table.get_many(rows, timeout=TIMEOUT_SECONDS), rows.to_pylist())
    except (nyala.Unavailable, nyala.OutcomeUnknown):
        return math.inf
    return time.monotonic() - due_time


def _summarize_requests(
    requests: list[tuple[str, float, Future[float]]], start_time: float, end_time: float
) -> dict[str, float]:
    latencies: dict[str, list[float]] = {}
    for operation, due_time, future in requests:
        # Raises the error of a wrong answer, also from outside the period.
        latency = future.result() if future.done() else time.monotonic() - due_time
        if start_time <= due_time < end_time:
            latencies.setdefault(operation, []).append(latency)
    return {
        f"probe_{operation}_{label}_ms": 1e3 * np.percentile(values, percentile, method="higher")
        for operation, values in sorted(latencies.items())
        for label, percentile in PERCENTILES.items()
    }


def _send_requests(masters: str, row_count: int, connection: Connection) -> None:
    table = nyala.connect(masters).open_table(TABLE_NAME)
    requests = []
    due_time = time.monotonic()
    with ThreadPoolExecutor(TIMEOUT_SECONDS * REQUESTS_PER_SECOND) as executor:
        for operation in itertools.cycle(OPERATIONS):
            due_time += 1 / REQUESTS_PER_SECOND
            time.sleep(max(due_time - time.monotonic(), 0))
            future = executor.submit(_send_request, table, operation, row_count, due_time)
            requests.append((operation, due_time, future))
            if connection.poll():
                connection.send(_summarize_requests(requests, *connection.recv()))
