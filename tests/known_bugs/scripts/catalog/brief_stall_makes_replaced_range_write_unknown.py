"""A stall of 30 ms makes a write that begins after its range was replaced permanently unknown.

Trigger: one client replaces a range. Within 2 s of its own last write, a second one writes to it
while one tablet server is paused for 10 to 60 ms.
Expected: the write is applied to the new range.
Observed: OutcomeUnknown with can_retry false, in some rounds.
--control omits the pause.
"""

import signal
import sys
import threading
import time

import local_cluster
import pyarrow as pa

import nyala


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, tserver_count=4)
    schema = pa.schema([("key", pa.int64()), ("text", pa.string())])
    table = cluster.initialize_cluster().create_table(
        "rows", schema, ["key"], hash_buckets=4, range_columns=["key"], ranges=[(0, 30), (30, 60)]
    )
    stale_table = cluster.connect_client().open_table("rows")
    deadline, round_count, unknown_sizes = time.monotonic() + 30, 0, []
    while time.monotonic() < deadline and len(unknown_sizes) < 5:
        round_count += 1
        for _ in range(10):
            stale_table.upsert([{"key": key} for key in range(60)])
        table.alter(drop_ranges=[(0, 30)], add_ranges=[(0, 30, 1 + round_count % 4)])
        time.sleep([0, 0.05, 0.3][round_count % 3])
        text_size = 200_000 if round_count % 5 < 2 else 10
        pause_seconds = [0.01, 0.03, 0.06][round_count // 4 % 3]
        process = cluster.tservers[round_count % 4].process
        if "--control" not in sys.argv:
            process.send_signal(signal.SIGSTOP)
        threading.Timer(pause_seconds, process.send_signal, [signal.SIGCONT]).start()
        try:
            stale_table.upsert([{"key": key, "text": "c" * text_size} for key in range(30)])
        except nyala.OutcomeUnknown as error:
            print(
                f"pause {pause_seconds} s, {text_size} bytes, can_retry={error.can_retry}: {error}"
            )
            unknown_sizes += [] if error.can_retry else [text_size]
    print(f"{len(unknown_sizes)} permanently unknown outcomes in {round_count} rounds")
    return bool(unknown_sizes)


local_cluster.run_reproduction(detect_violation)
