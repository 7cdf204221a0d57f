"""A series of rows near the size limit takes a server past its memory limit.

Trigger: 70 rows of 5 MiB are written without a pause to servers with a --memory-limit of 64MiB.
Expected: the resident memory of each tablet server stays within that limit.
Observed: it peaks up to a tenth above it.
With --control, the rows have 300 KiB.
"""

import os

import local_cluster
import pyarrow as pa
from local_cluster import IS_CONTROL

MEMORY_LIMIT_MIB = 64
CELL_BYTES = 300 << 10 if IS_CONTROL else 5 << 20


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, memory_limit_mib=MEMORY_LIMIT_MIB)
    schema = pa.schema([("key", pa.int64()), ("payload", pa.binary())])
    table = cluster.initialize_cluster().create_table("rows", schema, ["key"])
    for key in range(70):
        table.upsert([{"key": key, "payload": os.urandom(CELL_BYTES)}])
    peaks_mib = [server.get_memory_mib() for server in cluster.tservers]
    print(f"peak resident MiB with a limit of {MEMORY_LIMIT_MIB}: {peaks_mib}")
    return max(peaks_mib) > MEMORY_LIMIT_MIB


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
