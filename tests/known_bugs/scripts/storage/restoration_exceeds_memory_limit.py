"""While a corrupt replica is restored in place, its server holds every new write of the tablet in
memory.

Trigger: one extent file of a 60 MB tablet is damaged on a server with --memory-limit=128MiB. The
copy takes 30 s (--copy-rate=2MB stands for a larger tablet), and a client writes 15 MB/s to the
tablet meanwhile.
Expected: the server's resident memory stays within its limit.
Observed: it grows by every written byte, to over three times the limit. With --control, nothing is
damaged.
"""

import os
import sys
import time
from datetime import timedelta
from pathlib import Path

import local_cluster
import pyarrow as pa
import storage_cluster

MEMORY_LIMIT_MIB = 128
BATCHES_PER_SECOND = 15
LOAD_DURATION = 45


def get_peak_memory_mib(server):
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def detect_violation(directory):
    storage_cluster.set_memory_limit(f"{MEMORY_LIMIT_MIB}MiB")
    cluster = local_cluster.Cluster(directory, repair_delay="30s")
    victim = cluster.tservers[0]
    client = cluster.initialize_cluster()
    schema = pa.schema([("key", pa.int64()), ("value", pa.binary())])
    table = client.create_table("rows", schema, ["key"], history_retention=timedelta(seconds=1))

    def write_batch(first_key):
        table.upsert(
            [{"key": key, "value": os.urandom(1000)} for key in range(first_key, first_key + 1000)]
        )

    for first_key in range(0, 60_000, 1000):
        write_batch(first_key)
    time.sleep(2)
    local_cluster.stop_servers([victim])
    if "--control" not in sys.argv:
        os.truncate(max(storage_cluster.list_extent_files(victim), key=os.path.getsize), 1000)
    victim.start_process("--copy-rate=2MB")
    assert local_cluster.wait_until(lambda: victim.get_readiness()[0] == 200, 30)

    deadline = time.monotonic() + LOAD_DURATION
    while time.monotonic() < deadline:
        next_batch_time = time.monotonic() + 1 / BATCHES_PER_SECOND
        write_batch(0)
        time.sleep(max(0, next_batch_time - time.monotonic()))
    print(
        "peak resident MiB:",
        {server.name: get_peak_memory_mib(server) for server in cluster.tservers},
    )
    return get_peak_memory_mib(victim) > 1.25 * MEMORY_LIMIT_MIB


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
