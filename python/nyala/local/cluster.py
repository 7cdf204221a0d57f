"""A cluster whose servers are processes of this machine, described by one directory."""

import json
import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Self

from nyala.client import Client, connect
from nyala.durable_files import replace_durably
from nyala.errors import Error
from nyala.executables import find_executable
from nyala.local.file_lock import open_locked
from nyala.local.ports import is_address_in_use, reserve_ports
from nyala.local.process import ServerProcess

STATE_FILE_NAME = "cluster.json"
LOCK_FILE_NAME = "cluster.lock"
STATE_FORMAT_VERSION = 1
START_TIMEOUT_SECONDS = 120.0
STOP_TIMEOUT_SECONDS = 10.0
POLL_TIMEOUT_SECONDS = 1.0
MIN_MEMORY_LIMIT_MIB = 64
MAX_MEMORY_LIMIT_MIB = 4096
MAX_THREAD_COUNT = 8


@dataclass(frozen=True)
class LocalClusterOptions:
    """The options of `nyala local start`. Sizes and durations are in `nyalad`'s notation."""

    master_count: int = 3
    tserver_count: int = 6
    location_count: int | None = None
    memory_limit: str | None = None
    copy_rate: str | None = None
    repair_delay: str | None = None
    join: str | None = None
    host: str = "127.0.0.1"
    certs_dir: str | None = None  # An absolute path, with a certificate of the role node.
    master_arguments: Sequence[str] = ()
    tserver_arguments: Sequence[str] = ()
    replicator_count: int = 0


