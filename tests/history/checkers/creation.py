"""Checks concurrent creations of one table. "creator" made the table seen after the call."""

from collections import defaultdict

from history.recording import History
from history.workloads.creation import FINAL_TABLE_NAME


def check_concurrent_creation(history: History):
    calls_by_name = defaultdict(list)
    for call in history.select_events("creation"):
        calls_by_name[call["name"]].append(call)
    for calls in calls_by_name.values():
        creators = {call["creator"] for call in calls} - {None}
        creators |= {call["process"] for call in calls if call["outcome"] == "ok"}
        candidates = {call["process"] for call in calls if call["outcome"] in ("ok", "unknown")}
        if len(creators) > 1:
            yield f"several creations of one name took effect: {calls}"
        if not creators <= candidates:
            yield f"a refused creation took effect: {calls}"
        for call in calls:
            if call["outcome"] in ("ok", "refused") and call["creator"] is None:
                yield f"the table was missing after its creation: {call}"
    if not history.select_events("creation", name=FINAL_TABLE_NAME, outcome="ok"):
        yield "the healthy cluster did not create a table at the end"
