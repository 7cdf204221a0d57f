"""Measures what the servers use between two points of a run."""

import os
import threading
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from nyala.bench.cluster import Cluster
from nyala.errors import Error

CPU_SECONDS = "process_cpu_seconds_total"
RESIDENT_BYTES = "process_resident_memory_bytes"
THREAD_COUNT = "process_threads"
DESCRIPTOR_COUNT = "process_open_fds"
START_TIME = "process_start_time_seconds"
MIB = 1 << 20
# The metrics of `storage_timeline`.
STORAGE_METRICS = [
    "disk_stored_bytes",
    "tablet_stored_bytes",
    "wal_retained_bytes",
    "tablet_segments",
    "storage_flush_bytes_total",
    "storage_compaction_bytes_total",
]


def read_process_usage(pid: int) -> dict[str, float]:
    """Returns {} if the process has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
    except OSError:
        return {}
    return {
        CPU_SECONDS: (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        THREAD_COUNT: int(fields[17]),
        RESIDENT_BYTES: int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
        DESCRIPTOR_COUNT: descriptor_count,
    }


@dataclass
class ServerUsage:
    """Accumulates one server's samples across its restarts."""

    role: str
    incarnation: float | None = None
    latest: dict[str, float] = field(default_factory=dict)
    increases: dict[str, float] = field(default_factory=dict)
    peak_resident_bytes: float = 0

    def add_sample(self, incarnation: float, sample: dict[str, float], is_baseline: bool) -> None:
        if incarnation != self.incarnation:
            self.incarnation, self.latest = incarnation, {}
        for name, value in sample.items():
            if name.endswith("_total") and not is_baseline:
                increase = value - self.latest.get(name, 0)
                # A server that restarts itself keeps its process ID, and resets its counters.
                self.increases[name] = self.increases.get(name, 0) + (
                    increase if increase >= 0 else value
                )
        self.latest |= sample
        self.peak_resident_bytes = max(self.peak_resident_bytes, sample.get(RESIDENT_BYTES, 0))


class ResourceMonitor:
    """Reads /proc for the servers on this machine, and /metrics for the rest. Thread-safe."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._remote_servers = cluster.list_remote_servers()
        self._lock = threading.Lock()
        self._usages = {each.address: ServerUsage(each.role) for each in cluster.list_processes()}
        self._usages |= {each["address"]: ServerUsage("tserver") for each in self._remote_servers}
        self.paused_addresses: set[str] = set()

    def sample_processes(self, is_baseline: bool = False) -> None:
        """Costs the servers nothing."""
        for process in self._cluster.list_processes():
            with self._lock:
                if (pid := process.pid) is not None:
                    usage = self._usages[process.address]
                    usage.add_sample(pid, read_process_usage(pid), is_baseline)

    def sample_metrics(
        self, addresses: Sequence[str] | None = None, is_baseline: bool = False
    ) -> None:
        """Reads the counters of the servers at `addresses`, or of all, that can answer."""
        servers = [
            (each.address, each.http_address, pid)
            for each in self._cluster.list_processes()
            if (pid := each.pid) is not None and each.address not in self.paused_addresses
        ] + [(each["address"], each["http_address"], 0) for each in self._remote_servers]

        def sample_server(address: str, http_address: str, pid: int) -> None:
            try:
                metrics = self._cluster.read_metrics(http_address)
            except Error:
                return
            incarnation = pid or metrics.get(START_TIME, 0)
            if pid:
                metrics = {key: value for key, value in metrics.items() if "process_" not in key}
            with self._lock:
                self._usages[address].add_sample(incarnation, metrics, is_baseline)

        with ThreadPoolExecutor(32) as executor:
            for server in servers:
                if addresses is None or server[0] in addresses:
                    executor.submit(sample_server, *server)

    def sample_storage(self) -> dict[str, float]:
        """Adds STORAGE_METRICS over the tablet servers. A stopped one adds only its counters."""
        self.sample_metrics()
        stopped = {each.address for each in self._cluster.list_processes() if each.pid is None}
        stopped |= self.paused_addresses
        with self._lock:
            return {
                name: sum(
                    usage.latest.get(name, 0)
                    for address, usage in self._usages.items()
                    if usage.role == "tserver"
                    and (address not in stopped or name.endswith("_total"))
                )
                for name in STORAGE_METRICS
            }

    def summarize_usage(self, elapsed_seconds: float) -> dict[str, Any]:
        counters: Counter[str] = Counter()
        for usage in self._usages.values():
            counters.update(usage.increases)
        election_counter = self._cluster.election_counter
        cpu_seconds = counters.pop(CPU_SECONDS, None)
        return {
            "cpu_seconds": cpu_seconds,
            "election_count": counters[election_counter] if election_counter else None,
            "copy_count": counters[self._cluster.copy_counter],
            "oom_kill_count": self._cluster.count_oom_kills(),
            "tserver": self._summarize_role("tserver", elapsed_seconds),
            "master": self._summarize_role("master", elapsed_seconds),
            "counters": {name: value for name, value in sorted(counters.items()) if value},
        }

    def _summarize_role(self, role: str, elapsed_seconds: float) -> dict[str, float] | None:
        usages = [each for each in self._usages.values() if each.role == role and each.latest]
        if not usages:
            return None
        cores = [usage.increases.get(CPU_SECONDS, 0) / elapsed_seconds for usage in usages]

        def get_maximum(name: str) -> float:
            return max(usage.latest.get(name, 0) for usage in usages)

        return {
            "mean_cpu_cores": sum(cores) / len(cores),
            "max_cpu_cores": max(cores),
            "max_rss_mib": get_maximum(RESIDENT_BYTES) / MIB,
            "peak_rss_mib": max(usage.peak_resident_bytes for usage in usages) / MIB,
            "max_thread_count": get_maximum(THREAD_COUNT),
            "max_descriptor_count": get_maximum(DESCRIPTOR_COUNT),
        }
