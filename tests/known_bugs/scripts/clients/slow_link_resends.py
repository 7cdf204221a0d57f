"""On a slow client link, a large write or a scan transfers its data again and again until it fails.

Trigger: the cluster is healthy, and two clients have links that are shaped with tc tbf. One upserts
30 MB at 8 Mbit/s, which the link carries in 31 s. The other scans 15 MB at 3 Mbit/s, which takes 42
s. Both have the default timeout of 60 s.
Expected: both calls succeed.
Observed: the write raises OutcomeUnknown after it has sent twice its size. The scan raises
Unavailable without one row, after it has received more than the whole table. Attempts that share
the link time out after 5 s, and are repeated while their bytes are still being transferred.
With --control, the same links carry the same rows in calls of 1 MB, and one scan token at a time.
"""

import subprocess
import sys

import pyarrow as pa
from local_cluster import Cluster, Server, run_program, run_reproduction

PROGRAM = """
import os, sys, time
import nyala
import pyarrow as pa

client, mode, is_control = nyala.connect(sys.argv[1]), sys.argv[2], sys.argv[3] == "True"
table, row_count = client.open_table(mode), 0
start_time = time.monotonic()
try:
    if mode == "write":
        rows = pa.table({"key": range(30_000), "value": [os.urandom(1000) for _ in range(30_000)]})
        for batch in rows.to_batches(1000 if is_control else None):
            table.upsert(batch)
            row_count += batch.num_rows
    else:
        for scan in (map(client.open_scan_token, table.scan().to_tokens()) if is_control
                     else [table.scan()]):
            for batch in scan.to_batches():
                row_count += batch.num_rows
except (nyala.OutcomeUnknown, nyala.Unavailable) as error:
    print(f"{mode}: {error!r}")
    sys.exit(10)
finally:
    counters = next(line for line in open("/proc/net/dev") if "uplink" in line).split()
    print(f"{mode}: {row_count} rows in {time.monotonic() - start_time:.0f} s; "
          f"{int(counters[1]) / 1e6:.0f} MB received, {int(counters[9]) / 1e6:.0f} MB sent")
"""


def create_link(namespace, subnet, rate):
    for command in (
        f"ip netns add {namespace}",
        f"ip link add {namespace} type veth peer name uplink netns {namespace}",
        f"ip address add {subnet}.1/24 dev {namespace}",
        f"ip link set {namespace} up",
        f"ip -n {namespace} address add {subnet}.2/24 dev uplink",
        f"ip -n {namespace} link set uplink up",
        f"ip -n {namespace} route add default via {subnet}.1",
        f"tc qdisc add dev {namespace} root tbf rate {rate} burst 64kb latency 50ms",
        f"tc -n {namespace} qdisc add dev uplink root tbf rate {rate} burst 64kb latency 50ms",
    ):
        run_program(*command.split())


def detect_violation(directory):
    run_program("mount", "-t", "tmpfs", "none", "/run")
    create_link("write", "10.9.0", "8mbit")
    create_link("scan", "10.9.1", "3mbit")
    start_process = Server.start_process
    Server.address = property(lambda server: f"10.9.0.1:{server.port}")
    Server.start_process = lambda server: start_process(server, "--insecure")
    cluster = Cluster(directory)
    client = cluster.initialize_cluster()
    schema = pa.schema([("key", pa.int64()), ("value", pa.binary())])
    client.create_table("write", schema, ["key"], hash_buckets=24)
    table = client.create_table("scan", schema, ["key"], hash_buckets=12)
    table.insert([{"key": key, "value": b"x" * 1000} for key in range(15_000)])
    processes = [
        subprocess.Popen(
            [
                "ip",
                "netns",
                "exec",
                mode,
                sys.executable,
                "-c",
                PROGRAM,
                cluster.get_master_addresses(),
                mode,
                str("--control" in sys.argv),
            ]
        )
        for mode in ("write", "scan")
    ]
    exit_statuses = {process.wait(150) for process in processes}
    assert exit_statuses <= {0, 10}
    return 10 in exit_statuses


run_reproduction(detect_violation)
