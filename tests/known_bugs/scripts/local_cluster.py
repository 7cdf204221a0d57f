"""Starts nyalad processes for the reproductions, in private network, mount and PID namespaces.

Exit status: 1 if the violation shows, 0 if it does not, 2 if the setup failed.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from pathlib import Path

import pyarrow as pa

import nyala

BIN_DIRECTORY = Path(sys.executable).parent
IS_CONTROL = "--control" in sys.argv
SCHEMA = pa.schema([("key", pa.int64()), ("value", pa.int64())])


class Server:
    def __init__(self, cluster, role, name, port):
        self.cluster, self.role, self.name, self.port = cluster, role, name, port
        self.data_directory = cluster.directory / name
        self.log_path = cluster.directory / f"{name}.log"
        self.executable = BIN_DIRECTORY / "nyalad"
        self.process = None
        self.group_id = None  # Lets an nftables rule match the sockets of this server.

    @property
    def address(self):
        return f"127.0.0.1:{self.port}"

    def start_process(self, *extra_flags, command_prefix=(), **popen_options):
        role_flag = "--repair-delay=" + self.cluster.repair_delay
        if self.role == "tserver":
            role_flag = f"--memory-limit={self.cluster.memory_limit_mib}MiB"
        command = [
            self.executable,
            self.role,
            "--data-dir",
            self.data_directory,
            "--listen",
            self.address,
            "--http-listen",
            f"127.0.0.1:{self.port + 1000}",
            "--masters",
            self.cluster.get_master_addresses(),
            f"--threads={self.cluster.thread_count}",
            role_flag,
        ]
        with open(self.log_path, "ab") as log_file:
            self.process = subprocess.Popen(
                [*command_prefix, *command, *extra_flags],
                stdin=subprocess.DEVNULL,
                group=self.group_id,
                stdout=log_file,
                start_new_session=True,
                **{"stderr": log_file} | popen_options,
            )

    def stop_process(self, signal_number=signal.SIGKILL):
        stop_servers([self], signal_number)

    def destroy_disk(self):
        self.stop_process()
        shutil.rmtree(self.data_directory)

    def fetch_page(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            response = opener.open(f"http://127.0.0.1:{self.port + 1000}{path}", timeout=2)
            return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def get_readiness(self):
        return self.fetch_page("/readyz")

    def is_ready(self):
        return self.get_readiness()[0] == 200

    def get_metric(self, name):
        lines = self.fetch_page("/metrics")[1].splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"nyala_{name} "))

    def get_memory_mib(self, field="VmHWM"):
        """VmHWM is the peak of the resident memory, and VmRSS its present size."""
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        return next(int(line.split()[1]) >> 10 for line in lines if line.startswith(field))

    def has_discarded_data(self):
        return any(self.data_directory.glob("discarded-*"))


class Cluster:
    def __init__(
        self, directory, tserver_count=3, repair_delay="3s", memory_limit_mib=128, thread_count=2
    ):
        self.memory_limit_mib, self.thread_count = memory_limit_mib, thread_count
        self.directory, self.repair_delay = directory, repair_delay
        directory.mkdir(exist_ok=True)
        self.masters = [
            Server(self, "master", f"master{index}", 7000 + index) for index in range(3)
        ]
        self.tservers = []
        for _ in range(tserver_count):
            self.add_tserver()

    @property
    def servers(self):
        return self.masters + self.tservers

    def add_tserver(self):
        index = len(self.tservers)
        self.tservers.append(Server(self, "tserver", f"tserver{index}", 7100 + index))
        return self.tservers[-1]

    def get_master_addresses(self):
        return ",".join(master.address for master in self.masters)

    def connect_client(self):
        return nyala.connect(self.get_master_addresses())

    def run_command(self, *arguments):
        command = [BIN_DIRECTORY / "nyala", *arguments, "--masters", self.get_master_addresses()]
        return subprocess.run(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def initialize_cluster(self):
        """Starts the servers that have no process yet, and returns a client."""
        start_servers([server for server in self.servers if server.process is None])
        wait_until(lambda: all(server.get_readiness()[0] for server in self.servers), 20)
        self.run_command("cluster", "init").check_returncode()
        assert wait_until(
            lambda: all(server.get_readiness()[0] == 200 for server in self.servers), 20
        )
        time.sleep(0.5)
        return self.connect_client()

    def wait_until_healthy(self, timeout):
        return (
            self.run_command("cluster", "check", "--checksum", "--wait", str(timeout)).returncode
            == 0
        )

    def count_rows(self, table_name="rows", timeout=5):
        """Returns the row count that a new client reads, or the text of its error."""
        client = self.connect_client()
        try:
            return client.open_table(table_name, timeout=timeout).scan(timeout=timeout).count_rows()
        except nyala.Error as error:
            return f"{type(error).__name__}: {error}"[:230]
        finally:
            client.close()


def create_table(client, name="rows", bucket_count=12):
    return client.create_table(name, SCHEMA, ["key"], hash_buckets=bucket_count)


def insert_rows(table, first_key, row_count):
    return table.insert(
        [{"key": key, "value": key} for key in range(first_key, first_key + row_count)]
    )


def start_servers(servers, *extra_flags):
    for server in servers:
        server.start_process(*extra_flags)


def stop_servers(servers, signal_number=signal.SIGTERM):
    for server in servers:
        server.process.send_signal(signal_number)
    for server in servers:
        server.process.wait()


def run_program(*command):
    subprocess.run([str(argument) for argument in command], check=True)


def wait_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def run_reproduction(detect_violation):
    """Calls detect_violation(directory). The end of the PID namespace ends every server."""
    if "REPRODUCTION_DIRECTORY" not in os.environ:
        directory = tempfile.mkdtemp(prefix="nyala-reproduction-")
        try:
            exit_status = subprocess.call(
                [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    "sh",
                    "-c",
                    '"$@"; exit $?',
                    "sh",
                    sys.executable,
                    "-u",
                    *sys.argv,
                ],
                env={
                    **os.environ,
                    "REPRODUCTION_DIRECTORY": directory,
                    "PYTHONDONTWRITEBYTECODE": "1",
                },
            )
        finally:
            shutil.rmtree(directory)
        sys.exit({10: 0, 11: 1}.get(exit_status, 2))
    try:
        run_program("ip", "link", "set", "lo", "up")
        has_violation = detect_violation(Path(os.environ["REPRODUCTION_DIRECTORY"]))
    except Exception:
        traceback.print_exc()
        os._exit(2)
    print("VIOLATION" if has_violation else "no violation")
    os._exit(11 if has_violation else 10)
