"""With short-lived clients in the cluster, a write loses its outcome after 30 s, not after 10
minutes.

Trigger: one job per second connects, upserts 5,000 rows into a table of 2,000 tablets, and closes
its client. Meanwhile the link of another client drops all packets for 45 s, during one increment.
Expected: the increment succeeds when the link returns, since retry records are kept for 10 minutes.
Observed: OutcomeUnknown with can_retry False: "too old to be retried".
With --control, the jobs share one client.
"""

import subprocess
import sys
import time

import pyarrow as pa
from local_cluster import Cluster, create_table, insert_rows, run_program, run_reproduction

OUTAGE_SECONDS, GROUP_ID = 45, 4321
PROGRAM = """
import sys
import nyala

table = nyala.connect(sys.argv[1]).open_table("counters")
table.update([{"key": 0, "value": 0}])
print("ready", flush=True)
sys.stdin.readline()
try:
    table.increment([{"key": 0, "value": 1}], timeout=120)
except nyala.OutcomeUnknown as error:
    print(f"{error!r}, can_retry={error.can_retry}", file=sys.stderr)
    sys.exit(2 if error.can_retry else 10)
"""


def detect_violation(directory):
    cluster = Cluster(directory)
    shared_client = cluster.initialize_cluster()
    create_table(shared_client, "events", bucket_count=2000)
    counters = create_table(shared_client, "counters", bucket_count=1)
    insert_rows(counters, 0, 1)
    rows = pa.table({"key": range(5000)})

    def run_job():
        if "--control" in sys.argv:
            shared_client.open_table("events").upsert(rows)
        else:
            with cluster.connect_client() as client:
                client.open_table("events").upsert(rows)

    process = subprocess.Popen(
        [sys.executable, "-c", PROGRAM, cluster.get_master_addresses()],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        group=GROUP_ID,
    )
    process.stdout.readline()
    run_program(
        "nft",
        "table inet outage { chain output { type filter hook output priority 0; "
        f"meta skgid {GROUP_ID} drop; }}; }}",
    )
    process.stdin.close()
    deadline = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < deadline:
        job_start_time = time.monotonic()
        run_job()
        time.sleep(max(job_start_time + 1 - time.monotonic(), 0))
    run_program("nft", "delete table inet outage")
    exit_status = process.wait(90)
    assert exit_status in (0, 10)
    print("the counter is", counters.get({"key": 0})["value"])
    return exit_status == 10


run_reproduction(detect_violation)
