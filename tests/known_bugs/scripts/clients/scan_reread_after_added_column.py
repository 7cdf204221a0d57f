"""A Scan cannot be read again after a column is added, and its tokens have other columns than it
has.

Trigger: scan = table.scan() is read; a column is added; the same Scan is read again, and is split
into tokens.
Expected: the same rows as in the first read, from the Scan and from its tokens.
Observed: the second read raises nyala.Error, and the tokens give rows with one more column.
With --control, no column is added.
"""

import sys

import pyarrow as pa
from local_cluster import Cluster, create_table, insert_rows, run_reproduction

import nyala


def detect_violation(directory):
    client = Cluster(directory).initialize_cluster()
    table = create_table(client)
    insert_rows(table, 0, 100)
    scan = table.scan(ordered=True)
    expected = scan.to_arrow()
    if "--control" not in sys.argv:
        table.alter(add_columns=[pa.field("note", pa.string())])
    try:
        has_violation = scan.to_arrow() != expected
    except nyala.Error as error:
        print("the second read raised", repr(error))
        has_violation = True
    token_schema = client.open_scan_token(scan.to_tokens()[0]).schema
    print("columns of the scan:", scan.schema.names, "of its token:", token_schema.names)
    return has_violation or token_schema != scan.schema


run_reproduction(detect_violation)
