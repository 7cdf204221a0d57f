"""Writes to a tablet that cannot commit block the writes to healthy tables on its leader's server.

Trigger: a tserver returns after an outage and needs a copy of table "large", which --copy-rate
makes slow. A second tserver is stopped meanwhile, so "large" cannot commit until that copy ends.
Four clients each send one batch of 1 MB to it, time out after 2 s, and close. Table "other" has two
current replicas throughout.
Expected: a batch of 100 kB for "other" is written.
Observed: it is refused with "too many bytes of writes are in flight" until the copy ends.
--control leaves out the four writes to "large".
"""

import os
import sys
import time

import local_cluster
import pyarrow as pa
from machine_cluster import Cluster, wait_until

import nyala

SCHEMA = pa.schema([("key", pa.int64()), ("payload", pa.binary())])


def make_rows(row_count):
    return [{"key": key, "payload": os.urandom(1000)} for key in range(row_count)]


def create_single_tablet_table(client, name):
    return client.create_table(name, SCHEMA, ["key"], range_columns=["key"], range_splits=[])


def detect_violation(directory):
    cluster = Cluster(directory, tserver_flags=["--memory-limit=64MiB", "--copy-rate=100KiB"])
    client = cluster.initialize_cluster()
    large = create_single_tablet_table(client, "large")
    other = client.create_table("other", SCHEMA, ["key"], hash_buckets=6)
    busy = local_cluster.create_table(client, "busy", bucket_count=200)
    lagging = cluster.tservers[0]

    lagging.stop_process()
    large.upsert(make_rows(15_000))
    for _ in range(1500):  # The leaders drop the entries that the lagging server needs.
        busy.upsert([{"key": key, "value": key} for key in range(600)])
    client.drop_table("busy")
    lagging.start_process()
    assert wait_until(lambda: lagging.get_metric("copy_bytes_received_total") > 0, 30)
    other.upsert(make_rows(100))
    time.sleep(3)
    leader_address = large.list_tablets()[0]["leader"]
    next(
        server for server in cluster.tservers[1:] if server.address != leader_address
    ).stop_process()
    other.upsert(make_rows(100), timeout=20)
    print('with one server stopped, "other" accepts writes')

    large_clients = [cluster.connect_client() for _ in range(0 if "--control" in sys.argv else 4)]
    for large_client in large_clients:
        large_client.open_table("other").upsert(make_rows(1))
    for large_client in large_clients:
        try:
            large_client.open_table("large").upsert(make_rows(1000), timeout=2)
        except (nyala.OutcomeUnknown, nyala.Unavailable) as error:
            print('"large":', type(error).__name__)
        large_client.close()
    try:
        other.upsert(make_rows(100), timeout=40)
    except nyala.Error as error:
        print(f'"other": {type(error).__name__}: {error}')
        print(
            "write_bytes_in_flight:",
            [server.get_metric("write_bytes_in_flight") for server in cluster.tservers],
        )
        return True
    return False


local_cluster.run_reproduction(detect_violation)
