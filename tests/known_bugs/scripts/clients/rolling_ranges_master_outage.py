"""A long-lived client's writes to rolling ranges do not outlast a master outage by `ahead_count`
intervals.

Trigger: a table has rolling ranges of 2 s with ahead_count=10. A client writes a row for the
current time every 100 ms. After 18 s all masters are killed.
Expected: the cluster holds 10 future ranges, so writes continue for at least 20 s.
Observed: they fail after 2 to 4 s. The client has only the ranges that existed when it opened the
table, since it fetches new ones only for a key that it cannot route.
With --control, the writing client opens the table just before the masters are killed.
"""

import signal
import sys
import time
from datetime import UTC, datetime, timedelta

import pyarrow as pa
from local_cluster import Cluster, run_reproduction, stop_servers

import nyala

INTERVAL_SECONDS, AHEAD_COUNT = 2, 10


def write_rows(table, duration_seconds):
    """Returns the seconds until the first failed write and its error, or None."""
    start_time = time.monotonic()
    while (elapsed := time.monotonic() - start_time) < duration_seconds:
        try:
            table.upsert([{"time": datetime.now(UTC), "value": 1}], timeout=10)
        except nyala.Error as error:
            return elapsed, error
        time.sleep(0.1)
    return None


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=5)
    client = cluster.initialize_cluster()
    schema = pa.schema([("time", pa.timestamp("us", "UTC")), ("value", pa.int64())])
    rolling_ranges = nyala.RollingRanges(
        timedelta(seconds=INTERVAL_SECONDS), ahead_count=AHEAD_COUNT
    )
    client.create_table(
        "events", schema, ["time"], range_columns=["time"], rolling_ranges=rolling_ranges
    )
    table = cluster.connect_client().open_table("events")
    assert write_rows(table, INTERVAL_SECONDS * (AHEAD_COUNT - 1)) is None
    if "--control" in sys.argv:
        table = cluster.connect_client().open_table("events")
    last_bound = client.open_table("events").description.ranges[-1][1]
    print(
        f"the masters are killed with ranges for the next "
        f"{(last_bound - datetime.now(UTC)).total_seconds():.1f} s"
    )
    stop_servers(cluster.masters, signal.SIGKILL)
    failure = write_rows(table, INTERVAL_SECONDS * (AHEAD_COUNT - 2))
    if failure:
        print(f"the write that started {failure[0]:.1f} s into the outage raised {failure[1]!r}")
    return failure is not None


run_reproduction(detect_violation)
