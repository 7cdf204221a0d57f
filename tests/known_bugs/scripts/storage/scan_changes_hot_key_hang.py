"""scan_changes never returns if one key was written often in the interval.

Trigger: one row with a key of KEY_BYTES bytes is updated UPDATE_COUNT times, so that the versions
of its key exceed a scan page plus 32 MiB. No fault is injected, and all settings are the defaults.
Expected: scan_changes returns the last state of that row.
Observed: the server returns an empty page whose resume key equals its start key, and the client
repeats the request forever; its timeout does not end the scan. With --control, the updates are
spread over 1,000 keys.
"""

import os
import sys
import threading
import time

import local_cluster
import pyarrow as pa
import storage_cluster

KEY_BYTES = int(os.environ.get("KEY_BYTES", 1000))
UPDATE_COUNT = int(os.environ.get("UPDATE_COUNT", 40_000))
SCAN_TIMEOUT = 10
HANG_TIMEOUT = 45


def detect_violation(directory):
    storage_cluster.set_memory_limit(None)
    cluster = local_cluster.Cluster(directory)
    client = cluster.initialize_cluster()
    table = client.create_table(
        "rows", pa.schema([("key", pa.string()), ("value", pa.int64())]), ["key"]
    )
    key_count = 1000 if "--control" in sys.argv else 1
    start_timestamp = table.get_snapshot_timestamp()
    for value in range(UPDATE_COUNT):
        table.upsert([{"key": str(value % key_count).rjust(KEY_BYTES, "k"), "value": value}])
    assert table.scan().count_rows() == key_count

    def count_scan_requests():
        return sum(
            storage_cluster.get_metrics(server).get("scan_requests_total", 0)
            for server in cluster.tservers
        )

    results = []

    def read_changes():
        try:
            changes = table.scan_changes(start_timestamp, timeout=SCAN_TIMEOUT).to_arrow()
            results.append(sorted(changes["value"].to_pylist()))
        except Exception as error:
            results.append(repr(error))

    initial_request_count = count_scan_requests()
    start_time = time.monotonic()
    thread = threading.Thread(target=read_changes, daemon=True)
    thread.start()
    thread.join(HANG_TIMEOUT)
    print(
        f"after {time.monotonic() - start_time:.1f} s and "
        f"{count_scan_requests() - initial_request_count:.0f}",
        "scan requests:",
        str(results[0])[:200] if results else "no result",
    )
    return results != [list(range(UPDATE_COUNT - key_count, UPDATE_COUNT))]


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
