"""A running writer of a table with rolling ranges does not outlast a master outage by `ahead_count`
intervals.

Trigger: a client inserts current rows into a table with an interval of 3 s and an `ahead_count` of
10. After about 30 s, all masters are killed. The cluster has 10 future ranges at that moment.
Expected: the inserts continue for 30 s ("Writes outlast an outage of the masters by that many
intervals").
Observed: they fail within one or two intervals. The client has cached the ranges that existed when
it opened the table, and asks for later ones only when it needs them.
--control opens the table again just before the masters are killed.
"""

import signal
import sys
import time
from datetime import UTC, datetime, timedelta

import pyarrow as pa
from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import run_reproduction, stop_servers

import nyala

INTERVAL_SECONDS = 3
AHEAD_COUNT = 10


def insert_current_rows(table, duration_seconds):
    """Returns None, or the seconds until the first failed insert and its error."""
    start_time = time.monotonic()
    while (elapsed_seconds := time.monotonic() - start_time) < duration_seconds:
        result = call_or_describe_error(
            lambda: table.insert([{"time": datetime.now(UTC), "value": 1}], timeout=10)
        )
        if isinstance(result, str):
            return round(elapsed_seconds, 1), result
        time.sleep(0.1)
    return None


def detect_violation(directory):
    cluster = Cluster(directory)
    schema = pa.schema([("time", pa.timestamp("us", "UTC")), ("value", pa.int64())])
    policy = nyala.RollingRanges(timedelta(seconds=INTERVAL_SECONDS), ahead_count=AHEAD_COUNT)
    operator_table = cluster.initialize_cluster().create_table(
        "events", schema, ["time"], range_columns=["time"], rolling_ranges=policy
    )
    client = cluster.connect_client()
    table = client.open_table("events")
    assert insert_current_rows(table, INTERVAL_SECONDS * (AHEAD_COUNT - 0.5)) is None

    if "--control" in sys.argv:
        table = client.open_table("events")
    covered_seconds = (operator_table.refresh().ranges[-1][1] - datetime.now(UTC)).total_seconds()
    stop_servers(cluster.masters, signal.SIGKILL)
    print(f"The masters are down, and the table has ranges for the next {covered_seconds:.1f} s")
    failure = insert_current_rows(table, INTERVAL_SECONDS * (AHEAD_COUNT - 1))
    print("First failed insert (seconds, error):", failure)
    return failure is not None


run_reproduction(detect_violation)
