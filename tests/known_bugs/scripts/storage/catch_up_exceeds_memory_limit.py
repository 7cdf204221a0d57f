"""A follower that catches up on compressible rows takes several times its --memory-limit.

Trigger: a tablet server is down while 2 GiB of repetitive JSON rows are written, and then starts
again.
Expected: its resident memory stays within --memory-limit, like that of the two other servers.
With --control, the server stays up during the writes. --random writes incompressible rows instead
(512 MiB).
"""

import json
import os
import sys

import fault_cluster
import local_cluster
import pyarrow as pa

MEMORY_LIMIT_MIB = int(os.environ.get("MEMORY_LIMIT_MIB", 256))
READING_COUNT = int(os.environ.get("READING_COUNT", 1000))
BATCH_BYTES = 4 << 20


def get_peak_resident_mib(server):
    with open(f"/proc/{server.process.pid}/status") as status_file:
        return next(int(line.split()[1]) >> 10 for line in status_file if line.startswith("VmHWM"))


def create_value():
    if "--random" in sys.argv:
        return os.urandom(1500).hex()
    return json.dumps({"id": os.urandom(8).hex(), "readings": [0] * READING_COUNT})


def detect_violation(directory):
    cluster = fault_cluster.Cluster(directory, memory_limit=f"{MEMORY_LIMIT_MIB}MiB")
    client = cluster.initialize_cluster()
    table = client.create_table(
        "rows", pa.schema([("key", pa.int64()), ("value", pa.string())]), ["key"], hash_buckets=6
    )
    stopped_servers = [] if "--control" in sys.argv else cluster.tservers[:1]
    fault_cluster.stop_servers(stopped_servers)
    values = pa.array([create_value() for _ in range(BATCH_BYTES // len(create_value()))])
    for index in range(128 if "--random" in sys.argv else 512):
        table.upsert(
            pa.table(
                {"key": range(index * len(values), (index + 1) * len(values)), "value": values}
            )
        )
    fault_cluster.start_servers(stopped_servers)
    cluster.run_command("cluster", "check", "--wait", "60").check_returncode()
    peaks = [get_peak_resident_mib(server) for server in cluster.tservers]
    print(f"peak resident MiB with a limit of {MEMORY_LIMIT_MIB}: {peaks}")
    return max(peaks) > MEMORY_LIMIT_MIB


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
