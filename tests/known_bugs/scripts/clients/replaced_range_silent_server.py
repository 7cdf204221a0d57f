"""A stale client's write to a replaced range ends as a permanent OutcomeUnknown if one server is
silent.

Trigger: a range is dropped and added again. Seconds after alter() has returned, one of five tablet
servers is paused. A client that used the former range then writes to the new one.
Expected: the rows are routed again and applied. The former tablets were sealed before the write
began, so none of them can have applied it.
Observed: OutcomeUnknown with can_retry False after 0.4 s, and only a part of the rows is stored.
With --control, the server is killed instead, so that it refuses connections.
"""

import signal
import sys
import time

from local_cluster import SCHEMA, Cluster, insert_rows, run_reproduction

import nyala

CLIENT_COUNT, ROW_COUNT = 5, 100


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=5, repair_delay="600s")
    table = cluster.initialize_cluster().create_table(
        "rows", SCHEMA, ["key"], hash_buckets=10, range_columns=["key"], ranges=[(0, 1000)]
    )
    stale_tables = [cluster.connect_client().open_table("rows") for _ in range(CLIENT_COUNT)]
    for index, stale_table in enumerate(stale_tables):
        insert_rows(stale_table, index * ROW_COUNT, ROW_COUNT)
    table.alter(drop_ranges=[(0, 1000)], add_ranges=[(0, 1000)])
    time.sleep(4)
    cluster.tservers[0].process.send_signal(
        signal.SIGKILL if "--control" in sys.argv else signal.SIGSTOP
    )
    time.sleep(2)
    failure_count = 0
    for index, stale_table in enumerate(stale_tables):
        try:
            insert_rows(stale_table, index * ROW_COUNT, ROW_COUNT)
        except nyala.OutcomeUnknown as error:
            print(f"{error!r}, can_retry={error.can_retry}")
            failure_count += 1
    print(f"{table.scan().count_rows()} of {CLIENT_COUNT * ROW_COUNT} rows are stored")
    return failure_count > 0


run_reproduction(detect_violation)
