"""A scan token with a filter that the client evaluates cannot be opened after a column is renamed.

Trigger: tokens are created from table.scan(["key"], filter=pc.field("value") + 1 > 50). The column
`key` is renamed to the unused name `id`, and the tokens are opened.
Expected: the same values, since the name has not passed to another column.
Observed: KeyError, which is not a nyala.Error. Tokens with a filter that the servers evaluate work.
With --control, the filter is pc.field("value") > 49.
"""

import sys

import pyarrow.compute as pc
from local_cluster import Cluster, create_table, insert_rows, run_reproduction


def detect_violation(directory):
    client = Cluster(directory).initialize_cluster()
    table = create_table(client)
    insert_rows(table, 0, 100)
    expression = pc.field("value") > 49 if "--control" in sys.argv else pc.field("value") + 1 > 50
    tokens = table.scan(["key"], expression).to_tokens()
    table.alter(rename_columns={"key": "id"})
    try:
        keys = [
            key
            for token in tokens
            for key in client.open_scan_token(token).to_arrow()[0].to_pylist()
        ]
    except Exception as error:
        print("raised", repr(error))
        return True
    return sorted(keys) != list(range(50, 100))


run_reproduction(detect_violation)
