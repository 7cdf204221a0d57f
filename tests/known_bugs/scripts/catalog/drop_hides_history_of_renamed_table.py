"""Dropping one table hides the history of another that is renamed meanwhile.

Trigger: a table gets an unused name while a large table is being dropped.
Expected: its earlier snapshots stay readable.
Observed: they are refused.
With --control, the drop ends before the rename.
"""

import threading
import time

import local_cluster
from local_cluster import IS_CONTROL

import nyala


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, repair_delay="30s", memory_limit_mib=1024)
    client = cluster.initialize_cluster()
    table = local_cluster.create_table(client, "kept", bucket_count=1)
    timestamp = local_cluster.insert_rows(table, 0, 1).timestamp
    for attempt_index in range(5):
        local_cluster.create_table(client, "large", bucket_count=6000)
        dropper = threading.Thread(target=cluster.connect_client().drop_table, args=["large"])
        dropper.start()
        if IS_CONTROL:
            dropper.join()
        while "large" in client.list_tables():
            pass
        name = f"unused_{attempt_index}"
        table.alter(new_name=name)
        dropper.join()
        time.sleep(1)
        renamed_table = cluster.connect_client().open_table(name)
        try:
            assert renamed_table.scan(timestamp=timestamp).count_rows() == 1
        except nyala.Error as error:
            print(error)
            return True
    return False


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
