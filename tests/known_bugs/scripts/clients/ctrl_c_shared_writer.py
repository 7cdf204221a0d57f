"""Ctrl-C does not interrupt a write on a Writer that several threads share.

Trigger: the tablet servers are paused, so the writer's window is full. The main thread and three
daemon threads write through it. SIGINT arrives after the first writes have timed out.
Expected: KeyboardInterrupt within about 50 ms.
Observed: the main thread ignores it until other writes time out, a whole timeout or more later.
With --control, only the main thread writes.
"""

import signal
import subprocess
import sys
import time

from local_cluster import Cluster, create_table, run_reproduction

RUN_COUNT, TIMEOUT_SECONDS = 4, 10
PROGRAM = f"""
import os, sys, threading
import nyala
import pyarrow as pa

table = nyala.connect(sys.argv[1]).open_table("rows")
writer = table.writer(max_pending_bytes=1)
rows = pa.table({{"key": range(100_000)}})

def write_rows():
    while True:
        writer.upsert(rows, timeout={TIMEOUT_SECONDS})

print("ready", flush=True)
sys.stdin.readline()
writer.upsert(rows, timeout=1)
for _ in range(0 if sys.argv[2] == "True" else 3):
    threading.Thread(target=write_rows, daemon=True).start()
try:
    write_rows()
except KeyboardInterrupt:
    os._exit(0)
"""


def send_signal(servers, signal_number):
    for server in servers:
        server.process.send_signal(signal_number)


def detect_violation(directory):
    cluster = Cluster(directory)
    create_table(cluster.initialize_cluster())
    command = [
        sys.executable,
        "-c",
        PROGRAM,
        cluster.get_master_addresses(),
        str("--control" in sys.argv),
    ]
    processes = [
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for _ in range(RUN_COUNT)
    ]
    for process in processes:
        process.stdout.readline()
    send_signal(cluster.tservers, signal.SIGSTOP)
    for process in processes:
        process.stdin.close()
    time.sleep(2)
    for process in processes:
        process.send_signal(signal.SIGINT)
    time.sleep(5)
    blocked_count = sum(process.poll() is None for process in processes)
    print(f"{blocked_count} of {RUN_COUNT} processes still blocked 5 s after SIGINT")
    return blocked_count > 0


run_reproduction(detect_violation)
