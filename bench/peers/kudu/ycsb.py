"""Runs the YCSB workloads A to F on Nyala and on Kudu in turn. See docs/ycsb.md."""

import contextlib
import re
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
from run import BUILD_DIRECTORY, SOURCE_DIRECTORY, KuduCluster

from nyala.bench.resources import CPU_SECONDS, read_process_usage
from nyala.bench.workload import ClusterSpec
from nyala.cli.bench import exit_on_termination
from nyala.executables import find_executable
from nyala.local import LocalCluster, LocalClusterOptions

SYSTEMS = ("nyala", "kudu", "kudu-fsync")
TSERVER_COUNT = 3
TABLET_COUNT = 12
OPERATIONS = ("read", "update", "insert", "scan", "readmodifywrite")
# In YCSB's recommended order, so that the two workloads that insert rows come last.
PROPORTIONS_BY_WORKLOAD = {
    "A": {"read": 0.5, "update": 0.5},
    "B": {"read": 0.95, "update": 0.05},
    "C": {"read": 1},
    "F": {"read": 0.5, "readmodifywrite": 0.5},
    "D": {"read": 0.95, "insert": 0.05},
    "E": {"scan": 0.95, "insert": 0.05},
}


class YcsbClient:
    def __init__(
        self, cluster: LocalCluster | KuduCluster, class_path: str, properties: dict[str, Any]
    ) -> None:
        self._cluster = cluster
        self._class_path = class_path
        self._properties = properties

    def run_phase(self, phase: str, properties: dict[str, Any]) -> str:
        """Returns the throughput, the servers' CPU time and the latencies. Fails on any error."""
        command = ["java", "-Xms2g", "--add-opens=java.base/java.nio=ALL-UNNAMED"]
        command += ["-cp", self._class_path, "site.ycsb.Client", phase]
        for name, value in (self._properties | properties).items():
            command += ["-p", f"{name}={value}"]
        initial_cpu_seconds = self._read_cpu_seconds()
        process = subprocess.run(command, capture_output=True, text=True, check=True)
        cpu_seconds = self._read_cpu_seconds() - initial_cpu_seconds
        if set(re.findall(r"Return=(\w+)", process.stdout)) != {"OK"}:
            raise click.ClickException(f"YCSB failed:\n{process.stdout}{process.stderr[:2000]}")
        lines = re.findall(r"^\[(.+)\], (.+), ([\d.]+)$", process.stdout, re.MULTILINE)
        figures = {(section, name): float(value) for section, name, value in lines}
        rate = figures["OVERALL", "Throughput(ops/sec)"]
        operation_count = rate * figures["OVERALL", "RunTime(ms)"] / 1000
        summary = f"{rate:.0f}/s cpu {1e6 * cpu_seconds / operation_count:.0f}"
        for section in ("READ", "SCAN", "UPDATE", "INSERT"):
            if (section, "Operations") in figures:
                p50, p99 = (figures[section, f"{rank}thPercentileLatency(us)"] for rank in (50, 99))
                summary += f" {section.lower()} {p50:.0f}/{p99:.0f}"
        return summary

    def _read_cpu_seconds(self) -> float:
        return sum(
            read_process_usage(each.pid)[CPU_SECONDS] for each in self._cluster.list_processes()
        )


@contextlib.contextmanager
def start_system(system: str, directory: Path) -> Iterator[YcsbClient]:
    if system == "nyala":
        jar = find_executable("nyalad").parents[1] / "java" / "nyala-ycsb.jar"
        with LocalCluster(directory).start(
            LocalClusterOptions(tserver_count=TSERVER_COUNT)
        ) as nyala:
            properties = {"nyala.masters": nyala.masters, "nyala.tablets": TABLET_COUNT}
            yield YcsbClient(nyala, str(jar), {"db": "nyala.ycsb.NyalaBinding"} | properties)
        return
    flags = ["--block_cache_capacity_mb=4096", "--maintenance_manager_num_threads=2"]
    flags += ["--log_force_fsync_all"] if system == "kudu-fsync" else []
    with KuduCluster(
        ClusterSpec(tserver_count=TSERVER_COUNT), directory, flags, attempt_timeout=0
    ) as kudu:
        splits = (f"user{1000 + 8223 * index // TABLET_COUNT}" for index in range(1, TABLET_COUNT))
        properties = {"kudu.masters": kudu.masters, "kudu.splits": ",".join(splits)}
        class_path = f"{BUILD_DIRECTORY}/classes:{BUILD_DIRECTORY}/dependency/*"
        yield YcsbClient(kudu, class_path, {"db": "nyala.bench.KuduBinding"} | properties)


@click.command(context_settings={"show_default": True})
@click.option("--system", "systems", type=click.Choice(SYSTEMS), multiple=True, default=SYSTEMS)
@click.option(
    "--workload",
    "workloads",
    type=click.Choice(PROPORTIONS_BY_WORKLOAD),
    multiple=True,
    default=list(PROPORTIONS_BY_WORKLOAD),
)
@click.option("--records", "record_count", type=click.IntRange(1), default=200_000)
@click.option("--seconds", type=click.IntRange(1), default=10, help="Of each workload.")
@click.option("--threads", "thread_count", type=click.IntRange(1), default=32)
def run_workloads(
    systems: list[str], workloads: list[str], record_count: int, seconds: int, thread_count: int
) -> None:
    """Print operations per second, and in microseconds the server CPU per operation and p50/p99."""
    exit_on_termination()
    if set(systems) != {"nyala"}:
        build_command = ["mvn", "--quiet", "--batch-mode", "--file", SOURCE_DIRECTORY, "compile"]
        subprocess.run(build_command, stdout=2, check=True)
    common_properties = {
        "workload": "site.ycsb.workloads.CoreWorkload",
        "recordcount": record_count,
        "threadcount": thread_count,
        "dataintegrity": "true",
        "hdrhistogram.percentiles": "50,99",
    }
    for system in systems:
        with (
            tempfile.TemporaryDirectory() as directory,
            start_system(system, Path(directory) / "cluster") as client,
        ):
            click.echo(f"{system} load {client.run_phase('-load', common_properties)}")
            for workload in workloads:
                proportions = PROPORTIONS_BY_WORKLOAD[workload]
                properties = {f"{each}proportion": proportions.get(each, 0) for each in OPERATIONS}
                properties |= {
                    "operationcount": 25 * record_count,
                    "maxexecutiontime": seconds,
                    "maxscanlength": 100,
                    "requestdistribution": "latest" if workload == "D" else "zipfian",
                }
                click.echo(
                    f"{system} {workload} {client.run_phase('-t', common_properties | properties)}"
                )


if __name__ == "__main__":
    run_workloads()
