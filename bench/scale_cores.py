"""Runs a workload with each tablet server pinned to 1, 2, 4 and 8 cores."""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import click

from nyala.bench.local_cluster import start_local_cluster
from nyala.bench.workload import load_workload

COLUMNS = (
    "Cores",
    "Rows/s",
    "Per CPU-second",
    "Cores used",
    "Loop busy",
    "Loop preempted",
    "Write p50",
    "Write p99",
)


def pin_process(pid: int, cpus: list[int]) -> None:
    """Later threads inherit the affinity."""
    for thread in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), cpus)


def read_loop_seconds(pids: list[int]) -> tuple[float, float]:
    """Returns the mean times for which the servers' main threads have run and waited for a core."""
    samples = [Path(f"/proc/{pid}/task/{pid}/schedstat").read_text().split() for pid in pids]
    return (
        statistics.mean(int(fields[0]) for fields in samples) / 1e9,
        statistics.mean(int(fields[1]) for fields in samples) / 1e9,
    )


def measure_workload(
    workload_path: Path, overrides: tuple[str, ...], core_count: int, directory: Path
) -> dict[str, Any]:
    """Returns the benchmark's result, with the loops' busy and preempted time in "loop_shares"."""
    workload = load_workload(workload_path, overrides)
    spec = workload.cluster
    spec.tserver_arguments = [*spec.tserver_arguments, f"--threads={core_count}"]
    cpus = sorted(os.sched_getaffinity(0))
    client_cpus = cpus[spec.tserver_count * core_count :]
    if not client_cpus:
        raise click.UsageError(
            f"{spec.tserver_count} tablet servers with {core_count} cores each leave none of "
            f"the {len(cpus)} cores for the load generator"
        )
    with start_local_cluster(spec, directory / "cluster") as cluster:
        pids = [process.pid for process in cluster.list_processes("tserver") if process.pid]
        for index, pid in enumerate(pids):
            pin_process(pid, cpus[index * core_count : (index + 1) * core_count])
        command = ["taskset", "--cpu-list", ",".join(map(str, client_cpus))]
        command += [sys.executable, "-m", "nyala", "bench", "run", str(workload_path)]
        command += ["--masters", cluster.masters, "--output", str(directory / "output")]
        command += [f"--set={override}" for override in overrides]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as benchmark:
            assert benchmark.stderr is not None
            progress = ""
            while "Running" not in progress and (line := benchmark.stderr.readline()):
                progress += line
            time.sleep(workload.warmup)
            start_seconds = read_loop_seconds(pids)
            time.sleep(workload.duration)
            loop_shares = [
                (end - start) / workload.duration
                for start, end in zip(start_seconds, read_loop_seconds(pids), strict=True)
            ]
            progress += benchmark.stderr.read()
    if benchmark.returncode != 0:
        raise click.ClickException(f"the run with {core_count} cores failed:\n{progress}")
    result: dict[str, Any] = json.loads((directory / "output" / "result.json").read_text())
    return result | {"loop_shares": loop_shares}


@click.command(help=__doc__)
@click.argument("workload_path", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--cores", "core_counts", type=click.IntRange(1), multiple=True, default=(1, 2, 4, 8))
@click.option("--set", "overrides", multiple=True, help="As for `nyala bench run`.")
@click.option(
    "--directory",
    type=click.Path(exists=True, file_okay=False),
    default=".",
    help="Holds the servers' data during a run. /dev/shm takes the disk out of the measurement.",
)
def main(
    workload_path: Path, core_counts: tuple[int, ...], overrides: tuple[str, ...], directory: str
) -> None:
    click.echo(" | ".join(COLUMNS))
    for core_count in core_counts:
        with tempfile.TemporaryDirectory(prefix="scale-cores-", dir=directory) as run_directory:
            result = measure_workload(workload_path, overrides, core_count, Path(run_directory))
        latency = result["latency"]["all"]["write"]
        cells = [
            str(core_count),
            f"{result['throughput']['rows_per_second']:,.0f}",
            f"{result['throughput']['rows_per_cpu_second']:,.0f}",
            f"{result['servers']['tserver']['mean_cpu_cores']:.2f}",
            *(f"{share:.0%}" for share in result["loop_shares"]),
            f"{latency['p50_ms']:.1f} ms",
            f"{latency['p99_ms']:.1f} ms",
        ]
        click.echo(" | ".join(map(str.rjust, cells, map(len, COLUMNS))))


if __name__ == "__main__":
    main()
