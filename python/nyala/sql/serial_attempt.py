"""Limits a statement's first execution, which runs in a DuckDB with one thread.

Waking DuckDB's threads costs more than the rest of a statement whose large part the servers
evaluate. A statement that exceeds a limit starts again with all threads, and keeps its scans.
"""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

import duckdb
import pyarrow as pa

from nyala.errors import Error

# Of the scans and the result together.
MAX_ROW_COUNT = 300_000
MAX_BYTE_COUNT = 32 << 20
MAX_CPU_SECONDS = 0.1


class SerialLimitExceeded(Error):
    """Never reaches a user."""


@dataclass
class RecordedScan:
    key: object
    unread_batches: Iterator[pa.RecordBatch]
    batches: list[pa.RecordBatch] = field(default_factory=list)


class SerialAttempt:
    def __init__(self) -> None:
        self.is_running = False
        self._scans: list[RecordedScan] = []
        self._row_count = self._byte_count = 0
        self._lock = threading.Lock()

    @contextlib.contextmanager
    def enforce_limits(
        self, connection: duckdb.DuckDBPyConnection, errors: list[BaseException]
    ) -> Iterator[None]:
        """Appends to `errors` before it interrupts `connection`, which the caller's thread uses."""
        clock_id = time.pthread_getcpuclockid(threading.get_ident())
        end_seconds = time.clock_gettime(clock_id) + MAX_CPU_SECONDS
        has_ended = threading.Event()

        def watch_cpu_time() -> None:
            while not has_ended.wait(MAX_CPU_SECONDS / 2):
                if time.clock_gettime(clock_id) > end_seconds:
                    errors.append(SerialLimitExceeded())
                    connection.interrupt()

        watchdog = threading.Thread(target=watch_cpu_time, daemon=True)
        watchdog.start()
        self.is_running = True
        try:
            yield
        finally:
            self.is_running = False
            has_ended.set()
            watchdog.join()

    def charge_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        self._row_count += batch.num_rows
        self._byte_count += batch.get_total_buffer_size()
        if self._row_count > MAX_ROW_COUNT or self._byte_count > MAX_BYTE_COUNT:
            raise SerialLimitExceeded
        return batch

    def take_scan(self, key: object) -> Iterator[pa.RecordBatch] | None:
        """Returns all batches of a recorded scan, also those that the attempt did not reach."""
        with self._lock:
            for index, scan in enumerate(self._scans):
                if scan.key == key:
                    del self._scans[index]
                    return itertools.chain(scan.batches, scan.unread_batches)
        return None

    def record_scan(
        self, key: object, batches: Iterator[pa.RecordBatch]
    ) -> Iterator[pa.RecordBatch]:
        scan = RecordedScan(key, batches)
        self._scans.append(scan)
        while True:
            # DuckDB may still read ahead after the attempt has failed.
            with self._lock:
                if not self.is_running:
                    raise SerialLimitExceeded
                scan.key = None  # A scan that fails is not continued.
                batch = next(scan.unread_batches, None)
                scan.key = key
                if batch is None:
                    return
                scan.batches.append(batch)
            yield self.charge_batch(batch)
