"""Without masters, an open handle of a table with rolling ranges cannot scan recent rows.

Trigger: a scan has no upper bound on the range column, and no master answers.
Expected: the tablets answer it, as for any other table.
Observed: Unavailable.
With --control, the table has no rolling ranges.
"""

import signal
import time
from datetime import UTC, datetime, timedelta

import local_cluster
import pyarrow as pa
import pyarrow.compute as pc
from local_cluster import IS_CONTROL

import nyala

SCHEMA = pa.schema([("id", pa.int64()), ("time", pa.timestamp("us", "UTC"))])


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, tserver_count=5, repair_delay="30s")
    policy = nyala.RollingRanges(timedelta(days=1), timedelta(days=7))
    options = {} if IS_CONTROL else {"range_columns": ["time"], "rolling_ranges": policy}
    table = cluster.initialize_cluster().create_table(
        "events", SCHEMA, ["id", "time"], hash_columns=["id"], hash_buckets=2, **options
    )
    row = {"id": 1, "time": datetime.now(UTC)}
    table.insert([row])
    is_recent = pc.field("time") >= row["time"] - timedelta(hours=1)
    assert table.scan(filter=is_recent).count_rows() == 1
    assert cluster.wait_until_healthy(60)
    local_cluster.stop_servers(cluster.masters, signal.SIGKILL)
    time.sleep(4)
    assert table.get(row)
    try:
        return table.scan(filter=is_recent, timeout=20).count_rows() != 1
    except nyala.Unavailable as error:
        print(error)
        return True


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
