"""Checks that the servers' aggregates are those of a scan at the same timestamp."""

from collections import defaultdict

from history.recording import History

KEY_GROUP_COUNT = 3


def check_aggregates(history: History):
    """An "aggregate" event has [key % KEY_GROUP_COUNT, count, sum(counter), max(number)] rows."""

    def get_snapshot(event: dict) -> tuple:
        return event["table"], event["timestamp"], *event["key_range"]

    scans = {get_snapshot(scan): scan for scan in history.select_events("scan", outcome="ok")}
    for event in history.select_events("aggregate"):
        groups = defaultdict(list)
        for key, number, _, counter in scans[get_snapshot(event)]["rows"]:
            groups[key % KEY_GROUP_COUNT].append((number, counter))
        expected = [
            [
                group,
                len(rows),
                sum(counter for _, counter in rows),
                max((number for number, _ in rows if number is not None), default=None),
            ]
            for group, rows in sorted(groups.items())
        ]
        if event["rows"] != expected:
            yield f"aggregates of {get_snapshot(event)} are {event['rows']}, expected {expected}"


def check_row_counts(history: History):
    """count(*) equals the number of rows, and of distinct keys, of a scan at its timestamp."""
    for event in history.select_events("row_count"):
        if not event["sql_count"] == event["scanned_count"] == event["distinct_count"]:
            yield f"the row counts of one snapshot differ: {event}"
