"""A write's outcome stays unknown for good after a network outage of 45 s, far below 10 minutes.

Trigger: short-lived clients each upsert one batch into a table of 900 tablets, and close. Their
retry records exceed a twentieth of --memory-limit (256MiB here). Meanwhile the packets of one other
client are dropped for 45 s, with one increment in progress (timeout 120 s).
Expected: when the network returns, the increment gets a definite outcome, since a tablet keeps
retry records for 10 minutes.
Observed: OutcomeUnknown with can_retry false, "too old to be retried", after about 45 s.
--control runs 5 short-lived clients instead of 220, with the same outage.
"""

import subprocess
import sys
import time

import local_cluster
from machine_cluster import Cluster, drop_packets

import nyala

CLIENT_GROUP_ID = 6000
OUTAGE_SECONDS = 45


def run_increment(master_addresses):
    table = nyala.connect(master_addresses).open_table("counters")
    table.upsert([{"key": 1, "value": 0}])
    print("ready", flush=True)
    sys.stdin.readline()
    start_time = time.monotonic()
    try:
        table.increment([{"key": 1, "value": 1}], timeout=120)
        outcome = "applied"
    except nyala.OutcomeUnknown as error:
        outcome = f"unknown, can_retry={error.can_retry}: {error}"
    except nyala.Unavailable as error:
        outcome = f"not applied: {error}"
    print(f"after {time.monotonic() - start_time:.0f} s: {outcome}", flush=True)


def run_short_lived_clients(cluster, client_count):
    rows = [{"key": key, "value": 0} for key in range(4000)]
    for _ in range(client_count):
        client = cluster.connect_client()
        client.open_table("events").upsert(rows)
        client.close()


def detect_violation(directory):
    cluster = Cluster(directory, tserver_flags=["--memory-limit=256MiB"])
    client = cluster.initialize_cluster()
    local_cluster.create_table(client, "events", bucket_count=900)
    counters = local_cluster.create_table(client, "counters", bucket_count=2)
    writer = subprocess.Popen(
        [sys.executable, __file__, "--writer", cluster.master_addresses],
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        group=CLIENT_GROUP_ID,
    )
    assert writer.stdout.readline() == "ready\n"
    drop_packets([(CLIENT_GROUP_ID, server) for server in cluster.servers])
    outage_end_time = time.monotonic() + OUTAGE_SECONDS
    print(file=writer.stdin, flush=True)
    time.sleep(0.5)
    run_short_lived_clients(cluster, 5 if "--control" in sys.argv else 220)
    print("retry records:", [server.get_metric("retry_records") for server in cluster.tservers])
    time.sleep(max(outage_end_time - time.monotonic(), 0))
    drop_packets([])
    outcome = writer.stdout.readline()
    print(outcome, "counter:", counters.get({"key": 1}))
    print(
        "retry_budget_exceeded_total:",
        [server.get_metric("retry_budget_exceeded_total") for server in cluster.tservers],
    )
    return "can_retry=False" in outcome


if "--writer" in sys.argv:
    run_increment(sys.argv[-1])
else:
    local_cluster.run_reproduction(detect_violation)
