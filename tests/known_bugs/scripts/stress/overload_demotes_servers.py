"""An overload that all servers share demotes healthy servers, and slows the repair after
a silent loss.

Trigger: the customer's traffic (bulk writers, 2,000 small clients, 8 analysts) on 6 tablet servers
with 2,000 replicas each, which share too few CPUs. One server is paused for good. With --no-fault,
none is.
Expected: no survivor is demoted, and the only elections are those of the lost server's tablets.
Observed: the survivors demote each other for slow responses, and each demotion costs about 1,600
elections.
With --control, the load is a tenth of that.
"""

import json
import os
import subprocess
import sys

import local_cluster
from load_cluster import BIN_DIRECTORY, log_message, select_cpus

CPU_COUNT = int(os.environ.get("CPU_COUNT", 4))
ROWS_PER_SECOND = int(os.environ.get("ROWS_PER_SECOND", 400_000))
WORKLOAD = """
warmup = 3
duration = 30
cooldown = 1
recovery_timeout = 30
request_timeout = 10
allow_failed_requests = true
process_count = 2

[cluster]
tserver_count = 6
memory_limit = "1GiB"
repair_delay = 5

[tables.sensor_events]
kind = "events"
time_ranges = 10
hash_buckets = 380
late_fraction = 0.05
sensor_count = 1_000_000
writer_count = 45
row_share = 0.7
row_bytes = {row_bytes}

[tables.shipments]
kind = "shipments"
hash_buckets = 200
key_count = 5_000_000
update_fraction = 0.5
writer_count = 19
row_share = 0.3
row_bytes = {row_bytes}

[writers]
rows_per_second = {rows_per_second}

[small_clients]
table = "shipments"
count = 2_000
reads_per_second = {reads_per_second}
writes_per_second = {writes_per_second}

[analysts]
table = "sensor_events"
count = 8
interval = {scan_interval}
"""
FAULT = """
[[faults]]
action = "pause"
target = "tserver-0"
delay = 3
"""


def detect_violation(directory):
    divisor = 10 if "--control" in sys.argv else 1
    has_fault = "--no-fault" not in sys.argv
    workload_path, output_directory = directory / "workload.toml", directory / "output"
    workload_path.write_text(
        WORKLOAD.format(
            rows_per_second=ROWS_PER_SECOND // divisor,
            reads_per_second=2000 // divisor,
            writes_per_second=1000 // divisor,
            scan_interval=2 * divisor,
            row_bytes=200,
        )
        + (FAULT if has_fault else "")
    )
    os.sched_setaffinity(0, select_cpus(CPU_COUNT))
    run = subprocess.run(
        [BIN_DIRECTORY / "nyala", "bench", "run", workload_path, "--output", output_directory],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=240,
    )
    if not (output_directory / "result.json").exists():
        raise RuntimeError(f"the benchmark wrote no result: {run.stdout[-2000:]}")
    result = json.loads((output_directory / "result.json").read_text())
    demotions = sorted(
        f"{line[11:23]} {path.stem}: {line.split('leaderships: ')[1][:60]}"
        for path in (output_directory / "cluster").glob("tserver-*.log")
        for line in path.read_text().splitlines()
        if "gives up its leaderships: " in line and not (has_fault and path.stem == "tserver-0")
    )
    print(*demotions, sep="\n")
    is_repair_unfinished = "did not recover within recovery_timeout" in run.stdout
    log_message(
        f"demotions of healthy servers: {len(demotions)}, elections: "
        f"{result['servers']['election_count']:.0f}, "
        f"repair unfinished after 30 s: {is_repair_unfinished}, wrong answers: "
        f"{result['violations']}"
    )
    return len(demotions) > 0 or is_repair_unfinished


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
