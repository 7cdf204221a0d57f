"""SQL with ORDER BY fails if 8,192 consecutive rows hold over 2 GiB in one column.

Trigger: each row has a cell of 270 KiB. The client needs several GiB of memory for the sort.
Expected: the query returns all rows.
Observed: it fails.
With --control, each cell has 200 KiB.
"""

import local_cluster
import pyarrow as pa
from local_cluster import IS_CONTROL

import nyala

ROW_COUNT = 8400
CELL_BYTES = (200 if IS_CONTROL else 270) << 10


def detect_violation(directory):
    client = local_cluster.Cluster(
        directory, tserver_count=1, memory_limit_mib=512
    ).initialize_cluster()
    schema = pa.schema([("id", pa.int64()), ("photo", pa.binary())])
    table = client.create_table("deliveries", schema, ["id"], hash_buckets=3, replication_factor=1)
    photos = pa.array([b"x" * CELL_BYTES] * 20)
    with table.writer() as writer:
        for first_id in range(0, ROW_COUNT, len(photos)):
            writer.upsert(
                pa.table({"id": range(first_id, first_id + len(photos)), "photo": photos})
            )
    try:
        batches = client.sql("SELECT * FROM deliveries ORDER BY id")
        return sum(batch.num_rows for batch in batches) != ROW_COUNT
    except (nyala.Error, pa.ArrowException, OSError) as error:
        print(str(error)[:300])
        return True


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
