"""Without masters, an idle client loses an altered table once 16 MiB of other tables were altered.

Trigger: five tables with 3.75 MiB of defaults each are altered after it, and all masters stop.
Expected: the tablet servers give the client the new description.
Observed: they have evicted it, and the client's write fails.
With --control, three such tables are altered.
"""

import signal
import time

import local_cluster
import pyarrow as pa
from local_cluster import IS_CONTROL

import nyala

DEFAULTS = {f"document_{index}": b"x" * 65536 for index in range(60)}


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, repair_delay="30s", memory_limit_mib=1024)
    client = cluster.initialize_cluster()
    table = local_cluster.create_table(client, bucket_count=3)
    idle_table = cluster.connect_client().open_table("rows")
    local_cluster.insert_rows(idle_table, 0, 100)
    table.alter(add_columns=[pa.field("note", pa.string())])
    for index in range(3 if IS_CONTROL else 5):
        local_cluster.create_table(client, f"other_{index}", bucket_count=3).alter(
            add_columns=[pa.field(name, pa.binary()) for name in DEFAULTS], defaults=DEFAULTS
        )
    time.sleep(2)
    local_cluster.stop_servers(cluster.masters, signal.SIGKILL)

    table.upsert([{"key": 1, "value": 2}], timeout=20)  # This client has the new schema.
    try:
        idle_table.upsert([{"key": 1, "value": 3}], timeout=20)
    except nyala.Error as error:
        print(error)
        return True
    return False


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
