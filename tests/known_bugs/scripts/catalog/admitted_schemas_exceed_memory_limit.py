"""The master admits empty wide tables until idle tablet servers exceed --memory-limit.

Trigger: up to 1,500 tables of 1,000 columns are created.
Expected: the master refuses a table before the servers exceed their limit.
Observed: idle servers hold far more than the limit.
With --control, the tables have 10 columns.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import local_cluster
import pyarrow as pa
from local_cluster import IS_CONTROL

import nyala

SCHEMA = pa.schema([(f"c{index}", pa.int64()) for index in range(10 if IS_CONTROL else 1000)])


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, repair_delay="30s")
    client = cluster.initialize_cluster()

    def try_create_table(index):
        try:
            client.create_table(f"table_{index}", SCHEMA, ["c0"])
        except nyala.Error as error:
            assert "--memory-limit" in str(error), error
            return False
        return True

    with ThreadPoolExecutor(4) as executor:
        table_count = sum(executor.map(try_create_table, range(1500)))
    time.sleep(10)
    sizes_mib = [server.get_memory_mib("VmRSS") for server in cluster.tservers]
    print(f"with {table_count} tables, the idle servers hold {sizes_mib} MiB")
    return max(sizes_mib) > cluster.memory_limit_mib


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
