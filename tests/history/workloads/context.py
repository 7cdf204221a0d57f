"""What the threads of one client process share, and the recorded forms of the client's calls."""

import functools
import itertools
import threading
import time
from dataclasses import dataclass, field

import pyarrow.compute as pc

import nyala
from history.large_text import collapse_value, expand_rows
from history.recording import Recorder, read_clock
from history.row_model import COLUMN_NAMES

# Each generation has new keys. That bounds the length of one key's history, and leaves cold rows
# whose loss no later write can hide.
GENERATION_SECONDS = 4
KEYS_PER_GENERATION = 10_000
# Longer than any fault. A call that has no definite outcome by then is a violation.
RESOLUTION_TIMEOUT_SECONDS = 240
# The scans of a process take turns, so a repetition mostly reads another replica.
scan_replicas = itertools.cycle(["leader", "follower", "any"])


def choose_timeout(random) -> float:
    """The shortest timeouts give OutcomeUnknown even without a fault."""
    return random.choices([0.002, 0.03, 0.5, 3.0, 10.0], weights=[1, 2, 6, 8, 3])[0]


def build_key_filter(key_range) -> pc.Expression:
    return (pc.field("key") >= key_range[0]) & (pc.field("key") < key_range[1])


def repeat_while_unavailable(function):
    """Returns `function()`, which must be safe to repeat after Unavailable."""
    deadline = time.monotonic() + RESOLUTION_TIMEOUT_SECONDS
    while True:
        try:
            return function()
        except nyala.Unavailable:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def resolve_write(get_result, should_retry: bool = True) -> dict:
    """Calls `get_result`, and then `OutcomeUnknown.retry`. Returns the fields of a write event."""
    deadline = time.monotonic() + RESOLUTION_TIMEOUT_SECONDS
    retry_count = 0
    while True:
        try:
            fields = {"outcome": "ok", "timestamp": get_result().timestamp, "rejections": []}
        except nyala.RowErrors as error:
            rejections = [[each.index, each.code.name] for each in error.errors]
            fields = {"outcome": "ok", "timestamp": error.timestamp, "rejections": rejections}
        except nyala.Unavailable:
            fields = {"outcome": "unavailable"}
        except nyala.OutcomeUnknown as error:
            if not should_retry:
                return {"outcome": "unknown", "retry_count": 0}
            if not error.can_retry or time.monotonic() > deadline:
                raise
            retry_count += 1
            timeout = min(0.01 * 4 ** min(retry_count, 4), 2.0)
            get_result = lambda error=error, timeout=timeout: error.retry(timeout=timeout)  # noqa: E731
            continue
        return fields | {"retry_count": retry_count}


@dataclass
class Context:
    masters: str
    table_prefix: str
    process_index: int
    origin_time: int
    # The mean pause between two calls of a thread.
    pause_seconds: float
    recorder: Recorder
    client: nyala.Client
    stop_event: threading.Event = field(default_factory=threading.Event)

    def open_table(self, name: str) -> nyala.Table:
        full_name = self.table_prefix + name
        return repeat_while_unavailable(lambda: self.client.open_table(full_name, timeout=5))

    def wait_for_next_call(self, random, pause_factor: float = 1.0) -> bool:
        """Returns False once the run is over."""
        mean_seconds = self.pause_seconds * pause_factor
        return not self.stop_event.wait(random.uniform(0, 2 * mean_seconds))

    def get_generation(self) -> int:
        return (read_clock() - self.origin_time) // (GENERATION_SECONDS * 10**9)


class RecordedTable:
    """A table with the columns of row_model.py, whose calls are recorded."""

    def __init__(self, context: Context, name: str):
        self.name = name
        self.table = context.open_table(name)
        self._recorder = context.recorder

    def write_rows(
        self, operation: str, rows: list, timeout: float, should_retry=True, **options
    ) -> dict:
        start = read_clock()
        write = getattr(self.table, operation)
        send = functools.partial(write, expand_rows(rows), timeout=timeout, **options)
        return self.finish_write(start, operation, rows, send, should_retry, **options)

    def finish_write(
        self, start, operation, rows, get_result, should_retry=True, **options
    ) -> dict:
        fields = resolve_write(get_result, should_retry) | options
        return self._recorder.record_event(
            "write", start, table=self.name, operation=operation, rows=rows, **fields
        )

    def get_rows(self, keys: list[int], timeout: float) -> dict:
        start = read_clock()
        try:
            if len(keys) == 1:
                rows = [self.table.get({"key": keys[0]}, timeout=timeout)]
            else:
                rows = self.table.get_many([{"key": key} for key in keys], timeout=timeout)
            states = [row and [collapse_value(row[name]) for name in COLUMN_NAMES] for row in rows]
            fields = {"outcome": "ok", "states": states}
        except nyala.Unavailable:
            fields = {"outcome": "unavailable"}
        return self._recorder.record_event("get", start, table=self.name, keys=keys, **fields)

    def scan_rows(self, key_range, timestamp: int | None, timeout: float, ordered=False) -> dict:
        """Scans the keys in the half-open `key_range`."""
        start, options = read_clock(), {"ordered": ordered, "replicas": next(scan_replicas)}
        key_filter = build_key_filter(key_range)
        try:
            scan = self.table.scan(
                ["key", *COLUMN_NAMES], key_filter, timestamp, timeout=timeout, **options
            )
            columns = scan.to_arrow().to_pydict()
            columns["text"] = list(map(collapse_value, columns["text"]))
            rows = list(zip(*columns.values(), strict=True))
            fields = {"outcome": "ok", "timestamp": scan.timestamp, "rows": rows}
        except nyala.Unavailable:
            fields = {"outcome": "unavailable"}
        fields |= {"key_range": key_range, "requested_timestamp": timestamp} | options
        return self._recorder.record_event("scan", start, table=self.name, **fields)
