"""Checks reads of the tables whose ranges are replaced."""

from history.recording import History


def check_replaced_ranges(history: History):
    for event in history.select_events("range_read"):
        if event["actual"] != event["expected"]:
            yield f"a read differs from the acknowledged writes to the live ranges: {event}"
