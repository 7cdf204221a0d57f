"""A stale client's large batch is rejected because of its size after columns are added.

Trigger: another client adds 60 decimal columns to a narrow table. A client that opened the table
earlier upserts 200,000 valid rows.
Expected: the write is encoded again with the new schema and split, so every row is applied.
Observed: RowErrors with INVALID_VALUE for nearly all rows: "the write has 99147816 bytes for one
tablet, more than the limit of 67108864".
With --control, the writing client calls refresh() first.
"""

import sys

import pyarrow as pa
from local_cluster import Cluster, create_table, run_reproduction

import nyala

ROW_COUNT = 200_000


def detect_violation(directory):
    cluster = Cluster(directory)
    table = create_table(cluster.initialize_cluster(), bucket_count=2)
    stale_table = cluster.connect_client().open_table("rows")
    table.alter(
        add_columns=[pa.field(f"charge{index}", pa.decimal128(20, 2)) for index in range(60)]
    )
    if "--control" in sys.argv:
        stale_table.refresh()
    try:
        stale_table.upsert(pa.table({"key": range(ROW_COUNT)}), timeout=120)
    except (nyala.RowErrors, nyala.InvalidArgument) as error:
        print(f"{type(error).__name__}: {error}"[:200])
    row_count = table.scan().count_rows()
    print(f"{row_count} of {ROW_COUNT} rows are stored")
    return row_count != ROW_COUNT


run_reproduction(detect_violation)
