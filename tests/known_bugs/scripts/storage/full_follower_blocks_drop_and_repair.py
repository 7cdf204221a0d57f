"""With one full and one dead server, reads, drops and repair stop, although two of three replicas
are up.

Trigger: one tablet server's disk becomes `full`, and writes continue on the two others. One of
those then dies.
Expected: elections, reads and drops work on full disks, and everything resumes once servers are
added.
With --control, no row is written while the disk is full, so the full server does not lag.
"""

import os
import sys
import time

import fault_cluster
import local_cluster
import pyarrow as pa
import storage_cluster
from fault_cluster import call_or_describe_error


def detect_violation(directory):
    cluster = fault_cluster.Cluster(directory, repair_delay="3s")
    full_server = cluster.tservers[0]
    storage_cluster.mount_tmpfs(full_server, 200)
    client = cluster.initialize_cluster(settle_seconds=4)
    schema = pa.schema([("key", pa.int64()), ("value", pa.binary())])
    tables = [
        client.create_table(name, schema, ["key"], hash_buckets=4) for name in ("kept", "dropped")
    ]

    def write_rows(row_count):
        for table in tables:
            table.upsert([{"key": key, "value": os.urandom(10_000)} for key in range(row_count)])

    write_rows(100)
    disk = os.statvfs(full_server.data_directory)
    local_cluster.run_program(
        "fallocate",
        "--length",
        disk.f_bavail * disk.f_frsize - (4 << 20),
        full_server.data_directory / "filler",
    )
    assert local_cluster.wait_until(lambda: full_server.get_metric("disk_is_full"), 10)
    time.sleep(2)
    if "--control" not in sys.argv:
        write_rows(4000)
    fault_cluster.stop_servers(cluster.tservers[1:2])
    fault_cluster.start_servers([cluster.add_tserver(), cluster.add_tserver()])
    time.sleep(20)
    results = {
        "get": call_or_describe_error(
            lambda: len(tables[0].get_many([{"key": key} for key in range(100)], timeout=5))
        ),
        "scan": call_or_describe_error(lambda: tables[0].scan(timeout=5).count_rows()),
        "write": call_or_describe_error(
            lambda: tables[0].upsert([{"key": key} for key in range(100)], timeout=5)
        ),
        "drop": call_or_describe_error(lambda: client.drop_table("dropped", timeout=10)),
    }
    print(*results.items(), sep="\n")
    print(
        *(
            line
            for line in cluster.run_command("cluster", "check").stdout.splitlines()
            if line.startswith(("- ", "Error"))
        ),
        sep="\n",
    )
    return any(isinstance(result, str) for result in results.values())


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
