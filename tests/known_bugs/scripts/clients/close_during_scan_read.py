"""Client.close() leaves a scan read that is in progress blocked forever.

Trigger: one thread reads a scan while the main thread closes the client: ten times without a fault,
and once while the tablet servers are paused, which makes sure that the thread waits for a batch.
Expected: the read ends with an error, as close() documents, or at the latest at its timeout of 2 s.
Observed: a thread that was waiting for a batch never returns.
With --control, the threads call get() instead.
"""

import signal
import sys
import threading
import time

from local_cluster import Cluster, create_table, insert_rows, run_reproduction

import nyala

THREAD_COUNT = 10


def read_until_error(table, scan=None):
    try:
        while True:
            if "--control" in sys.argv:
                table.get({"key": 1}, timeout=2)
            else:
                (scan or table.scan(timeout=2)).to_arrow()
    except nyala.Error:
        pass


def detect_violation(directory):
    cluster = Cluster(directory)
    insert_rows(create_table(cluster.initialize_cluster()), 0, 300_000)
    threads = []
    for _ in range(THREAD_COUNT):
        with cluster.connect_client() as client:
            threads.append(
                threading.Thread(
                    target=read_until_error, args=[client.open_table("rows")], daemon=True
                )
            )
            threads[-1].start()
            time.sleep(0.2)
    with cluster.connect_client() as client:
        table = client.open_table("rows")
        scan = table.scan(timeout=2)
        for server in cluster.tservers:
            server.process.send_signal(signal.SIGSTOP)
        threads.append(threading.Thread(target=read_until_error, args=[table, scan], daemon=True))
        threads[-1].start()
        time.sleep(0.5)
    for server in cluster.tservers:
        server.process.send_signal(signal.SIGCONT)
    deadline = time.monotonic() + 20
    for thread in threads:
        thread.join(max(deadline - time.monotonic(), 0))
    is_blocked = [thread.is_alive() for thread in threads]
    print(
        f"still blocked 20 s after close(): {sum(is_blocked[:-1])} of {THREAD_COUNT} threads "
        f"without a fault, "
        f"and {int(is_blocked[-1])} of 1 with the pause"
    )
    return any(is_blocked)


run_reproduction(detect_violation)
