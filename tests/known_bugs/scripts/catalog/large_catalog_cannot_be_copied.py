"""A catalog above 256 MiB cannot be listed, checked or copied to a master, even after its tables
are dropped.

Trigger: 68 tables are created, each with 3.8 MiB of column defaults, which is within the documented
limits. Then all of them are dropped, and a master is added. The run needs about 5 GB of disk and 2
GB of memory.
Expected: either a creation is refused, or list_tables, `nyala cluster check` and `nyala master add`
work.
Observed: the first two fail with "exceeds the frame limit". After the drops the cluster has no
table, but the new master never receives the catalog, because the records of the drops keep the
schemas.
--control creates 40 tables.
"""

import sys
import time

import pyarrow as pa
from catalog_cluster import Cluster, call_or_describe_error
from local_cluster import run_reproduction

DEFAULTS = {f"column{number}": "x" * 65_000 for number in range(62)}
SCHEMA = pa.schema([("key", pa.int64()), *((name, pa.string()) for name in DEFAULTS)])


def detect_violation(directory):
    cluster = Cluster(directory, tserver_count=3, master_count=1, memory_limit="1GiB")
    client = cluster.initialize_cluster()
    names = []
    for number in range(40 if "--control" in sys.argv else 68):
        result = call_or_describe_error(
            lambda number=number: client.create_table(
                f"table{number}", SCHEMA, ["key"], defaults=DEFAULTS, replication_factor=1
            )
        )
        if not isinstance(result, str):
            names.append(result.name)
    table_count = call_or_describe_error(lambda: len(client.list_tables()))
    print(f"{len(names)} tables were created, and list_tables gives: {table_count}")
    for name in names:
        client.drop_table(name)

    master = cluster.create_server("master")
    master.start_process()
    time.sleep(1)
    addition = cluster.run_command("master", "add", master.address, "--wait", "20", is_printed=True)
    return table_count != len(names) or addition.returncode != 0


run_reproduction(detect_violation)
