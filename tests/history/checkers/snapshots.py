"""Checks that a scan is the snapshot at its timestamp."""

from collections import defaultdict

from history.checkers.linearizability import list_scanned_states
from history.checkers.sequences import replay_writes
from history.recording import History


def describe_scan(scan: dict) -> str:
    return (
        f"scan of {scan['table']} at timestamp {scan['timestamp']} "
        f"by {scan['process']} at {scan['start']}"
    )


def check_snapshot_contents(history: History):
    """Each key of "sequences" must show a prefix of its writes.

    The prefix includes every write at or below the scan's timestamp, every write acknowledged
    before a scan without a timestamp began, and the prefix of each scan at a lower timestamp.
    """
    timelines, _ = replay_writes(history)
    written_keys = sorted(timelines)
    previous_counts = defaultdict(int)
    scans = history.select_events("scan", table="sequences", outcome="ok")
    for scan in sorted(scans, key=lambda scan: scan["timestamp"]):
        for key, state in list_scanned_states(scan, written_keys).items():
            timeline = timelines[key]
            min_count = max(
                previous_counts[key], timeline.count_writes_visible_at(scan["timestamp"])
            )
            if scan["requested_timestamp"] is None:
                min_count = max(min_count, timeline.count_writes_acknowledged_before(scan["start"]))
            max_count = timeline.count_writes_started_before(scan["end"])
            count = timeline.find_state(state, min_count, max_count)
            if count is None:
                yield (
                    f"{describe_scan(scan)}: key {key} is {state}, expected the state after "
                    f"{min_count} to {max_count} writes: {timeline.states[min_count:][:3]}"
                )
            else:
                previous_counts[key] = count


def check_snapshot_repetition(history: History):
    """Scans of one key range at one timestamp return the same rows, each key once."""
    first_scans, polars_orders = {}, {}
    for scan in history.select_events("scan", outcome="ok"):
        keys = [row[0] for row in scan["rows"]]
        if len(set(keys)) != len(keys):
            yield f"{describe_scan(scan)} returned a key twice"
        if any(key not in range(*scan["key_range"]) for key in keys):
            yield f"{describe_scan(scan)} returned a key outside {scan['key_range']}"
        if scan["ordered"] and keys != sorted(keys):
            yield f"{describe_scan(scan)} is not in key order"
        if scan["requested_timestamp"] not in (None, scan["timestamp"]):
            yield f"{describe_scan(scan)} was requested at {scan['requested_timestamp']}"
        snapshot = (scan["table"], scan["timestamp"], *scan["key_range"])
        if scan.get("reader") == "polars" and polars_orders.setdefault(snapshot, keys) != keys:
            yield f"{describe_scan(scan)} has another row order than the frame's first read"
        first_scan = first_scans.setdefault(snapshot, scan)
        difference = set(map(tuple, scan["rows"])) ^ set(map(tuple, first_scan["rows"]))
        if difference:
            yield (
                f"{describe_scan(scan)} differs from the one at {first_scan['start']} "
                f"in the rows {list(difference)[:6]}"
            )
