"""A tablet server aborts when the kernel refuses to start one more worker thread.

Trigger: a limit of 8 threads, which suffices for the start and for writes, and then scans.
Expected: the server continues with the threads that it has.
Observed: it aborts.
With --control, there is no limit.
"""

import os
import shutil

import local_cluster
import numpy as np
import pyarrow as pa
from local_cluster import IS_CONTROL

USER_ID = 54321  # RLIMIT_NPROC does not apply to root.


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, memory_limit_mib=512, thread_count=8)
    server = cluster.tservers[0]
    directory.chmod(0o755)
    server.data_directory.mkdir()
    os.chown(server.data_directory, USER_ID, USER_ID)
    server.executable = shutil.copy(server.executable.resolve(), directory)
    server.start_process(
        command_prefix=[] if IS_CONTROL else ["prlimit", "--nproc=8"], user=USER_ID
    )
    table = local_cluster.create_table(cluster.initialize_cluster(), bucket_count=48)
    for first_key in range(0, 3_000_000, 100_000):
        keys = np.arange(first_key, first_key + 100_000)
        table.upsert(pa.table({"key": keys, "value": keys}))
        table.scan().count_rows()
        if server.process.poll() is not None:
            print(server.log_path.read_text()[-300:])
            return True
    return False


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
