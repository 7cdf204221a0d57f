"""The other checkers accept a cluster that refuses every call during a fault."""

from history.recording import History


def check_availability(history: History):
    for event in history.select_events("availability"):
        if event["failed_calls"]:
            yield f"{event['failed_calls']} timed out {event['reason']} at {event['start']}"
