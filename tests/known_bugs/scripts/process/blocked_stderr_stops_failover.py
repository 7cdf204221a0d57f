"""Servers write log lines from the event loop, so a log collector that stops reading stops them.

Trigger: the standard error of two tablet servers is a full pipe, and the third is killed.
Expected: the two elect leaders, and accept writes.
Observed: both hang.
With --control, the pipes have free space.
"""

import os
import time

import local_cluster
from local_cluster import IS_CONTROL

import nyala


def fill_pipe(write_descriptor):
    # Another open file description keeps the server's descriptor in blocking mode.
    descriptor = os.open(f"/proc/self/fd/{write_descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    try:
        while True:
            os.write(descriptor, b"\n")
    except BlockingIOError:
        os.close(descriptor)


def detect_violation(directory):
    cluster = local_cluster.Cluster(directory, repair_delay="30s")
    write_descriptors = [os.pipe()[1] for _ in range(2)]
    for server, descriptor in zip(cluster.tservers[:2], write_descriptors, strict=True):
        server.start_process(stderr=descriptor)
    table = local_cluster.create_table(cluster.initialize_cluster())
    assert cluster.wait_until_healthy(30)
    if not IS_CONTROL:
        for descriptor in write_descriptors:
            fill_pipe(descriptor)
    cluster.tservers[2].stop_process()
    time.sleep(1)
    try:
        table.upsert([{"key": key} for key in range(100)], timeout=15)
    except nyala.Error as error:
        print(error)
        return True
    return False


if __name__ == "__main__":
    local_cluster.run_reproduction(detect_violation)
