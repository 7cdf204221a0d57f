"""The audit log omits `cluster check --checksum`, and the retention of rolling ranges.

Trigger: an admin runs that command, and sets a retention of 60 days and then of one day.
Expected: the command has an audit line, and the lines of the two alterations differ.
Observed: it has none, and they are equal.
With --control, the admin makes other requests in their place.
"""

from datetime import timedelta

import local_cluster
import pyarrow as pa
import tls_cluster
from local_cluster import IS_CONTROL

import nyala


def collect_audit_actions(cluster, operation, *arguments, **options):
    """Returns the new audit lines, without their times, callers and request IDs."""

    def read_lines():
        logs = [process.log_path.read_text() for process in cluster.list_processes()]
        return {line for log in logs for line in log.splitlines() if "Audit:" in line}

    old_lines = read_lines()
    operation(*arguments, **options)
    return {line.rpartition("): ")[2] for line in read_lines() - old_lines}


def make_retention_options(days):
    if IS_CONTROL:
        return {"history_retention": timedelta(days=days)}
    return {"rolling_ranges": nyala.RollingRanges(timedelta(days=1), timedelta(days=days))}


def detect_violation(directory):
    cluster = tls_cluster.start_cluster(directory)
    policy = nyala.RollingRanges(timedelta(days=1), timedelta(days=30))
    table = nyala.connect(cluster.masters).create_table(
        "events",
        pa.schema([("time", pa.timestamp("us"))]),
        ["time"],
        range_columns=["time"],
        rolling_ranges=policy,
    )
    arguments = ["finalize-upgrade"] if IS_CONTROL else ["check", "--checksum"]
    actions = collect_audit_actions(cluster, tls_cluster.run_command, "cluster", *arguments)
    longer, shorter = (
        collect_audit_actions(cluster, table.alter, **make_retention_options(days))
        for days in (60, 1)
    )
    print(f"the command is logged as {actions}, 60 days as {longer}, and one day as {shorter}")
    assert longer
    return not actions or longer == shorter


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
