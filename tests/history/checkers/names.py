"""Checks a scan of the past and an old handle's write, after two names were exchanged."""

from history.recording import History


def check_reused_names(history: History):
    for event in history.select_events("name_reuse"):
        if event["scanned_values"] not in (None, [event["value"]]):
            yield f"a scan at a write's timestamp gave other rows: {event}"
        if event["write_outcome"] == ("refused" if event["exchanged"] == "column" else "ok"):
            yield f"a write did not follow the name of its handle: {event}"
