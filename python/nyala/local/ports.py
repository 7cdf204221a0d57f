"""Port allocation for local clusters.

A server must get its port back after a restart, so a port that is merely unbound is not free. The
ports lie outside the kernel's ephemeral range, where no outgoing connection takes them, and a
registry per user keeps them from other local clusters for as long as their owner's file exists.
"""

import errno
import itertools
import json
import os
import random
import socket
import tempfile
from pathlib import Path

from nyala.errors import Error
from nyala.local.file_lock import open_locked

MIN_PORT = 10000
MAX_PORT = 65535


def reserve_ports(owner_path: Path, host: str, port_count: int) -> list[int]:
    """Returns `port_count` free ports of `host`, reserved until `owner_path` is deleted."""
    with open_locked(Path(tempfile.gettempdir()) / f"nyala-ports-{os.getuid()}.jsonl") as registry:
        reservations = [json.loads(line) for line in registry if line.endswith("\n")]
        reservations = [entry for entry in reservations if os.path.exists(entry["owner"])]
        reserved_ports = {port for entry in reservations for port in entry["ports"]}
        free_ports = (
            port
            for port in _list_candidate_ports()
            if port not in reserved_ports and _can_bind(host, port)
        )
        ports = list(itertools.islice(free_ports, port_count))
        if len(ports) < port_count:
            raise Error(f"{port_count} ports are needed, but only {len(ports)} bind on {host}")
        reservations.append({"owner": str(owner_path), "ports": ports})
        registry.seek(0)
        registry.truncate()
        registry.writelines(json.dumps(entry) + "\n" for entry in reservations)
        return ports


def is_address_in_use(address: str) -> bool:
    """Returns whether a process listens on `address`, which is HOST:PORT."""
    host, _, port = address.rpartition(":")
    try:
        socket.create_server((host, int(port))).close()
    except OSError as error:
        return error.errno == errno.EADDRINUSE
    return False


def _list_candidate_ports() -> list[int]:
    """Starts at a random port, because other users' clusters are not in this registry."""
    first, last = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    all_ports = range(MIN_PORT, MAX_PORT + 1)
    ports = [port for port in all_ports if not first <= port <= last] or list(all_ports)
    start_index = random.SystemRandom().randrange(len(ports))
    return ports[start_index:] + ports[:start_index]


def _can_bind(host: str, port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((host, port))
        except OSError:
            return False
    return True
