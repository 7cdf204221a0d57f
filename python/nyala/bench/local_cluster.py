"""The cluster that a benchmark starts on this machine."""

import os
from pathlib import Path

from nyala.bench.cgroups import MemoryCgroups, find_own_cgroup
from nyala.bench.workload import ClusterSpec
from nyala.errors import Error
from nyala.local import LocalCluster, LocalClusterOptions, ServerProcess


class BenchmarkCluster(LocalCluster):
    """Applies the `nyalad` and the `memory_cap` of `spec`. It cannot start again after stop()."""

    def __init__(self, spec: ClusterSpec, directory: Path) -> None:
        super().__init__(directory)
        if spec.nyalad:
            self._executable = Path(spec.nyalad).resolve()
            if not (self._executable.is_file() and os.access(self._executable, os.X_OK)):
                raise Error(f"cluster.nyalad {spec.nyalad!r} is not an executable file")
        self._cgroups = (
            MemoryCgroups(find_own_cgroup(), spec.memory_cap) if spec.memory_cap else None
        )

    def spawn_process(self, process: ServerProcess, masters: str) -> None:
        super().spawn_process(process, masters)
        if self._cgroups and process.role == "tserver" and (pid := process.pid):
            self._cgroups.add_process(process.name, pid)

    def count_oom_kills(self) -> int | None:
        return self._cgroups.count_oom_kills() if self._cgroups else None

    def stop(self) -> None:
        if self.exists:
            super().stop()
        if self._cgroups:
            self._cgroups.close()


def start_local_cluster(spec: ClusterSpec, directory: Path) -> BenchmarkCluster:
    """The caller stops the cluster."""
    options = spec.model_dump(exclude={"memory_cap", "nyalad"})
    options["repair_delay"] = f"{round(spec.repair_delay * 1000)}ms"
    if certs_dir := os.environ.get("NYALA_CERTS_DIR"):
        options["certs_dir"] = os.path.abspath(certs_dir)
    cluster = BenchmarkCluster(spec, directory)
    try:
        return cluster.start(LocalClusterOptions(**options))
    except BaseException:
        cluster.stop()
        raise
