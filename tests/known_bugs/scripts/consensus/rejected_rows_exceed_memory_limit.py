"""The messages of rejected rows stay in every replica's memory, beyond --memory-limit.

Trigger: one client upserts 3 million new keys without a column that is not nullable, into 64
tablets, and gets RowErrors. Its requests have at most 4 MiB each.
Expected: the resident memory of each tserver stays within --memory-limit (256MiB).
Observed: it peaks at 350 to 460 MiB on all three, and stays above the limit after the call has
returned.
--control includes the column, so the rows are accepted.
"""

import sys

import local_cluster
import pyarrow as pa
from machine_cluster import Cluster

import nyala

ROW_COUNT = 3_000_000
MEMORY_LIMIT_MIB = 256
SCHEMA = pa.schema(
    [("key", pa.int64()), pa.field("city", pa.string(), nullable=False), ("weight", pa.int32())]
)


def get_memory_mib(server, field_name):
    with open(f"/proc/{server.process.pid}/status") as status_file:
        return next(
            int(line.split()[1]) // 1024 for line in status_file if line.startswith(field_name)
        )


def detect_violation(directory):
    cluster = Cluster(directory, tserver_flags=[f"--memory-limit={MEMORY_LIMIT_MIB}MiB"])
    table = cluster.initialize_cluster().create_table("shipments", SCHEMA, ["key"], hash_buckets=64)
    columns = {
        "key": pa.array(range(ROW_COUNT)),
        "weight": pa.repeat(pa.scalar(1, pa.int32()), ROW_COUNT),
    }
    if "--control" in sys.argv:
        columns["city"] = pa.repeat("Oslo", ROW_COUNT)
    try:
        table.upsert(pa.table(columns), timeout=120)
    except nyala.RowErrors as error:
        print(len(error.errors), "rows are rejected")
    peaks = [get_memory_mib(server, "VmHWM") for server in cluster.tservers]
    print(
        "peak MiB:", peaks, "now:", [get_memory_mib(server, "VmRSS") for server in cluster.tservers]
    )
    return max(peaks) > MEMORY_LIMIT_MIB


local_cluster.run_reproduction(detect_violation)
