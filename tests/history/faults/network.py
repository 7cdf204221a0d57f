"""A private network in which each process is a host, with a firewall between all hosts.

The calling process's namespace is the router. It has no route to anywhere else.
"""

import fcntl
import os
import select
import struct
import subprocess
import sys
import threading
import time
from collections import deque
from contextlib import contextmanager

ROUTER_ADDRESS = "192.168.213.254"
NAMESPACE_VARIABLE = "NYALA_HISTORY_NAMESPACE"
# Ends a child when this process dies, even by SIGKILL.
CHILD_PREFIX = ["setpriv", "--pdeathsig", "KILL"]
TUN_DEVICE_PATH = "/dev/net/tun"
# From linux/if_tun.h.
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001


def enter_network_namespace() -> bool:
    """Executes this program again in a new namespace. Returns False if the system refuses one."""
    if os.environ.get(NAMESPACE_VARIABLE) == str(os.getpid()):
        return True
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    command = ["unshare", "--map-root-user", "--net"]
    script = "ip link add name v0 type veth peer name v1 && nft add table ip t"
    script += " && echo 1 > /proc/sys/net/ipv4/ip_forward"
    result = subprocess.run([*command, "sh", "-c", script], capture_output=True, text=True)
    if result.returncode != 0:
        print(f"No network faults: {result.stderr.strip()}", file=sys.stderr)
        return False
    os.environ[NAMESPACE_VARIABLE] = str(os.getpid())
    os.execvp(command[0], [*command, sys.executable, *sys.orig_argv[1:]])


def run_with_input(command: list[str], lines: list[str]) -> None:
    subprocess.run(command, input="\n".join(lines) + "\n", text=True, check=True)


def reflect_packets(descriptor: int, delay_seconds: float, is_stopped: threading.Event) -> None:
    """Writes each packet of a TUN device back to it, after `delay_seconds`."""
    packets: deque[tuple[float, bytes]] = deque()
    while not is_stopped.is_set():
        timeout = max(0.0, packets[0][0] - time.monotonic()) if packets else delay_seconds
        if select.select([descriptor], [], [], timeout)[0]:
            packets.append((time.monotonic() + delay_seconds, os.read(descriptor, 65536)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


class LoopbackNetwork:
    """Gives each host a loopback address. It cannot drop packets."""

    def __init__(self, host_names: list[str]):
        prefix = f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}"
        self.addresses = {name: f"{prefix}.{index + 1}" for index, name in enumerate(host_names)}

    def get_command_prefix(self, host_name: str) -> list[str]:
        return CHILD_PREFIX


class NamespaceNetwork:
    def __init__(self, host_names: list[str]):
        self.addresses = {name: f"192.168.213.{index + 1}" for index, name in enumerate(host_names)}
        self._namespace_holders = {}
        self._rules = []
        with open("/proc/sys/net/ipv4/ip_forward", "w") as file:
            file.write("1")
        run_with_input(
            ["ip", "-batch", "-"], ["link set lo up", f"address add {ROUTER_ADDRESS}/32 dev lo"]
        )
        for name in host_names:
            self._add_host(name)

    def get_command_prefix(self, host_name: str) -> list[str]:
        holder = self._namespace_holders[host_name]
        return ["nsenter", f"--net=/proc/{holder.pid}/ns/net", *CHILD_PREFIX]

    def add_rule(self, sources: list[str], destinations: list[str], statement: str) -> str:
        """Applies an nftables `statement` to what `sources` send to `destinations`."""
        source_set, destination_set = (
            ", ".join(self.addresses[name] for name in names) for names in (sources, destinations)
        )
        rule = f"ip saddr {{ {source_set} }} ip daddr {{ {destination_set} }} {statement}"
        self._rules.append(rule)
        self._install_rules()
        return rule

    def remove_rule(self, rule: str) -> None:
        self._rules.remove(rule)
        self._install_rules()

    @contextmanager
    def delay_packets(self, sources: list[str], delay_seconds: float):
        """Routes what `sources` send through a TUN device, since not every kernel has netem."""
        with open(TUN_DEVICE_PATH, "r+b", buffering=0) as device:
            table_id = 1000 + device.fileno()
            name = f"delay{table_id}"
            request = struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_PACKET_INFO)
            fcntl.ioctl(device, TUNSETIFF, request)
            for interface in ("all", name):
                with open(f"/proc/sys/net/ipv4/conf/{interface}/rp_filter", "w") as file:
                    file.write("0")
            is_stopped = threading.Event()
            arguments = (device.fileno(), delay_seconds, is_stopped)
            thread = threading.Thread(target=reflect_packets, args=arguments, daemon=True)
            rules = [f"iif {source} table {table_id}" for source in sources]
            commands = [f"link set dev {name} up", f"route add default dev {name} table {table_id}"]
            run_with_input(["ip", "-batch", "-"], commands + [f"rule add {each}" for each in rules])
            thread.start()
            try:
                yield sources
            finally:
                run_with_input(["ip", "-batch", "-"], [f"rule del {each}" for each in rules])
                is_stopped.set()
                thread.join()

    def _install_rules(self) -> None:
        """Replaces the table in one transaction."""
        lines = ["add table ip faults", "delete table ip faults", "table ip faults {"]
        lines += ["chain forward {", "type filter hook forward priority 0;", *self._rules, "}", "}"]
        run_with_input(["nft", "-f", "-"], lines)

    def _add_host(self, name: str) -> None:
        holder = subprocess.Popen([*CHILD_PREFIX, "unshare", "--net", "sleep", "infinity"])
        self._namespace_holders[name] = holder
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.005)
        address = self.addresses[name]
        router_commands = [
            f"link add name {name} type veth peer name eth0 netns {holder.pid}",
            f"link set dev {name} up",
            # With arp_ignore=1, an interface answers ARP requests only for its own addresses.
            f"address add {ROUTER_ADDRESS}/32 dev {name}",
            f"route add {address}/32 dev {name}",
        ]
        run_with_input(["ip", "-batch", "-"], router_commands)
        host_commands = [
            "link set lo up",
            f"address add {address}/32 dev eth0",
            "link set eth0 up",
            f"route add default via {ROUTER_ADDRESS} dev eth0 onlink",
        ]
        run_with_input([*self.get_command_prefix(name), "ip", "-batch", "-"], host_commands)
