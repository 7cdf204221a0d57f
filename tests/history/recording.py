"""A history is a directory of JSON Lines files, one per process, with one event per line.

Every event has a "type", and "start" and "end" in nanoseconds of CLOCK_MONOTONIC, which all
processes of a machine share. "start" is read before the call, and "end" after its result.
"""

import json
import threading
import time
from collections import defaultdict
from pathlib import Path

read_clock = time.monotonic_ns


class Recorder:
    """Appends the events of one process. Thread-safe."""

    def __init__(self, output_directory: Path, process_name: str):
        self.process_name = process_name
        self._file = (output_directory / f"{process_name}.jsonl").open("w", buffering=1)
        self._lock = threading.Lock()

    def record_event(self, event_type: str, start: int, **fields) -> dict:
        event = {"type": event_type, "process": self.process_name, "start": start}
        event |= {"end": read_clock()} | fields
        line = json.dumps(event, separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)
        return event

    def record_error(self, message: str) -> None:
        """Records something that no fault can excuse, such as an undocumented exception."""
        self.record_event("error", read_clock(), message=message)


class History:
    def __init__(self, events: list[dict]):
        self._events_by_type = defaultdict(list)
        for event in sorted(events, key=lambda event: event["start"]):
            self._events_by_type[event["type"]].append(event)

    def add_minority_interval(self, unix_start: float, unix_end: float) -> None:
        """Declares that no process reached a majority of any group between these Unix times."""
        [clock] = self.select_events("clock")
        start, end = (
            clock["start"] + int((unix_time - clock["unix_time"]) * 1e9)
            for unix_time in (unix_start, unix_end)
        )
        clients = {event["process"] for each in self._events_by_type.values() for event in each}
        event = {"type": "minority", "start": start, "end": end, "clients": clients}
        self._events_by_type["minority"].append(event)

    def select_events(self, event_type: str, **fields) -> list[dict]:
        """Returns the events of `event_type` that have the given `fields`, ordered by start."""
        return [
            event
            for event in self._events_by_type[event_type]
            if all(event.get(name) == value for name, value in fields.items())
        ]


def load_history(output_directory: Path) -> History:
    events = []
    for path in output_directory.glob("*.jsonl"):
        with path.open() as file:
            events.extend(map(json.loads, file))
    return History(events)
