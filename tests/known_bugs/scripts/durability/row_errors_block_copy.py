"""Row errors push a tablet's checkpoint above the frame limit, so its copies fail.

Trigger: 13 clients each send, every 15 s, a batch of 200,000 new keys that lacks a column that is
not nullable. A tablet server is then lost, and a spare one is live. The tablet holds one row.
Expected: the replica is replaced.
Observed: the copies fail, and each attempt adds a checkpoint of 300 MB to the source's log.
--control sends batches of 20,000 keys. The script ends after four failed copies, to bound its disk
use.
"""

import subprocess
import sys
import threading
import time

import local_cluster
import pyarrow as pa
from fault_cluster import Cluster, call_or_describe_error, stop_servers
from local_cluster import wait_until

SCHEMA = pa.schema(
    [("key", pa.int32()), pa.field("destination_warehouse_code", pa.int8(), nullable=False)]
)
CLIENT_COUNT = 13


def get_directory_megabytes(directory):
    return int(
        subprocess.run(
            ["du", "-sm", "--exclude=reserve", directory], capture_output=True, text=True
        ).stdout.split()[0]
    )


def detect_violation(directory):
    cluster = Cluster(directory, repair_delay="3s", memory_limit="4GiB")
    table = cluster.initialize_cluster().create_table("rows", SCHEMA, ["key"], hash_buckets=1)
    table.insert([{"key": -1, "destination_warehouse_code": 1}])
    batch = pa.table(
        {"key": pa.array(range(20_000 if "--control" in sys.argv else 200_000), pa.int32())}
    )
    tables = [cluster.connect_client().open_table("rows") for _ in range(CLIENT_COUNT)]
    first_round = threading.Event()

    def write_repeatedly():
        while True:
            start_time = time.monotonic()
            for each in tables:
                call_or_describe_error(lambda each=each: each.upsert(batch, timeout=20))
            first_round.set()
            time.sleep(max(0, start_time + 15 - time.monotonic()))

    threading.Thread(target=write_repeatedly, daemon=True).start()
    assert first_round.wait(60)
    spare = cluster.add_tserver()
    spare.start_process("--log-level=debug")
    assert wait_until(spare.is_ready, 20)
    stop_servers(cluster.tservers[:1])
    start_time = time.monotonic()
    wait_until(
        lambda: (
            spare.get_metric("copies_installed_total")
            or spare.get_metric("copy_failures_total") >= 4
        ),
        90,
    )
    failures = [line for line in spare.log_path.read_text().splitlines() if "frame limit" in line]
    print(
        f"after {time.monotonic() - start_time:.0f} s: {len(failures)} copies have exceeded "
        f"the frame limit, and "
        f"the directories hold {get_directory_megabytes(directory)} MB",
        *failures[:1],
        sep="\n",
    )
    return bool(failures)


local_cluster.run_reproduction(detect_violation)
