"""A "minority" event is an interval in which its clients reach at most one server of any group."""

from history.recording import History


def list_minority_calls(history: History) -> list[dict]:
    """Returns the calls that need a majority, and both started and ended in such an interval."""
    calls = history.select_events("scan", requested_timestamp=None)
    for event_type in ("write", "get", "bulk_write", "ddl", "ddl_write"):
        calls += history.select_events(event_type)
    return [
        call
        for interval in history.select_events("minority")
        for call in calls
        if interval["start"] < call["start"]
        and call["end"] < interval["end"]
        and call["process"] in interval["clients"]
    ]


def check_minority_refusal(history: History):
    for call in list_minority_calls(history):
        if call["outcome"] == "ok":
            yield f"a call succeeded without a majority: {call}"
