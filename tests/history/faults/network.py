"""A private network in which each process is a host, with a firewall between all hosts.

The calling process's namespace is the router. It has no route to anywhere else.
"""

import os
import subprocess
import sys
import time

ROUTER_ADDRESS = "192.168.213.254"
NAMESPACE_VARIABLE = "NYALA_HISTORY_NAMESPACE"
# Ends a child when this process dies, even by SIGKILL.
CHILD_PREFIX = ["setpriv", "--pdeathsig", "KILL"]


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
