"""A temporary cluster with capped memory, its command-line options and its metrics."""

import functools
import os
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click

import nyala
from nyala.bench.cluster import NyalaCluster
from nyala.bench.local_cluster import BenchmarkCluster, start_local_cluster
from nyala.bench.resources import MIB
from nyala.bench.workload import ClusterSpec
from nyala.cli.bench import exit_on_termination

REPLICATION_FACTOR = 3
HEALTH_TIMEOUT_SECONDS = 300

Metrics = defaultdict[str, float]


class StorageCluster(NyalaCluster):
    def __init__(self, local_cluster: BenchmarkCluster, memory_limit_bytes: int) -> None:
        super().__init__(local_cluster.masters, local_cluster)
        self.local = local_cluster
        self.client = self._client
        self.memory_limit_bytes = memory_limit_bytes

    def sum_metrics(self) -> Metrics:
        """Adds /metrics and /proc/PID/io over the running tablet servers."""
        totals = Metrics(float)
        for process in self.local.list_processes("tserver"):
            if (pid := process.pid) is None:
                continue
            for name, value in self.read_metrics(process.http_address).items():
                totals[name] += value
            for line in Path(f"/proc/{pid}/io").read_text().splitlines():
                name, _, text = line.partition(": ")
                totals[name] += int(text)
        return totals

    @contextmanager
    def measure_increases(self) -> Iterator[Metrics]:
        """After the block, the result has each metric's increase, and the elapsed "seconds".

        No tablet server may start or end during the block.
        """
        increases = Metrics(float)
        start_totals, start_time = self.sum_metrics(), time.monotonic()
        yield increases
        increases["seconds"] = time.monotonic() - start_time
        increases |= {
            name: value - start_totals[name] for name, value in self.sum_metrics().items()
        }

    def is_healthy(self) -> bool:
        try:
            return bool(self.check_health()["healthy"])
        except nyala.Unavailable:
            return False

    def wait_until_healthy(self) -> float:
        """Returns the elapsed seconds."""
        start_time = time.monotonic()
        while not self.is_healthy():
            if time.monotonic() - start_time > HEALTH_TIMEOUT_SECONDS:
                raise nyala.Error(f"the cluster is not healthy after {HEALTH_TIMEOUT_SECONDS} s")
            time.sleep(0.1)
        return time.monotonic() - start_time


def define_benchmark(
    description: str | None,
    tserver_count: int,
    memory_limit_mib: int,
    memory_cap_mib: int,
    repair_delay: float = 30,
) -> Callable[[Callable[..., None]], click.Command]:
    """Makes a command of a function that takes a StorageCluster and then its own click options."""
    cluster_options: list[click.Parameter] = [
        click.Option(
            ["--memory-limit-mib"],
            type=click.IntRange(1),
            default=memory_limit_mib,
            help="Of each tablet server.",
        ),
        click.Option(
            ["--memory-cap-mib"],
            type=click.IntRange(0),
            default=memory_cap_mib,
            help="The same with its page cache. 0 needs no cgroups.",
        ),
        click.Option(
            ["--cores", "core_count"],
            type=click.IntRange(1),
            default=6,
            help="For the servers and the load together.",
        ),
        click.Option(["--nyalad"], help="The path of another build's server."),
        click.Option(
            ["--directory"],
            type=click.Path(exists=True, file_okay=False),
            default=".",
            help="Holds the servers' data during the run.",
        ),
    ]

    def create_command(function: Callable[..., None]) -> click.Command:
        @click.command(
            help=description, params=cluster_options, context_settings={"show_default": True}
        )
        @functools.wraps(function)
        def run_benchmark(
            memory_limit_mib: int,
            memory_cap_mib: int,
            core_count: int,
            nyalad: str | None,
            directory: str,
            **options: Any,
        ) -> None:
            exit_on_termination()
            cores = sorted(os.sched_getaffinity(0))[:core_count]
            os.sched_setaffinity(0, cores)
            spec = ClusterSpec(
                tserver_count=tserver_count,
                memory_limit=f"{memory_limit_mib}MiB",
                memory_cap=memory_cap_mib * MIB,
                nyalad=nyalad,
                repair_delay=repair_delay,
                tserver_arguments=[f"--threads={len(cores)}"],
            )
            try:
                with _open_cluster(spec, directory) as local_cluster:
                    function(StorageCluster(local_cluster, memory_limit_mib * MIB), **options)
            except nyala.Error as error:
                raise click.ClickException(str(error)) from None

        return run_benchmark

    return create_command


@contextmanager
def _open_cluster(spec: ClusterSpec, parent_directory: str) -> Iterator[BenchmarkCluster]:
    with (
        tempfile.TemporaryDirectory(prefix="nyala-storage-", dir=parent_directory) as directory,
        start_local_cluster(spec, Path(directory)) as local_cluster,
    ):
        yield local_cluster
        if kill_count := local_cluster.count_oom_kills():
            raise nyala.Error(f"{kill_count} servers were killed for exceeding --memory-cap-mib")
