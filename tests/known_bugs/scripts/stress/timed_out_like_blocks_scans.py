"""A costly LIKE scan keeps the workers after its timeout.

Trigger: a pattern with 2,000 wildcards is matched against cells of 4 MB.
Expected: the scan ends at its timeout.
Observed: scans of another table time out long afterwards.
With --control, the pattern has no `_`.
"""

import time

import local_cluster
import pyarrow as pa
import pyarrow.compute as pc
from local_cluster import IS_CONTROL

import nyala

SCHEMA = pa.schema([("key", pa.int64()), ("text", pa.string())])


def detect_violation(directory):
    client = local_cluster.Cluster(directory, memory_limit_mib=512).initialize_cluster()
    dumps = client.create_table("dumps", SCHEMA, ["key"], hash_buckets=6)
    for key in range(24):
        dumps.insert([{"key": key, "text": "0" * 4_000_000}])
    other_table = local_cluster.create_table(client, bucket_count=6)
    local_cluster.insert_rows(other_table, 0, 50)

    pattern = "%" + ("00" if IS_CONTROL else "0_") * 2000 + "X%"
    try:
        dumps.scan(filter=pc.match_like(pc.field("text"), pattern), timeout=2).count_rows()
    except (nyala.Unavailable, nyala.InvalidArgument) as error:
        print(f"the LIKE scan gives {error}")
    time.sleep(5)
    try:
        return other_table.scan(timeout=10).count_rows() != 50
    except nyala.Unavailable as error:
        print(f"the other scan gives {error}")
        return True


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
