"""A scan page that needs more than 5 s of CPU is restarted from its beginning, until the scan times
out on a healthy cluster.

Trigger: one aggregate with a filter of PATTERN_COUNT substrings over one tablet of 4 million rows.
No fault is injected.
Expected: the scan makes progress in short pages, and succeeds.
With --control, the same rows are in 64 tablets, so each page is short.
"""

import os
import sys
import time

import fault_cluster
import local_cluster
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

PATTERN_COUNT = int(os.environ.get("PATTERN_COUNT", 4000))
ROW_COUNT = 4_000_000


def reduce_to_tree(conditions):
    middle = len(conditions) // 2
    return (
        conditions[0]
        if middle == 0
        else reduce_to_tree(conditions[:middle]) | reduce_to_tree(conditions[middle:])
    )


def detect_violation(directory):
    cluster = fault_cluster.Cluster(directory, memory_limit="1GiB")
    client = cluster.initialize_cluster()
    table = client.create_table(
        "rows",
        pa.schema([("key", pa.int64()), ("text", pa.string())]),
        ["key"],
        hash_buckets=64 if "--control" in sys.argv else 1,
    )
    keys = pa.array(np.arange(ROW_COUNT))
    table.upsert(
        pa.table({"key": keys, "text": pc.multiply(keys, 1_234_567_891_011).cast(pa.string())})
    )
    condition = reduce_to_tree(
        [pc.match_substring(pc.field("text"), f"{index}x") for index in range(PATTERN_COUNT)]
    )
    start_time = time.monotonic()
    result = fault_cluster.call_or_describe_error(lambda: table.scan(filter=condition).count_rows())
    print(f"the scan after {time.monotonic() - start_time:.0f} s:", result)
    return isinstance(result, str)


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
