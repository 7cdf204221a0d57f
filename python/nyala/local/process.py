"""One `nyalad` process of a local cluster. It outlives the command that starts it."""

import contextlib
import os
import select
import signal
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class ServerProcess:
    """A server's name, addresses and files. Its state is read from the system on each call."""

    cluster_directory: Path
    name: str
    role: str
    address: str
    http_address: str
    arguments: list[str]

    @property
    def data_directory(self) -> Path:
        return self.cluster_directory / self.name

    @property
    def log_path(self) -> Path:
        return self.cluster_directory / f"{self.name}.log"

    @property
    def pid(self) -> int | None:
        """The process ID, or None if the server is not running."""
        with self._open_process() as process:
            return None if process is None else process[0]

    @property
    def _pid_path(self) -> Path:
        return self.cluster_directory / f"{self.name}.pid"

    @property
    def _origin_path(self) -> Path:
        """Holds the PID file's text and the directory's inode. 0.3.0 reads only the PID file."""
        return self.cluster_directory / f"{self.name}.origin"

    def spawn(self, executable: Path, masters: str) -> None:
        """Starts the server in its own session, with its output appended to `log_path`."""
        command = [str(executable), self.role]
        if self.role != "replicator":
            command += ["--data-dir", str(self.data_directory), "--listen", self.address]
        command += ["--http-listen", self.http_address]
        command += ["--masters", masters, *self.arguments]
        self.spawn_command(command, os.environ)

    def spawn_command(self, command: list[str], environment: Mapping[str, str]) -> None:
        log_flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
        pid = os.posix_spawn(
            command[0],
            command,
            environment,
            file_actions=[
                (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
                (os.POSIX_SPAWN_OPEN, 1, self.log_path, log_flags, 0o644),
                (os.POSIX_SPAWN_DUP2, 1, 2),
            ],
            setsid=True,
        )
        process_line = f"{pid} {_read_process_identity(pid)}"
        self._pid_path.write_text(process_line)
        self._origin_path.write_text(f"{process_line}\n{self.cluster_directory.stat().st_ino}")

    def send_signal(self, signal_number: int) -> bool:
        """Returns False if the server is not running."""
        with self._open_process() as process, contextlib.suppress(ProcessLookupError):
            if process is not None:
                signal.pidfd_send_signal(process[1], signal_number)
                return True
        return False

    def wait_for_exit(self, timeout: float | None = None) -> bool:
        """Returns False if the server is still running after `timeout` seconds."""
        with self._open_process() as process:
            return process is None or _wait_for_exit(process[1], timeout)

    def read_log_tail(self, line_count: int = 5) -> str:
        lines = self.log_path.read_text(errors="replace").splitlines()
        return "\n".join(lines[-line_count:])

    @contextlib.contextmanager
    def _open_process(self) -> Iterator[tuple[int, int] | None]:
        """Yields (pid, pidfd) if the recorded process is running, and not a reuse of its ID."""
        try:
            process_line = self._pid_path.read_text()
            pid_text, _, identity = process_line.partition(" ")
            pid = int(pid_text)
            descriptor = os.pidfd_open(pid)
        except (FileNotFoundError, ProcessLookupError, ValueError):
            yield None
            return
        try:
            # The identity is read after the descriptor is open, so both name the same process.
            is_same_process = _read_process_identity(pid) == identity
            is_copy = self._is_pid_file_copied(process_line)
            is_running = is_same_process and not is_copy and not _wait_for_exit(descriptor, 0)
            yield (pid, descriptor) if is_running else None
        finally:
            os.close(descriptor)

    def _is_pid_file_copied(self, process_line: str) -> bool:
        """If 0.3.0 started the process, the origin file is missing or names an earlier process."""
        try:
            origin_line, _, inode_text = self._origin_path.read_text().partition("\n")
        except FileNotFoundError:
            return False
        directory_inode = self.cluster_directory.stat().st_ino
        return origin_line == process_line and inode_text != str(directory_inode)


def _read_process_identity(pid: int) -> str | None:
    """Returns the machine's boot ID and the start time of the process, or None if it is gone."""
    try:
        fields_after_name = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{boot_id} {int(fields_after_name[19])}"


def _wait_for_exit(pidfd: int, timeout: float | None) -> bool:
    poller = select.poll()
    poller.register(pidfd, select.POLLIN)
    if not poller.poll(None if timeout is None else timeout * 1000):
        return False
    with contextlib.suppress(ChildProcessError):  # Only the parent can reap the zombie.
        os.waitid(os.P_PIDFD, pidfd, os.WEXITED | os.WNOHANG)
    return True
