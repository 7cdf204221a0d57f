"""Servers with nearly empty disks stay `full` permanently, because nothing flushes their memtables.

Trigger: three tablet servers with default flags and 150 MiB disks receive 200 MB of highly
compressible rows.
Expected: the servers flush the rows, which take about 1 MB on disk, and all writes succeed.
Observed: the memtables' size makes the disks `full` with 0.7 MB stored, and they stay so.
With --control, --memory-limit=256MiB makes the servers flush earlier.
"""

import sys
import time

import local_cluster
import pyarrow as pa
import storage_cluster

import nyala

VALUE_BYTES = 200_000
ROW_COUNT = 1000
BATCH_ROW_COUNT = 20
RESUME_TIMEOUT = 60


def detect_violation(directory):
    storage_cluster.set_memory_limit("256MiB" if "--control" in sys.argv else None)
    cluster = local_cluster.Cluster(directory, repair_delay="30s")
    for server in cluster.tservers:
        storage_cluster.mount_tmpfs(server, 150)
    client = cluster.initialize_cluster()
    schema = pa.schema([("key", pa.int64()), ("value", pa.binary())])
    table = client.create_table("rows", schema, ["key"], hash_buckets=12)
    for first_key in range(0, ROW_COUNT, BATCH_ROW_COUNT):
        rows = [
            {"key": key, "value": str(key).encode().ljust(VALUE_BYTES)}
            for key in range(first_key, first_key + BATCH_ROW_COUNT)
        ]
        time.sleep(0.25)  # A server measures its space once per second.
        deadline = time.monotonic() + RESUME_TIMEOUT
        while True:
            try:
                table.upsert(rows, timeout=10)
                break
            except (nyala.Unavailable, nyala.OutcomeUnknown) as error:
                if time.monotonic() < deadline:
                    continue
                print(f"after {first_key} rows, no write succeeded for {RESUME_TIMEOUT} s: {error}")
                metrics = storage_cluster.get_metrics(cluster.tservers[0])
                print(
                    {
                        name: metrics[name]
                        for name in (
                            "disk_stored_bytes",
                            "disk_free_bytes",
                            "tablet_memtable_bytes",
                        )
                    }
                )
                return True
    return False


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
