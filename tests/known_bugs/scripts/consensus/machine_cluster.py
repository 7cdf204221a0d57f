"""Starts nyalad processes on distinct loopback hosts, so that each one counts as a machine."""

import os
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

import nyala

BIN_DIRECTORY = Path(sys.executable).parent
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Server:
    def __init__(self, cluster, role, index, host, flags):
        self.cluster, self.role, self.host, self.flags = cluster, role, host, list(flags)
        self.name = f"{role}{index}"
        self.port = (7000 if role == "master" else 7100) + index
        self.group_id = self.port  # Lets an nftables rule match the sockets of this server.
        self.data_directory = cluster.directory / self.name
        self.log_path = cluster.directory / f"{self.name}.log"
        self.environment = {}
        self.process = None

    @property
    def address(self):
        return f"{self.host}:{self.port}"

    def start_process(self, *extra_flags):
        command = [
            BIN_DIRECTORY / "nyalad",
            self.role,
            "--data-dir",
            self.data_directory,
            "--listen",
            self.address,
            "--http-listen",
            f"{self.host}:{self.port + 1000}",
            "--masters",
            self.cluster.master_addresses,
            "--threads=2",
            *self.flags,
            *extra_flags,
        ]
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                group=self.group_id,
                start_new_session=True,
                env={**os.environ, **self.environment},
            )

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait()

    def fetch_page(self, path):
        try:
            response = HTTP_OPENER.open(f"http://{self.host}:{self.port + 1000}{path}", timeout=2)
            return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def get_metric(self, name):
        for line in self.fetch_page("/metrics")[1].splitlines():
            if line.startswith((f"nyala_{name} ", f"nyala_{name}{{")):
                return float(line.split()[-1])
        return 0

    def has_discarded_data(self):
        return any(self.data_directory.glob("discarded-*"))


class Cluster:
    def __init__(
        self,
        directory,
        tserver_count=3,
        master_count=3,
        master_flags=(),
        tserver_flags=(),
    ):
        self.directory = directory
        directory.mkdir(exist_ok=True)
        self.masters = [
            Server(self, "master", index, f"127.0.2.{index + 1}", master_flags)
            for index in range(master_count)
        ]
        self.tservers = [
            Server(self, "tserver", index, f"127.0.1.{index + 1}", tserver_flags)
            for index in range(tserver_count)
        ]

    @property
    def servers(self):
        return self.masters + self.tservers

    @property
    def master_addresses(self):
        return ",".join(master.address for master in self.masters)

    def connect_client(self):
        return nyala.connect(self.master_addresses)

    def run_command(self, *arguments, timeout=200):
        return subprocess.run(
            [BIN_DIRECTORY / "nyala", *arguments, "--masters", self.master_addresses],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
        )

    def initialize_cluster(self):
        for server in self.servers:
            server.start_process()
        wait_until(lambda: all(server.fetch_page("/readyz")[0] for server in self.servers), 30)
        self.run_command("cluster", "init").check_returncode()
        assert wait_until(
            lambda: all(server.fetch_page("/readyz")[0] == 200 for server in self.servers), 30
        )
        time.sleep(1)
        return self.connect_client()


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def drop_packets(links):
    """Replaces the packet filter. Each link is a sender's group ID and a destination server."""
    rules = "".join(
        f"meta skgid {group_id} ip daddr {server.host} tcp dport {server.port} meta mark set 1\n"
        for group_id, server in links
    )
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"""flush ruleset
table ip faults {{
chain output {{ type filter hook output priority 0;
{rules} }}
chain input {{ type filter hook input priority 0;
meta mark 1 drop
}}
}}
""",
    )