class LocalCluster:
    """Controls the cluster in `directory`. As a context manager, it stops the cluster on exit."""

    def __init__(self, directory: str | os.PathLike[str]) -> None:
        self.directory = Path(directory).resolve()
        self._state_path = self.directory / STATE_FILE_NAME

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop()

    @property
    def exists(self) -> bool:
        return self._state_path.exists()

    @property
    def masters(self) -> str:
        """The masters' addresses, in the form that `nyala.connect` takes."""
        return str(self._load_state()["masters"])

    def connect(self) -> Client:
        return connect(self.masters, self._load_state()["options"].get("certs_dir") or "")

    def list_processes(self, role: str | None = None) -> list[ServerProcess]:
        """Returns all servers, or those whose role is "master", "tserver" or "replicator"."""
        return [
            ServerProcess(self.directory, **description)
            for description in self._load_state()["processes"]
            if role in (None, description["role"])
        ]

    def find_process(self, name_or_address: str) -> ServerProcess:
        for process in self.list_processes():
            if name_or_address in (process.name, process.address):
                return process
        raise Error(
            f"the cluster in {self.directory} has no process {name_or_address!r}; "
            "`nyala local status` lists the names"
        )

    def get_status(self) -> dict[str, Any]:
        """Returns the document that `nyala local status --json` prints."""
        processes = [
            {
                "name": process.name,
                "role": process.role,
                "pid": process.pid,
                "address": process.address,
                "http_address": process.http_address,
                "data_directory": str(process.data_directory),
                "log_file": str(process.log_path),
            }
            for process in self.list_processes()
        ]
        return {"masters": self.masters, "processes": processes}

    def start(self, options: LocalClusterOptions | None = None) -> Self:
        """Starts every server that is not running, and waits until a table can be created.

        `options` applies only to a new cluster. An existing one keeps its options and its data.
        """
        self.directory.mkdir(parents=True, exist_ok=True)
        with open_locked(self.directory / LOCK_FILE_NAME):
            if self.exists:
                self._start_processes()
            else:
                self._start_new_cluster(options or LocalClusterOptions())
        return self

    def add_tservers(self, tserver_count: int) -> list[ServerProcess]:
        """Starts more tablet servers, and waits until the leader master knows them."""
        with self._lock():
            state = self._load_state()
            options = LocalClusterOptions(**state["options"])
            first_index = len(self.list_processes("tserver"))
            state["processes"] += self._describe_processes(
                options, "tserver", range(first_index, first_index + tserver_count)
            )
            self._save_state(state)
            with self._spawn_processes(self.list_processes("tserver")[first_index:]) as processes:
                self._wait_for_tservers(processes, processes)
        return processes

    def add_replicators(self, replicator_count: int) -> list[ServerProcess]:
        """Starts more processes that keep the cluster's standby tables up to date."""
        with self._lock():
            state = self._load_state()
            first_index = len(self.list_processes("replicator"))
            state["processes"] += self._describe_processes(
                LocalClusterOptions(**state["options"]),
                "replicator",
                range(first_index, first_index + replicator_count),
            )
            self._save_state(state)
            with self._spawn_processes(self.list_processes("replicator")[first_index:]) as started:
                return started

    def kill(self, name: str) -> None:
        """Sends SIGKILL, and returns when the process has released its files and ports."""
        process = self.find_process(name)
        process.send_signal(signal.SIGKILL)
        process.wait_for_exit()

    def pause(self, name: str) -> None:
        self._signal_running_process(name, signal.SIGSTOP)

    def resume(self, name: str) -> None:
        self._signal_running_process(name, signal.SIGCONT)

    def restart(self, name: str) -> None:
        """Stops the process if it is running, and starts it on its address and data directory."""
        with self._lock():
            process = self.find_process(name)
            _stop_processes([process])
            _check_addresses_are_free([process])
            self.spawn_process(process, self.masters)

    def spawn_process(self, process: ServerProcess, masters: str) -> None:
        """Starts one server without waiting for it. Every other method starts servers with it."""
        process.spawn(self._executable, masters)

    def stop(self) -> None:
        """Stops every server. The data stays."""
        with self._lock():
            _stop_processes(self.list_processes())

    @cached_property
    def _executable(self) -> Path:
        return find_executable("nyalad")

    def _start_new_cluster(self, options: LocalClusterOptions) -> None:
        """If it fails, as with an invalid option, the next start is again that of a new cluster."""
        self._create_state(options)
        # A tablet server of other masters may already hold acknowledged rows.
        processes = [] if options.join else self.list_processes()
        new_paths = [each.data_directory for each in processes if not each.data_directory.exists()]
        try:
            self._start_processes()
        except BaseException:
            self._state_path.unlink()
            for path in new_paths:
                shutil.rmtree(path, ignore_errors=True)
            raise

    def _start_processes(self) -> None:
        state = self._load_state()
        with self._spawn_processes(self.list_processes()) as started, self.connect() as client:
            # Initialization never repeats: emptied masters must not form a second cluster.
            if not state["is_initialized"]:
                self._wait_until(lambda: client.initialize_cluster(POLL_TIMEOUT_SECONDS), started)
                self._save_state(state | {"is_initialized": True})
            self._wait_for_tservers(self.list_processes("tserver"), started)

    def _signal_running_process(self, name: str, signal_number: int) -> None:
        if not self.find_process(name).send_signal(signal_number):
            raise Error(f"{name} is not running; `nyala local restart {name}` starts it")

    @contextmanager
    def _lock(self) -> Iterator[None]:
        self._load_state()
        with open_locked(self.directory / LOCK_FILE_NAME):
            yield

    def _load_state(self) -> dict[str, Any]:
        if not self.exists:
            raise Error(f"{self.directory} holds no cluster; `nyala local start` creates one")
        state: dict[str, Any] = json.loads(self._state_path.read_text())
        if state.get("version") != STATE_FORMAT_VERSION:
            raise Error(f"{self._state_path} has the unknown format {state.get('version')}")
        return state

    def _save_state(self, state: dict[str, Any]) -> None:
        temporary_path = self._state_path.with_suffix(".tmp")
        temporary_path.write_text(json.dumps(state, indent=1))
        replace_durably(temporary_path, self._state_path)

    def _create_state(self, options: LocalClusterOptions) -> None:
        master_count = 0 if options.join else options.master_count
        masters = self._describe_processes(options, "master", range(master_count))
        tservers = self._describe_processes(options, "tserver", range(options.tserver_count))
        replicator_indexes = range(options.replicator_count)
        replicators = self._describe_processes(options, "replicator", replicator_indexes)
        self._save_state(
            {
                "version": STATE_FORMAT_VERSION,
                "options": asdict(options),
                "masters": options.join or ",".join(master["address"] for master in masters),
                "is_initialized": bool(options.join),
                "processes": masters + tservers + replicators,
            }
        )

    def _describe_processes(
        self, options: LocalClusterOptions, role: str, indexes: range
    ) -> list[dict[str, Any]]:
        ports = reserve_ports(self.directory / LOCK_FILE_NAME, options.host, 2 * len(indexes))
        return [
            {
                "name": f"{role}-{index}",
                "role": role,
                # A replicator listens only for HTTP.
                "address": f"{options.host}:{http_port if role == 'replicator' else port}",
                "http_address": f"{options.host}:{http_port}",
                "arguments": _build_arguments(options, role, index),
            }
            for index, port, http_port in zip(indexes, ports[::2], ports[1::2], strict=True)
        ]

    @contextmanager
    def _spawn_processes(self, processes: list[ServerProcess]) -> Iterator[list[ServerProcess]]:
        """Starts those of `processes` that are not running, and stops them if the block fails."""
        masters = self.masters
        stopped_processes = [process for process in processes if process.pid is None]
        _check_addresses_are_free(stopped_processes)
        try:
            for process in stopped_processes:
                self.spawn_process(process, masters)
            yield stopped_processes
        except BaseException:
            _stop_processes(stopped_processes)
            raise

    def _wait_for_tservers(
        self, tservers: list[ServerProcess], started_processes: list[ServerProcess]
    ) -> None:
        def check_tservers_are_live() -> None:
            statuses = client.get_cluster_status(POLL_TIMEOUT_SECONDS)["tservers"]
            live_addresses = {status["address"] for status in statuses if status["live"]}
            missing_names = [each.name for each in tservers if each.address not in live_addresses]
            if missing_names:
                raise Error(f"the leader master has not heard from {', '.join(missing_names)}")

        with self.connect() as client:
            self._wait_until(check_tservers_are_live, started_processes)

    def _wait_until(self, action: Callable[[], object], processes: list[ServerProcess]) -> None:
        """Repeats `action` until it raises no error. Fails at once if one of `processes` exits."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while True:
            try:
                action()
                return
            except Error as error:
                for process in processes:
                    if process.pid is None:
                        raise Error(
                            f"{process.name} exited. The end of {process.log_path}:\n"
                            + process.read_log_tail()
                        ) from None
                if time.monotonic() > deadline:
                    raise Error(
                        f"the cluster in {self.directory} is not ready after "
                        f"{START_TIMEOUT_SECONDS:g} s: {error}"
                    ) from None
            time.sleep(0.05)


def _build_arguments(options: LocalClusterOptions, role: str, index: int) -> list[str]:
    """Gives each server an equal share of half the machine's memory.

    The masters are mostly idle, so together they count as one server in the shares of the cores.
    """
    process_count = max(1, options.tserver_count + (0 if options.join else options.master_count))
    core_count = len(os.sched_getaffinity(0))
    thread_count = min(max(1, core_count // (options.tserver_count + 1)), MAX_THREAD_COUNT)
    flags = {"--threads": str(thread_count), "--repair-delay": options.repair_delay}
    extra_arguments = options.master_arguments
    if role == "tserver":
        memory_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
        limit_mib = max(MIN_MEMORY_LIMIT_MIB, memory_mib // 2 // process_count)
        flags = {
            "--threads": str(thread_count),
            "--memory-limit": options.memory_limit or f"{min(limit_mib, MAX_MEMORY_LIMIT_MIB)}MiB",
            "--copy-rate": options.copy_rate,
        }
        if options.location_count:
            flags["--location"] = f"location-{index % options.location_count}"
        extra_arguments = options.tserver_arguments
    elif role == "replicator":
        flags = {"--name": f"replicator-{index}"}
        extra_arguments = [each for each in options.tserver_arguments if each == "--insecure"]
    flags["--certs-dir"] = options.certs_dir
    overridden_flags = {argument.partition("=")[0] for argument in extra_arguments}
    return [
        *(
            f"{flag}={value}"
            for flag, value in flags.items()
            if value and flag not in overridden_flags
        ),
        *extra_arguments,
    ]


def _check_addresses_are_free(processes: list[ServerProcess]) -> None:
    """The servers of a copy of the directory would answer in place of `processes`."""
    for process in processes:
        for address in (process.address, process.http_address):
            if is_address_in_use(address):
                raise Error(
                    f"cannot start {process.name} of {process.cluster_directory}: another process, "
                    f"such as a server of a copy of that directory, listens on {address}"
                )


def _stop_processes(processes: list[ServerProcess]) -> None:
    """Sends SIGTERM, and SIGKILL to those that are still running after STOP_TIMEOUT_SECONDS."""
    for process in processes:
        process.send_signal(signal.SIGTERM)
        process.send_signal(signal.SIGCONT)
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    for process in processes:
        if not process.wait_for_exit(max(0.0, deadline - time.monotonic())):
            process.send_signal(signal.SIGKILL)
            process.wait_for_exit()
