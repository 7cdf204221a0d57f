"""A client with a round-trip time of 250 ms can never reach a healthy cluster.

Trigger: the client's link has a constant delay of 125 ms each way, as between Europe and East Asia,
and loses nothing. The client opens a table with a timeout of 20 s, writes a row and reads it.
Expected: each call succeeds after a few round trips.
Observed: open_table raises Unavailable: "the server was silent for 400 ms". A new connection needs
two round trips for its first response, and the client closes each one before that.
With --control, the round-trip time is 150 ms. ROUND_TRIP_MS overrides either.
"""

import collections
import fcntl
import os
import select
import struct
import subprocess
import sys
import threading
import time

from local_cluster import Cluster, Server, create_table, run_program, run_reproduction

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
PROGRAM = """
import sys
import nyala

try:
    table = nyala.connect(sys.argv[1]).open_table("rows", timeout=20)
    table.upsert([{"key": 1, "value": 2}], timeout=20)
    print(table.get({"key": 1}, timeout=20), table.scan(timeout=20).count_rows())
except nyala.Error as error:
    print(repr(error))
    sys.exit(10)
"""


def open_tunnel(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    return descriptor


def forward_packets(source, target, delay_seconds):
    packets = collections.deque()
    while True:
        wait_seconds = max(packets[0][0] - time.monotonic(), 0) if packets else None
        if select.select([source], [], [], wait_seconds)[0]:
            packets.append((time.monotonic() + delay_seconds, os.read(source, 65536)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(target, packets.popleft()[1])


def detect_violation(directory):
    round_trip_ms = int(os.environ.get("ROUND_TRIP_MS", 150 if "--control" in sys.argv else 250))
    tunnels = open_tunnel("cluster"), open_tunnel("client")
    for command in (
        "mount -t tmpfs none /run",
        "ip netns add client",
        "ip link set client netns client",
        "ip address add 10.9.0.1/24 dev cluster",
        "ip link set cluster up",
        "ip -n client address add 10.9.0.2/24 dev client",
        "ip -n client link set client up",
    ):
        run_program(*command.split())
    for source, target in (tunnels, tunnels[::-1]):
        threading.Thread(
            target=forward_packets, args=[source, target, round_trip_ms / 2000], daemon=True
        ).start()
    start_process = Server.start_process
    Server.address = property(lambda server: f"10.9.0.1:{server.port}")
    Server.start_process = lambda server: start_process(server, "--insecure")
    cluster = Cluster(directory)
    create_table(cluster.initialize_cluster())
    command = [
        "ip",
        "netns",
        "exec",
        "client",
        sys.executable,
        "-c",
        PROGRAM,
        cluster.get_master_addresses(),
    ]
    print(f"round-trip time: {round_trip_ms} ms")
    exit_status = subprocess.run(command, timeout=120).returncode
    assert exit_status in (0, 10)
    return exit_status == 10


run_reproduction(detect_violation)
