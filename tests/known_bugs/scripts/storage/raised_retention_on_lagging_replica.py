"""A replica that misses a raise of history_retention discards history that the table must keep.

Trigger: a follower is partitioned while history_retention is raised from 15 s to 24 h, at a time
when the snapshot is 2 s old. The partition heals 30 s later, the follower catches up, and it
becomes the leader.
Expected: the snapshot stays readable for 24 h from every replica and after any failover.
Observed: the scan that succeeded on the other replicas raises SnapshotExpired.
With --control, the retention is raised before the partition.
"""

import os
import signal
import sys
import time
from datetime import timedelta

import local_cluster
import pyarrow as pa
import storage_cluster

import nyala

INITIAL_RETENTION_SECONDS = 15
GROUP_ID = 4242


def partition_server(server):
    rules = f"""table inet partition {{ chain output {{ type filter hook output priority 0;
        tcp dport {server.port} drop; tcp sport {server.port} drop;
        meta skgid {GROUP_ID} tcp dport 7000-7999 drop;
    }}; }}"""
    local_cluster.run_program("nft", rules)


def count_snapshot_rows(table, timestamp, replicas="leader"):
    try:
        return table.scan(timestamp=timestamp, timeout=20, replicas=replicas).count_rows()
    except nyala.SnapshotExpired as error:
        return f"SnapshotExpired: {error}"


def detect_violation(directory):
    storage_cluster.set_memory_limit("128MiB")
    cluster = local_cluster.Cluster(directory, repair_delay="30s")
    victim = cluster.tservers[0]
    victim.group_id = GROUP_ID
    client = cluster.initialize_cluster()
    schema = pa.schema([("key", pa.int64()), ("value", pa.binary())])
    table = client.create_table(
        "rows", schema, ["key"], history_retention=timedelta(seconds=INITIAL_RETENTION_SECONDS)
    )

    def write_rows():
        return table.upsert(
            [{"key": key, "value": os.urandom(2000)} for key in range(1000)]
        ).timestamp

    timestamp = write_rows()
    for _ in range(10):
        write_rows()
    assert local_cluster.wait_until(lambda: storage_cluster.list_extent_files(victim), 5)
    if "--control" in sys.argv:
        table.alter(history_retention=timedelta(hours=24))
        time.sleep(1)
    partition_server(victim)
    table.alter(history_retention=timedelta(hours=24))
    time.sleep(INITIAL_RETENTION_SECONDS + 15)
    assert count_snapshot_rows(table, timestamp) == 1000
    local_cluster.run_program("nft", "delete", "table", "inet", "partition")
    assert cluster.wait_until_healthy(60)

    print("from followers:", {count_snapshot_rows(table, timestamp, "follower") for _ in range(10)})

    # The victim wins the election, because the other live replica lacks the last write.
    first_peer, second_peer = cluster.tservers[1:]
    local_cluster.stop_servers([first_peer], signal.SIGTERM)
    table.upsert([{"key": 5000, "value": b""}])
    local_cluster.stop_servers([second_peer], signal.SIGKILL)
    first_peer.start_process()
    table.upsert([{"key": 5001, "value": b""}])
    result = count_snapshot_rows(table, timestamp)
    print("after the failover:", result)
    return result != 1000


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
