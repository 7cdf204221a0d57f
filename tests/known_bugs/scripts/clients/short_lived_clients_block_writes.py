"""A burst of short-lived clients makes a healthy cluster refuse the writes of every new client for
30 s.

Trigger: 60 jobs in turn connect, upsert 8,000 rows into a table of 2,000 tablets, and close their
client. Each write has a timeout of 20 s. The servers have --memory-limit=128MiB.
Expected: every write succeeds.
Observed: about the 45th raises Unavailable: "the retry records of other writers fill their memory
budget".
With --control, the jobs share one client.
"""

import sys

import pyarrow as pa
from local_cluster import Cluster, create_table, run_reproduction

import nyala


def detect_violation(directory):
    cluster = Cluster(directory)
    shared_client = cluster.initialize_cluster()
    create_table(shared_client, bucket_count=2000)
    rows = pa.table({"key": range(8000)})
    for job_index in range(60):
        with cluster.connect_client() as job_client:
            client = shared_client if "--control" in sys.argv else job_client
            try:
                client.open_table("rows").upsert(rows, timeout=20)
            except (nyala.Unavailable, nyala.OutcomeUnknown) as error:
                print(f"job {job_index}: {error!r}")
                return True
    return False


run_reproduction(detect_violation)
