"""Runs a workload, and prints the tablet servers' rates and sizes for each period of the run."""

import json
import math
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

import click
from scale_cores import pin_process

from nyala.bench.cluster import NyalaCluster
from nyala.bench.local_cluster import start_local_cluster
from nyala.bench.resources import CPU_SECONDS, MIB
from nyala.bench.workload import Workload, load_workload
from nyala.local.process import ServerProcess

REPLICATION_FACTOR = 3
SECTOR_BYTES = 512


@dataclass
class Sample:
    time: float  # Since the start of the warmup.
    totals: Counter[str]  # Of all tablet servers.
    maximums: Counter[str]  # Of any one tablet server.
    device_bytes: int


def read_device_bytes(directory: Path) -> int:
    """Returns the bytes written to the block device of `directory`, or 0 if it has none."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return int(path.read_text().split()[6]) * SECTOR_BYTES if path.exists() else 0


def read_server_usage(process: ServerProcess) -> Counter[str]:
    status = Path(f"/proc/{process.pid}/status").read_text()
    usage = Counter(peak_rss_bytes=1024 * int(status.partition("VmHWM:")[2].split()[0]))
    for suffix in ("extents", "wal"):
        for path in process.data_directory.glob(f"current/*/*.{suffix}"):
            with suppress(FileNotFoundError):  # The server removes and renames files meanwhile.
                usage[f"{suffix}_bytes"] += path.stat().st_size
                usage["file_count"] += 1
    return usage


def take_sample(cluster: NyalaCluster, directory: Path, start_time: float) -> Sample:
    sample = Sample(
        time.monotonic() - start_time, Counter(), Counter(), read_device_bytes(directory)
    )
    for process in cluster.list_processes():
        if process.role == "tserver":
            values = Counter(cluster.read_metrics(process.http_address))
            values.update(read_server_usage(process))
            sample.totals.update(values)
            sample.maximums |= values
    return sample


def describe_period(start: Sample, end: Sample, timeline: list[dict[str, Any]]) -> dict[str, str]:
    seconds = end.time - start.time
    increases = end.totals - start.totals
    row_count = max(increases["rows_applied_total"] / REPLICATION_FACTOR, 1)
    sync_count = max(increases["wal_syncs_total"], 1)
    writes = [
        row
        for row in timeline
        if row["operation"] == "write" and start.time <= row["time"] < end.time
    ]
    p99s = sorted(float(row["p99_ms"]) for row in writes if row["request_count"]) or [math.nan]

    def format_bytes_per_row(name: str) -> str:
        return f"{increases[name] / row_count:,.0f}"

    def format_mib(name: str) -> str:
        return f"{end.maximums[name] / MIB:,.0f}"

    return {
        "End, s": f"{end.time:.0f}",
        "Applied rows/s": f"{row_count / seconds:,.0f}",
        "Completed rows/s": f"{sum(row['completed_row_count'] for row in writes) / seconds:,.0f}",
        "Median p99, ms": f"{p99s[len(p99s) // 2]:.0f}",
        "Worst p99, ms": f"{p99s[-1]:.0f}",
        "CPU, us/row": f"{increases[CPU_SECONDS] / row_count * 1e6:.1f}",
        "Rows/sync": f"{row_count * REPLICATION_FACTOR / sync_count:,.0f}",
        "Log, B/row": format_bytes_per_row("wal_synced_bytes_total"),
        "Flush, B/row": format_bytes_per_row("storage_flush_bytes_total"),
        "Compaction, B/row": format_bytes_per_row("storage_compaction_bytes_total"),
        "Device, B/row": f"{(end.device_bytes - start.device_bytes) / row_count:,.0f}",
        "Device, MB/s": f"{(end.device_bytes - start.device_bytes) / seconds / 1e6:,.0f}",
        "Peak RSS, MiB": format_mib("peak_rss_bytes"),
        "Log files, MiB": format_mib("wal_bytes"),
        "Extent files, MiB": format_mib("extents_bytes"),
        "Segments, MiB": format_mib("tablet_stored_bytes"),
        "Segment count": f"{end.maximums['tablet_segments']:,.0f}",
        "File count": f"{end.maximums['file_count']:,}",
    }


def pin_servers(cluster: NyalaCluster, core_count: int) -> None:
    """Gives each tablet server `core_count` cores, and this process and its children the rest."""
    cpus = sorted(os.sched_getaffinity(0))
    pids = [each.pid for each in cluster.list_processes() if each.role == "tserver" and each.pid]
    if len(pids) * core_count >= len(cpus):
        raise click.UsageError(
            f"{len(pids)} tablet servers with {core_count} cores each leave none of the "
            f"{len(cpus)} cores for the load generator"
        )
    for index, pid in enumerate(pids):
        pin_process(pid, cpus[index * core_count : (index + 1) * core_count])
    os.sched_setaffinity(0, cpus[len(pids) * core_count :])


def sample_run(
    cluster: NyalaCluster, arguments: list[str], workload: Workload, period: float, directory: Path
) -> list[Sample]:
    """Runs `nyala bench run` with `arguments`. Returns a sample at each end of each period."""
    progress_path = directory / "progress.log"
    command = [sys.executable, "-m", "nyala", "bench", "run", "--masters", cluster.masters]
    samples: list[Sample] = []
    with (
        progress_path.open("w") as progress,
        subprocess.Popen(command + arguments, stdout=subprocess.DEVNULL, stderr=progress) as run,
    ):
        while run.poll() is None and "Running" not in progress_path.read_text():
            time.sleep(0.02)
        start_time = time.monotonic()
        for index in range(int(workload.duration / period) + 1):
            with suppress(subprocess.TimeoutExpired):
                run.wait(start_time + workload.warmup + index * period - time.monotonic())
                break
            samples.append(take_sample(cluster, directory, start_time))
    if run.returncode != 0:
        click.echo(progress_path.read_text(), err=True)
    return samples


def print_summary(result: dict[str, Any], final_sample: Sample) -> None:
    click.echo(
        f"{result['throughput']['rows_per_second']:,.0f} rows/s; "
        f"{result['servers']['election_count']:.0f} elections; "
        f"{result['servers']['copy_count']:.0f} copies; peak RSS with the final checks "
        f"{final_sample.maximums['peak_rss_bytes'] / MIB:,.0f} MiB"
    )
    for operation, latency in result["latency"]["all"].items():
        if latency["request_count"]:
            click.echo(
                f"{operation}: p50 {latency['p50_ms']} ms, p99 {latency['p99_ms']} ms, "
                f"{latency['failure_count']:,} of {latency['request_count']:,} failed"
            )


@click.command(help=__doc__)
@click.argument("workload_path", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--set", "overrides", multiple=True, help="As for `nyala bench run`.")
@click.option("--period", type=click.FloatRange(1), default=60, help="In seconds.")
@click.option(
    "--cores",
    "core_count",
    type=click.IntRange(1),
    help="Pins each tablet server to this many cores, and the load generator to the rest.",
)
@click.option(
    "--directory",
    type=click.Path(exists=True, file_okay=False),
    default=".",
    help="Holds the servers' data during the run.",
)
def main(
    workload_path: Path,
    overrides: tuple[str, ...],
    period: float,
    core_count: int | None,
    directory: str,
) -> None:
    workload = load_workload(workload_path, overrides)
    spec = workload.cluster
    if core_count:
        spec.tserver_arguments = [*spec.tserver_arguments, f"--threads={core_count}"]
    with (
        tempfile.TemporaryDirectory(prefix="sample-periods-", dir=directory) as name,
        start_local_cluster(spec, Path(name, "cluster")) as local_cluster,
    ):
        cluster = NyalaCluster(local_cluster.masters, local_cluster)
        if core_count:
            pin_servers(cluster, core_count)
        arguments = [str(workload_path), f"--output={name}/output"]
        arguments += [f"--set={override}" for override in overrides]
        samples = sample_run(cluster, arguments, workload, period, Path(name))
        result_path = Path(name, "output", "result.json")
        if not result_path.exists():
            raise click.ClickException("the run ended without a result")
        result = json.loads(result_path.read_text())
        # `row_limit` can end the traffic before the last period.
        end_time = workload.warmup + result["measured_seconds"] + period / 4
        samples = [sample for sample in samples if sample.time <= end_time]
        periods = [
            describe_period(start, end, result["timeline"]) for start, end in pairwise(samples)
        ]
        for label in periods[0] if periods else ():
            click.echo(f"{label:17}" + "".join(f" | {each[label]:>9}" for each in periods))
        print_summary(result, take_sample(cluster, Path(name), 0))
    if not result["passed"]:
        raise click.ClickException(f"the run has not passed: {'; '.join(result['problems'])}")


if __name__ == "__main__":
    main()
