"""An ordered scan holds a page of each hash bucket in the client, whatever its limit.

Trigger: the first 1,000 rows of 1 KiB are read in key order from 1,000 buckets.
Expected: the client holds about 64 MiB.
Observed: it holds most of the table.
With --control, it reads all rows in any order.
"""

import subprocess
import sys

import local_cluster
import numpy as np
import pyarrow as pa

ROW_COUNT = 1_000_000
BATCH_ROW_COUNT = 10_000
MAX_GROWTH_MIB = 4 * 64
CLIENT_PROGRAM = """
import sys, nyala, pyarrow

def get_peak_mib():
    lines = open("/proc/self/status")
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))

table = nyala.connect(sys.argv[1]).open_table("events")
table.scan(limit=1).to_arrow()
start_mib = get_peak_mib()
scan = table.scan() if "--control" in sys.argv else table.scan(ordered=True, limit=1000)
for _ in scan.to_batches():
    pass
print(get_peak_mib() - start_mib)
"""


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, repair_delay="30s", memory_limit_mib=256)
    schema = pa.schema([("key", pa.int64()), ("payload", pa.binary())])
    table = cluster.initialize_cluster().create_table("events", schema, ["key"], hash_buckets=1000)
    payloads = pa.array([b"%08d" % index * 128 for index in range(BATCH_ROW_COUNT)])
    with table.writer() as writer:
        for first_key in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            keys = np.arange(first_key, first_key + BATCH_ROW_COUNT)
            writer.upsert(pa.table({"key": keys, "payload": payloads}))
    arguments = [cluster.get_master_addresses(), *sys.argv[1:]]
    growth_mib = int(subprocess.check_output([sys.executable, "-c", CLIENT_PROGRAM, *arguments]))
    print(f"the scan raised the client's peak memory by {growth_mib} MiB")
    return growth_mib > MAX_GROWTH_MIB


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
