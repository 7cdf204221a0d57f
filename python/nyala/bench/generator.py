"""The `nyala-bench` processes, which are controlled by one JSON line per command."""

import json
import subprocess
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Self

from nyala.bench.cluster import Cluster
from nyala.errors import Error
from nyala.executables import find_executable


class GeneratorProcess:
    """One load generator, and the adapter process that serves it if the cluster needs one."""

    def __init__(self, cluster: Cluster, input_path: Path, process_index: int) -> None:
        self.process_index = process_index
        self._lock = threading.Lock()
        self._adapter: subprocess.Popen[bytes] | None = None
        command = [str(find_executable("nyala-bench")), "--workload", str(input_path)]
        command += ["--process-index", str(process_index)]
        pipes = []
        if adapter_command := cluster.get_adapter_command():
            self._adapter = subprocess.Popen(
                adapter_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0
            )
            pipes = [pipe for pipe in (self._adapter.stdin, self._adapter.stdout) if pipe]
            command += ["--adapter-descriptors", *(str(pipe.fileno()) for pipe in pipes)]
        else:
            command += ["--masters", cluster.masters]
        self._process = subprocess.Popen(
            command,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=[pipe.fileno() for pipe in pipes],
            process_group=0,
        )
        for pipe in pipes:
            pipe.close()

    @property
    def pids(self) -> list[int]:
        return [process.pid for process in (self._process, self._adapter) if process]

    def call(self, command: str, **arguments: Any) -> dict[str, Any]:
        """Thread-safe. Returns the response, or raises Error."""
        assert self._process.stdin and self._process.stdout
        with self._lock:
            try:
                self._process.stdin.write(json.dumps({"command": command} | arguments).encode())
                self._process.stdin.write(b"\n")
                self._process.stdin.flush()
                line = self._process.stdout.readline()
            except BrokenPipeError:
                line = b""
        if not line:
            raise Error(f"nyala-bench exited with status {self._process.wait()} during {command}")
        response: dict[str, Any] = json.loads(line)
        if "error" in response:
            raise Error(f"{command} failed: {response['error']}")
        return response

    def close(self) -> None:
        for process in (self._process, self._adapter):
            if process:
                process.kill()
                process.wait()


class GeneratorGroup:
    """Sends each command to several generators at once. As a context manager, it ends them."""

    def __init__(self, cluster: Cluster, input_path: Path, process_indexes: Sequence[int]) -> None:
        self.processes = [GeneratorProcess(cluster, input_path, index) for index in process_indexes]
        self._executor = ThreadPoolExecutor(len(self.processes))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        for process in self.processes:
            process.close()
        self._executor.shutdown()

    def call_all(self, command: str, **arguments: Any) -> list[dict[str, Any]]:
        return list(
            self._executor.map(lambda process: process.call(command, **arguments), self.processes)
        )

    def stop_all(self, output_directory: Path) -> list[dict[str, Any]]:
        """Ends the traffic, saves the ledgers, and returns each process's report."""

        def stop_process(process: GeneratorProcess) -> dict[str, Any]:
            ledger_path = output_directory / f"process-{process.process_index}.ledger"
            return process.call("stop", ledger_path=str(ledger_path))

        return list(self._executor.map(stop_process, self.processes))
