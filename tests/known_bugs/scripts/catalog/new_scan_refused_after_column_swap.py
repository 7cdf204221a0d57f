"""A scan without a timestamp fails as if it were older than an alteration that has already
returned.

Trigger: a column is dropped and added again under its name (or two columns exchange their names).
Afterwards a new client counts the rows of a key interval that no range of the table holds.
Expected: 0 rows.
Observed: "the name 'value' has passed to another column since timestamp ...". The scan needs no
tablet, so it takes the timestamp at which the alteration was published, which precedes the recorded
end of the alteration.
--control adds a column with another name.
"""

import sys
import time

import pyarrow as pa
import pyarrow.compute as pc
from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import SCHEMA, run_reproduction


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=3)
    table = cluster.initialize_cluster().create_table(
        "rows", SCHEMA, ["key"], range_columns=["key"], ranges=[(0, 100)]
    )
    name = "other" if "--control" in sys.argv else "value"
    table.alter(drop_columns=["value"], add_columns=[pa.field(name, pa.string())])
    time.sleep(3)
    table = cluster.connect_client().open_table("rows")
    condition = (pc.field("key") >= 500) & (pc.field(name) == "a")
    result = call_or_describe_error(lambda: table.scan(filter=condition).count_rows())
    print("count_rows:", result)
    return result != 0


run_reproduction(detect_violation)
