"""The timestamp at which one statement reads all of its tables."""

import threading
from collections.abc import Callable
from typing import NamedTuple

from nyala.errors import Unavailable
from nyala.expressions import Expression, Query
from nyala.scan import LocalSteps, Scan
from nyala.table import Table


class TableRenamed(Unavailable):
    """A name of the statement may mean another table at the snapshot's timestamp."""


class TableRows(NamedTuple):
    table: Table
    conditions: tuple[Expression, ...] = ()

    def fence_timestamp(self, timestamp: int | None) -> int:
        """Returns `timestamp` or the present one. Later writes to these rows get higher ones."""
        query = Query(self.conditions)
        return self.table._open_scan([], query, timestamp, LocalSteps(limit=0)).timestamp


class Snapshot:
    """Unless a timestamp is given, the first scan fixes one that covers the writes to `scope`.

    So a statement over the latest range does not wait for the tablets of the others.
    """

    def __init__(self, timestamp: int | None) -> None:
        self.tables: dict[str, Table] | None = None  # By the names under which they were opened.
        self.scope: list[TableRows] = []  # No other row affects the result.
        self._is_given = timestamp is not None
        self._timestamp = timestamp or 0
        self._covered_scope: list[TableRows] = []
        self._is_in_use = self._is_given
        self._lock = threading.Lock()

    def start_execution(self, scope: list[TableRows]) -> None:
        """An earlier execution's timestamp stays if the first scan finds the same scope again."""
        self.scope = scope
        self._is_in_use = self._is_given

    def fix_timestamp(self) -> int:
        with self._lock:
            if not self._has_timestamp():
                timestamps = [rows.fence_timestamp(None) for rows in self.scope]
                max_timestamp = max(timestamps, default=0)
                for rows, timestamp in zip(self.scope, timestamps, strict=True):
                    if timestamp < max_timestamp:
                        rows.fence_timestamp(max_timestamp)
                self._set_timestamp(max_timestamp)
            self._is_in_use = True
            return self._timestamp

    def open_scan(self, rows: TableRows | None, open_at: Callable[[int | None], Scan]) -> Scan:
        """`rows` is what the scan reads, if known. A scan of the whole scope fixes its own."""
        with self._lock:
            if not self._has_timestamp() and self.scope == [rows]:
                scan = open_at(None)
                self._set_timestamp(scan.timestamp)
                return scan
        scan = open_at(self.fix_timestamp())
        if self._is_given:  # The scan has checked only that its table had its present name then.
            self._check_names()
        return scan

    def _check_names(self) -> None:
        for name, table in (self.tables or {}).items():
            if table.name != name:
                raise TableRenamed(
                    f"table {name!r} was renamed to {table.name!r} during the statement"
                )

    def _has_timestamp(self) -> bool:
        return self._is_in_use or self._covered_scope == self.scope

    def _set_timestamp(self, timestamp: int) -> None:
        # The names were resolved before the timestamp was chosen. The scans that chose it have
        # updated only the tables and tablets that they read.
        self._check_names()
        for table in (self.tables or {}).values():
            table.refresh()
        self._check_names()
        self._timestamp, self._covered_scope, self._is_in_use = timestamp, self.scope, True
