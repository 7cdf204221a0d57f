"""Uploads over one slow link stall the bulk writes of all other clients.

Trigger: 200 clients send batches of 9 MB over a link of 20 Mbit/s.
Expected: another client's batches of 2 MB are unaffected.
Observed: they take over 5 s.
With --control, those clients send nothing.
"""

import subprocess
import sys
import time

import local_cluster
import pyarrow as pa
from local_cluster import IS_CONTROL

import nyala

SLOW_GROUP_ID = 4000
SCHEMA = pa.schema([("key", pa.int64()), ("value", pa.binary())])
SLOW_PROGRAM = """
import contextlib, os, sys, threading, nyala, pyarrow as pa
tables = [nyala.connect(sys.argv[1]).open_table("remote") for _ in range(200)]
keys = range(int(sys.argv[2]))
batch = pa.table({"key": keys, "value": [os.urandom(1000) for _ in keys]}, schema=tables[0].schema)
print("ready", flush=True)
sys.stdin.readline()

def upload_batch(table):
    with contextlib.suppress(nyala.Error):
        table.upsert(batch, timeout=600)

for table in tables:
    threading.Thread(target=upload_batch, args=[table]).start()
"""


def limit_slow_link():
    """Packets of SLOW_GROUP_ID share 20 Mbit/s. None is dropped, and no others are limited."""
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb default 1",
        "tc class add dev lo parent 1: classid 1:1 htb rate 20gbit",
        "tc class add dev lo parent 1: classid 1:2 htb rate 20mbit",
        "tc qdisc add dev lo parent 1:2 pfifo limit 100000",
        "nft add table inet link",
        "nft add chain inet link output { type filter hook output priority 0 ; }",
        f"nft add rule inet link output meta skgid {SLOW_GROUP_ID} meta priority set 1:2",
    ):
        local_cluster.run_program(*command.split())


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, repair_delay="30s", memory_limit_mib=256)
    client = cluster.initialize_cluster()
    client.create_table("remote", SCHEMA, ["key"], hash_buckets=3)
    table = client.create_table("local", SCHEMA, ["key"], hash_buckets=3)
    batch = [{"key": key, "value": b"%01000d" % key} for key in range(2000)]
    arguments = [cluster.get_master_addresses(), "0" if IS_CONTROL else "9000"]
    process = subprocess.Popen(
        [sys.executable, "-c", SLOW_PROGRAM, *arguments],
        group=SLOW_GROUP_ID,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    assert process.stdout.readline() == b"ready\n"
    limit_slow_link()
    process.stdin.close()

    deadline = time.monotonic() + 45
    while time.monotonic() < deadline:
        try:
            table.upsert(batch, timeout=5)
        except nyala.Error as error:
            print(error)
            return True
        time.sleep(0.2)
    return False


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
