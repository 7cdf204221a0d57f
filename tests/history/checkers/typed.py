"""Reports the results that the typed workload found to differ from typed_model.py."""

from history.recording import History
from history.workloads.typed import FINAL_SCAN_NAME


def check_typed_rows(history: History):
    for event_type in ("typed_write", "typed_read"):
        for event in history.select_events(event_type):
            if event["difference"] is not None:
                yield f"a result differs from the model: {event}"
    if not history.select_events("typed_read", call=FINAL_SCAN_NAME):
        yield "the typed table was not read at the end"
