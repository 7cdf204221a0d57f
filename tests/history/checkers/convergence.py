"""Checks the state in which the faults left the cluster."""

from history.recording import History
from history.workloads.bulk import ROWS_PER_BLOCK


def check_errors(history: History):
    """Fails on a server's exit, an undocumented exception, or a history that is cut short."""
    for error in history.select_events("error"):
        yield f"{error['process']} at {error['start']}: {error['message']}"
    if not history.select_events("final_read"):
        yield "the final read of all tables did not finish"


def check_convergence(history: History):
    """Each wait for three caught-up voters with equal checksums must have succeeded."""
    if not history.select_events("health", reason="end"):
        yield "the cluster was not checked at the end"
    for event in history.select_events("health"):
        if not event["report"]["healthy"] or event["report"]["checksum_mismatch_count"]:
            yield f"not healthy {event['reason']} at {event['end']}: {event['report']}"


def check_bulk_rows(history: History):
    """Every row of each block has the version of the block's last acknowledged write."""
    writes = history.select_events("bulk_write", outcome="ok")
    versions = {write["block"]: write["version"] for write in writes}
    expected = {(block, version, ROWS_PER_BLOCK) for block, version in versions.items()}
    for scan in history.select_events("bulk_scan"):
        actual = set(map(tuple, scan["blocks"]))
        if actual != expected or scan["row_count"] != len(expected) * ROWS_PER_BLOCK:
            yield (
                f"bulk has {scan['row_count']} rows; (block, version, row_count) "
                f"missing: {sorted(expected - actual)}, unexpected: {sorted(actual - expected)}"
            )
