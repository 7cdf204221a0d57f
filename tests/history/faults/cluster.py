"""Runs `nyalad` on the hosts of a network. `nyala local` cannot give each server its own host."""

import os
import shutil
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import nyala
from history.recording import Recorder
from nyala.executables import find_executable

PORT = 7051
REPAIR_DELAY_SECONDS = 3
DAMAGE_INTERVAL_BYTES = 20_000


def list_server_hosts(replication_factor: int) -> tuple[list[str], list[str]]:
    """Returns the hosts of masters and of tablet servers. The last of each list is a spare."""
    return (
        [f"master-{index}" for index in range(replication_factor + 1)],
        [f"tserver-{index}" for index in range(replication_factor + 3)],
    )


class Cluster:
    def __init__(self, directory: Path, network, recorder: Recorder, replication_factor: int):
        self.directory = directory
        self.replication_factor = replication_factor
        self.master_hosts, self.tserver_hosts = list_server_hosts(replication_factor)
        self.master_names = self.master_hosts[:-1]
        self.tserver_names = self.tserver_hosts[:-1]
        self._network = network
        self._recorder = recorder
        self._processes: dict[str, subprocess.Popen] = {}
        directory.mkdir()

    @property
    def server_names(self) -> list[str]:
        return self.master_names + self.tserver_names

    def get_address(self, name: str) -> str:
        return f"{self._network.addresses[name]}:{PORT}"

    def format_masters(self, names: list[str] | None = None) -> str:
        return ",".join(map(self.get_address, names or self.master_names))

    def connect_client(self) -> nyala.Client:
        return nyala.connect(self.format_masters())

    def get_data_directory(self, name: str) -> Path:
        return self.directory / name

    def start_server(self, name: str, *flags: str, **environment: str) -> None:
        role, _, index = name.partition("-")
        # With 4 threads, a busy server applies writes in parallel. With 2, it does not.
        thread_count = 2 if int(index) % 2 else 4
        command = [*self._network.get_command_prefix(name), find_executable("nyalad"), role]
        command += ["--data-dir", self.get_data_directory(name), "--listen", self.get_address(name)]
        command += ["--masters", self.format_masters(), "--threads", str(thread_count), *flags]
        certs_dir = os.environ.get("NYALA_CERTS_DIR")
        command += ["--certs-dir", certs_dir] if certs_dir else ["--insecure"]
        if role == "master":
            command += ["--repair-delay", f"{REPAIR_DELAY_SECONDS}s"]
        else:
            command += ["--memory-limit", "64MiB"]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self._processes[name] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=os.environ | environment,
            )

    def stop_servers(self, names: list[str], signal_number: int = signal.SIGKILL) -> None:
        """Signals all of the servers before it waits for any."""
        self.record_unexpected_exits()
        processes = {name: self._processes.pop(name) for name in names}
        for process in processes.values():
            process.send_signal(signal_number)
        for name, process in processes.items():
            if process.wait(60) not in (0, -signal_number):
                self._recorder.record_error(f"{name} stopped with status {process.returncode}")

    def stop_all_servers(self) -> None:
        self.stop_servers(list(self._processes))

    def get_process(self, name: str) -> subprocess.Popen:
        return self._processes[name]

    def delete_data_directory(self, name: str) -> None:
        shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def get_copy_directory(self, name: str) -> Path:
        return self.directory / f"{name}.copy"

    def copy_data_directory(self, name: str) -> None:
        shutil.rmtree(self.get_copy_directory(name), ignore_errors=True)
        command = ["cp", "--archive", self.get_data_directory(name), self.get_copy_directory(name)]
        # A running server deletes files during the copy, which makes cp fail.
        subprocess.run(command, stderr=subprocess.DEVNULL, check=name not in self._processes)

    def restore_data_directory(self, name: str) -> None:
        self.delete_data_directory(name)
        shutil.copytree(self.get_copy_directory(name), self.get_data_directory(name))

    def flip_bits(self, name: str, pattern: str, random) -> int:
        """Flips a bit per DAMAGE_INTERVAL_BYTES of the files that match, and returns the count."""
        flip_count = 0
        for path in self.get_data_directory(name).glob(f"current/{pattern}"):
            # A running server deletes files.
            with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                contents = file.read()
                first_offset = random.randrange(DAMAGE_INTERVAL_BYTES)
                for offset in range(first_offset, len(contents), DAMAGE_INTERVAL_BYTES):
                    damaged_byte = contents[offset] ^ 1 << random.randrange(8)
                    flip_count += os.pwrite(file.fileno(), bytes([damaged_byte]), offset)
        return flip_count

    def record_unexpected_exits(self) -> None:
        for name, process in list(self._processes.items()):
            if process.poll() is not None:
                self._recorder.record_error(f"{name} exited with status {process.returncode}")
                self.start_server(name)
