"""Memory caps that include the page cache, with Linux control groups of version 1 or 2."""

import os
import uuid
from contextlib import ExitStack, suppress
from pathlib import Path, PurePath

from nyala.errors import Error


def find_own_cgroup(process_directory: Path = Path("/proc/self")) -> Path:
    """Returns the directory of the process's cgroup in the memory controller's hierarchy."""
    paths: dict[str, PurePath] = {}
    for line in (process_directory / "cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        paths |= dict.fromkeys(controllers.split(","), PurePath(path))
    is_version_1 = "memory" in paths
    own_path = paths.get("memory" if is_version_1 else "")
    for line in (process_directory / "mountinfo").read_text().splitlines():
        _, _, _, root, mount_point, *_, file_system, _, options = line.split(" ")
        has_controller = file_system == "cgroup2"
        if is_version_1:
            has_controller = file_system == "cgroup" and "memory" in options.split(",")
        if has_controller and own_path and own_path.is_relative_to(root):
            return Path(mount_point, own_path.relative_to(root))
    raise Error("memory_cap needs the cgroup memory controller, which is not mounted")


class MemoryCgroups:
    """Named children of the cgroup `parent`, each limited to `cap_bytes`.

    With version 2, this process must be the only one in `parent`, so start the servers afterwards.
    """

    def __init__(self, parent: Path, cap_bytes: int) -> None:
        self._parent = parent
        self._prefix = f"nyala-{uuid.uuid4().hex[:8]}-"
        self._directories: dict[str, Path] = {}
        self._cleanup = ExitStack()
        self._is_version_2 = (parent / "cgroup.subtree_control").exists()
        self._cap_bytes = cap_bytes
        if self._is_version_2:
            try:
                self._enable_controller()
            except OSError as error:
                self.close()
                raise self._explain_error(error) from None

    def add_process(self, name: str, pid: int) -> None:
        """Moves `pid` into the cgroup `name`. A restarted server thereby keeps its page cache."""
        try:
            if name not in self._directories:
                self._directories[name] = self._create_capped_cgroup(name)
            (self._directories[name] / "cgroup.procs").write_text(str(pid))
        except OSError as error:
            raise self._explain_error(error) from None

    def count_oom_kills(self) -> int:
        """Returns how many processes the kernel has killed for exceeding their cap."""
        file_name = "memory.events" if self._is_version_2 else "memory.oom_control"
        return sum(
            int(line.split()[1])
            for directory in self._directories.values()
            for line in (directory / file_name).read_text().splitlines()
            if line.startswith("oom_kill ")
        )

    def close(self) -> None:
        """Removes the cgroups, whose processes must have exited."""
        self._directories.clear()
        self._cleanup.close()

    def _explain_error(self, error: OSError) -> Error:
        advice = "as root"
        if self._is_version_2:
            advice = "under `systemd-run --user --scope -p Delegate=yes`"
        return Error(
            f"cannot apply memory_cap below the cgroup {self._parent}: {error}; "
            f"run the command {advice}, or set memory_cap to 0"
        )

    def _create_cgroup(self, name: str) -> Path:
        directory = self._parent / (self._prefix + name)
        directory.mkdir()
        self._cleanup.callback(directory.rmdir)
        return directory

    def _create_capped_cgroup(self, name: str) -> Path:
        limit_name, swap_name = "memory.limit_in_bytes", "memory.swappiness"
        if self._is_version_2:
            limit_name, swap_name = "memory.max", "memory.swap.max"
        directory = self._create_cgroup(name)
        (directory / limit_name).write_text(str(self._cap_bytes))
        if (directory / swap_name).exists():
            (directory / swap_name).write_text("0")
        return directory

    def _enable_controller(self) -> None:
        """Version 2 enables a controller only for the children of a cgroup without processes."""
        control_path = self._parent / "cgroup.subtree_control"
        if "memory" in control_path.read_text().split():
            return
        directory = self._create_cgroup("benchmark")
        (directory / "cgroup.procs").write_text(str(os.getpid()))
        self._cleanup.callback(self._move_processes_to_parent, directory)
        control_path.write_text("+memory")
        self._cleanup.callback(control_path.write_text, "-memory")

    def _move_processes_to_parent(self, directory: Path) -> None:
        for pid in (directory / "cgroup.procs").read_text().split():
            with suppress(ProcessLookupError):
                (self._parent / "cgroup.procs").write_text(pid)
