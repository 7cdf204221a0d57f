"""Latency histograms per time interval, merged from any number of generator processes."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

OPERATIONS = [
    "write",
    "small_write",
    "point_read",
    "scan",
    "query",
    "probe_write",
    "unaffected_write",
    "drop_range",
    "idle_client_read",
    "new_client_read",
]
QUANTILES = {"p50_ms": 0.5, "p99_ms": 0.99, "p999_ms": 0.999, "max_ms": 1.0}


@dataclass
class Interval:
    """The requests that were due in a period, and the rows that were completed in it."""

    # Microseconds to request count. A failed request has an infinite latency.
    histogram: Counter[float] = field(default_factory=Counter)
    completed_row_count: int = 0

    def summarize_latency(self) -> dict[str, Any]:
        request_count = self.histogram.total()
        summary: dict[str, Any] = {
            "request_count": request_count,
            "failure_count": self.histogram[math.inf],
        } | dict.fromkeys(QUANTILES)
        cumulative_count = 0
        for microseconds, count in sorted(self.histogram.items()):
            cumulative_count += count
            for name, quantile in QUANTILES.items():
                if summary[name] is None and cumulative_count >= quantile * request_count:
                    summary[name] = microseconds / 1000
        return summary


class Timeline:
    def __init__(self, interval_seconds: float, entries: Iterable[dict[str, Any]]) -> None:
        self._interval_seconds = interval_seconds
        self._intervals: dict[tuple[str, int], Interval] = defaultdict(Interval)
        for entry in entries:
            interval = self._intervals[entry["operation"], entry["interval_index"]]
            interval.histogram.update(dict(entry["histogram"]))
            if entry["failure_count"]:
                interval.histogram[math.inf] += entry["failure_count"]
            interval.completed_row_count += entry["completed_row_count"]
        self._interval_count = 1 + max((index for _, index in self._intervals), default=-1)

    def merge_period(self, operation: str, start_time: float, end_time: float) -> Interval:
        """Both times are rounded down to the start of an interval."""
        end_index = self._interval_count if math.isinf(end_time) else self._get_index(end_time)
        merged = Interval()
        for index in range(self._get_index(start_time), end_index):
            if interval := self._intervals.get((operation, index)):
                merged.histogram.update(interval.histogram)
                merged.completed_row_count += interval.completed_row_count
        return merged

    def list_maxima(
        self, operation: str, start_time: float, end_time: float
    ) -> list[tuple[float, float]]:
        """Returns the start and the highest latency, in seconds, of each interval with requests."""
        return [
            (index * self._interval_seconds, max(interval.histogram) / 1e6)
            for index in range(self._get_index(start_time), self._get_index(end_time))
            if (interval := self._intervals.get((operation, index))) and interval.histogram
        ]

    def list_rows(self) -> list[dict[str, Any]]:
        return [
            {"time": index * self._interval_seconds, "operation": operation}
            | interval.summarize_latency()
            | {"completed_row_count": interval.completed_row_count}
            for (operation, index), interval in sorted(
                self._intervals.items(), key=lambda item: item[0][::-1]
            )
        ]

    def _get_index(self, time: float) -> int:
        return math.floor(time / self._interval_seconds + 1e-9)
