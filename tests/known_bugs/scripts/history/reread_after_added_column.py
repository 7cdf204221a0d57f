"""A Scan object cannot be read again after another client adds a column, and its tokens get that
column.

Trigger: scan = table.scan(timestamp=T) without a column list; read it; add a nullable column; read
it again. No fault.
Expected: the same rows ("the same rows each time that it is read"; "after any other
change of columns it gives the same values"), and tokens that together give the rows of `scan`.
Observed: nyala.Error "the table's columns have changed since the scan began", and the rows of
scan.to_tokens() have a column that scan.schema lacks.
With --control no column is added.
"""

import sys

import pyarrow as pa
from local_cluster import Cluster, create_table, insert_rows, run_reproduction

import nyala


def detect_violation(directory):
    cluster = Cluster(directory)
    client = cluster.initialize_cluster()
    table = create_table(client, bucket_count=2)
    scan = table.scan(timestamp=insert_rows(table, 0, 3).timestamp, ordered=True)
    expected_rows = scan.to_arrow().to_pylist()
    if "--control" not in sys.argv:
        cluster.connect_client().open_table("rows").alter(
            add_columns=[pa.field("note", pa.string())]
        )
    try:
        repeated_rows = scan.to_arrow().to_pylist()
    except nyala.Error as error:
        repeated_rows = repr(error)
    token_rows = sorted(
        (
            row
            for token in scan.to_tokens()
            for row in client.open_scan_token(token).to_arrow().to_pylist()
        ),
        key=lambda row: row["key"],
    )
    print(f"first read:  {expected_rows}\nsecond read: {repeated_rows}\ntokens:      {token_rows}")
    return repeated_rows != expected_rows or token_rows != expected_rows


run_reproduction(detect_violation)
