"""Counts that show what a history exercised. A history without calls passes every checker."""

from collections import Counter

from history.checkers.minority import list_minority_calls
from history.recording import History

CALL_EVENT_TYPES = [
    *("write", "get", "scan", "bulk_write", "ddl", "ddl_write", "ddl_scan"),
    *("typed_write", "typed_read", "typed_alter", "creation", "split"),
    *("group_write", "group_read"),
]


def compute_statistics(history: History) -> dict:
    counts = Counter()
    for event_type in CALL_EVENT_TYPES:
        counts.update(f"{event_type}_{e['outcome']}" for e in history.select_events(event_type))
    writes = history.select_events("write")
    counts["write_retried"] = sum(write["retry_count"] > 0 for write in writes)
    for write in writes + history.select_events("group_write"):
        if write["outcome"] == "ok" and ("expected" in write or "steps" in write):
            kind = "group" if "steps" in write else "condition"
            counts[f"{kind}_{'rejected' if write['rejections'] else 'applied'}"] += 1
    scans = history.select_events("scan", outcome="ok")
    counts["scan_at_timestamp"] = sum(scan["requested_timestamp"] is not None for scan in scans)
    counts["aggregate"] = len(history.select_events("aggregate"))
    counts["row_count"] = len(history.select_events("row_count"))
    counts["get_by_sql"] = len(history.select_events("get", reader="sql"))
    counts.update(f"range_read_{read['kind']}" for read in history.select_events("range_read"))
    counts["catalog"] = len(history.select_events("catalog"))
    counts["minority_call"] = len(list_minority_calls(history))
    counts.update(f"scan_by_{scan['reader']}" for scan in scans if "reader" in scan)
    probes = [event["end"] - event["start"] for event in history.select_events("availability")]
    waits = [event["end"] - event["start"] for event in history.select_events("health")]
    return {
        "calls": dict(sorted(counts.items())),
        "faults": dict(Counter(fault["name"] for fault in history.select_events("fault"))),
        "max_availability_probe_seconds": round(max(probes, default=0) / 1e9, 1),
        "max_seconds_until_healthy": round(max(waits, default=0) / 1e9, 1),
    }
