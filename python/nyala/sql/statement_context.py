"""What outlasts one execution of a statement."""

from collections.abc import Callable, Iterator

import pyarrow as pa

from nyala.scan import Scan
from nyala.sql.serial_attempt import SerialAttempt
from nyala.sql.snapshot import Snapshot, TableRows


class StatementContext:
    def __init__(self, timestamp: int | None = None) -> None:
        self.snapshot = Snapshot(timestamp)
        self.serial_attempt = SerialAttempt()

    def read_scan(
        self, key: object, rows: TableRows | None, open_at: Callable[[int | None], Scan]
    ) -> Iterator[pa.RecordBatch]:
        """Scans with equal `key`s have equal results. See Snapshot.open_scan() for the rest."""
        attempt = self.serial_attempt
        if attempt.is_running:
            scan = self.snapshot.open_scan(rows, open_at)
            return attempt.record_scan((key, scan.timestamp), scan.to_batches())
        timestamp = self.snapshot.fix_timestamp()
        batches = attempt.take_scan((key, timestamp))
        return batches or self.snapshot.open_scan(rows, open_at).to_batches()
