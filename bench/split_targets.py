"""Measures automatic splits and placement by load. `nyala bench run` checks every answer."""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import click
from scale_cores import pin_process

from nyala.bench.cluster import NyalaCluster
from nyala.bench.figures import format_figure
from nyala.bench.local_cluster import BenchmarkCluster, start_local_cluster
from nyala.bench.resources import CPU_SECONDS
from nyala.bench.workload import load_workload
from nyala.cli.bench import exit_on_termination

WORKLOAD_PATH = Path(__file__).with_name("workloads") / "parts" / "splits.toml"
TABLE_NAME = "shipments"
PERIOD_SECONDS = 5
CLOSED_LOOP = "writers.closed_loop=true"
SPLIT_THREAD_COUNT = 32


@dataclass(frozen=True)
class Settings:
    server_count: int
    rows_per_second: int
    directory: str
    overrides: tuple[str, ...]


class Run:
    """One cluster with its traffic. Times are in seconds since the start of the traffic."""

    def __init__(
        self, cluster: BenchmarkCluster, server_cores: list[int], stack: ExitStack
    ) -> None:
        self.cluster = cluster
        self.client = stack.enter_context(cluster.connect())
        self.result: dict[str, Any] = {}
        self.start_time = 0.0
        self._server_cores = server_cores
        self._metrics = NyalaCluster(cluster.masters, cluster)

    def pin_servers(self) -> None:
        for index, process in enumerate(self.cluster.list_processes("tserver")):
            if process.pid:
                pin_process(process.pid, [self._server_cores[index % len(self._server_cores)]])

    def sleep_until(self, seconds: float) -> None:
        time.sleep(max(self.start_time + seconds - time.monotonic(), 0))

    def _read_cpu_seconds(self) -> list[float]:
        processes = self.cluster.list_processes("tserver")
        return [self._metrics.read_metrics(each.http_address)[CPU_SECONDS] for each in processes]

    def measure_busiest_server(self, start_seconds: float) -> float:
        """Returns the highest CPU time of a server in one period, over the mean."""
        self.sleep_until(start_seconds)
        before = self._read_cpu_seconds()
        self.sleep_until(start_seconds + PERIOD_SECONDS)
        increases = [
            end - start for start, end in zip(before, self._read_cpu_seconds(), strict=True)
        ]
        return max(increases) / statistics.mean(increases)

    def count_changes(self) -> float:
        """Returns how many moves, transfers and splits the master has started."""
        metrics = self._metrics.read_metrics(self.cluster.list_processes("master")[0].http_address)
        names = ("requested_moves", "requested_transfers", "published_splits")
        return sum(metrics.get(f"master_{name}_total", 0) for name in names)

    def count_tablets(self) -> int:
        return len(self.client.open_table(TABLE_NAME).list_tablets())

    def list_writes(self, start_seconds: float, end_seconds: float, field: str) -> list[float]:
        """Returns the timeline's `field` for each second."""
        return [
            float(row[field])
            for row in self.result["timeline"]
            if row["operation"] == "write"
            and start_seconds <= row["time"] < end_seconds
            and row[field] is not None
        ]

    def get_rate(self, start_seconds: float) -> float:
        row_counts = self.list_writes(
            start_seconds, start_seconds + PERIOD_SECONDS, "completed_row_count"
        )
        return sum(row_counts) / PERIOD_SECONDS


@contextmanager
def start_run(
    settings: Settings, server_count: int, duration: float, *overrides: str
) -> Iterator[Run]:
    """The traffic runs during the block. `Run.result` is set afterwards.

    Each tablet server has one core, and the master and the generators share the others. With fewer
    than two cores for each server, servers share cores, and the figures mean little.
    """
    overrides = (
        f"cluster.tserver_count={server_count}",
        f"duration={duration}",
        *overrides,
        *settings.overrides,
    )
    spec = load_workload(WORKLOAD_PATH, overrides).cluster
    cores = sorted(os.sched_getaffinity(0))
    server_cores = cores[: max(min(settings.server_count, len(cores) // 2), 1)]
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=settings.directory)))
        os.sched_setaffinity(0, cores[len(server_cores) :] or cores)
        stack.callback(os.sched_setaffinity, 0, cores)
        cluster = stack.enter_context(start_local_cluster(spec, directory / "cluster"))
        run = Run(cluster, server_cores, stack)
        run.pin_servers()
        command = [sys.executable, "-m", "nyala", "bench", "run", str(WORKLOAD_PATH)]
        command += [f"--masters={cluster.masters}", f"--output={directory}/output"]
        command += [f"--set={override}" for override in overrides]
        log_path = directory / "progress.log"
        log = stack.enter_context(log_path.open("w"))
        process = stack.enter_context(
            subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log)
        )
        stack.callback(process.terminate)
        while process.poll() is None and "Running" not in log_path.read_text():
            time.sleep(0.02)
        run.start_time = time.monotonic()
        yield run
        if process.wait() != 0:
            raise click.ClickException(f"the run has not passed:\n{log_path.read_text()}")
        run.result = json.loads((directory / "output" / "result.json").read_text())


def print_figures(label: str, **figures: float) -> None:
    cells = [f"{name}={format_figure(float(value))}" for name, value in figures.items()]
    click.echo(f"{label}: {' '.join(cells)}")


def print_rates(label: str, run: Run, duration: int) -> None:
    rates = (f"{run.get_rate(start) / 1000:.0f}" for start in range(0, duration, PERIOD_SECONDS))
    click.echo(f"{label}, thousand rows/s in each {PERIOD_SECONDS} s: {' '.join(rates)}")


def hash_table(settings: Settings) -> str:
    return f"tables.{TABLE_NAME}.hash_buckets={2 * settings.server_count}"


def measure_growth(settings: Settings) -> None:
    """A table of one tablet should reach 0.8 times a hashed table's rate within 30 s."""
    duration, count = 40, settings.server_count
    fixed = f"tables.{TABLE_NAME}.auto_split=false"
    with start_run(settings, count, duration, CLOSED_LOOP, hash_table(settings), fixed) as hashed:
        pass
    with start_run(settings, count, duration, CLOSED_LOOP) as growing:
        growing.sleep_until(30)
        tablet_count = growing.count_tablets()
    print_rates("hashed", hashed, duration)
    print_rates("one tablet", growing, duration)
    print_figures(
        "growth", rate_ratio=growing.get_rate(25) / hashed.get_rate(25), tablet_count=tablet_count
    )


def measure_hot_range(settings: Settings) -> None:
    """With 20% of the writes in a narrow range, each server should be within 1.3x of the mean."""
    table = {
        "key_ranges": 2 * settings.server_count,
        "zipf_exponent": 0,
        "hot_fraction": 0.2,
        "hot_width": 0.001,
        "hot_duration": 1e9,
    }
    overrides = [f"tables.{TABLE_NAME}.{name}={value}" for name, value in table.items()]
    rate = f"writers.rows_per_second={settings.rows_per_second}"
    with start_run(settings, settings.server_count, 50, rate, *overrides) as run:
        initial_ratio = run.measure_busiest_server(0)
        ratio = run.measure_busiest_server(30)
        change_count = run.count_changes()
        run.sleep_until(49)
        later_change_count = run.count_changes() - change_count
    print_figures(
        "hot range",
        initial_ratio=initial_ratio,
        ratio=ratio,
        change_count=change_count,
        later_change_count=later_change_count,
    )


def measure_scale_out(settings: Settings) -> None:
    """Twice the servers should give 1.8x the rate in 60 s, and at 70% load at most 2x the p99."""
    count, addition_seconds = settings.server_count // 2, 15
    end_seconds = addition_seconds + 60

    def run_scale_out(traffic: str) -> Run:
        with start_run(settings, count, end_seconds, traffic, hash_table(settings)) as run:
            run.sleep_until(addition_seconds)
            run.cluster.add_tservers(count)
            run.pin_servers()
        return run

    saturated = run_scale_out(CLOSED_LOOP)
    print_rates("closed loop", saturated, end_seconds)
    capacity = saturated.get_rate(addition_seconds - PERIOD_SECONDS)
    paced = run_scale_out(f"writers.rows_per_second={0.7 * capacity}")
    before = paced.list_writes(PERIOD_SECONDS, addition_seconds, "p99_ms")
    during = paced.list_writes(addition_seconds, end_seconds, "p99_ms")
    print_figures(
        "scale-out",
        rate_ratio=saturated.get_rate(end_seconds - PERIOD_SECONDS) / capacity,
        median_p99_before_ms=statistics.median(before),
        worst_p99_before_ms=max(before),
        median_p99_during_ms=statistics.median(during),
        worst_p99_during_ms=max(during),
    )


def measure_loss_during_splits(settings: Settings) -> None:
    """A silent loss in the middle of 1,000 splits should delay no write by more than 0.3 s."""
    split_count, start_seconds = 1000, 5
    overrides = [
        "cluster.repair_delay=5",
        f"writers.rows_per_second={settings.rows_per_second // 10}",
    ]
    # An odd multiplier scatters the keys, so that consecutive splits are of different tablets.
    keys = [f"DF-{index * 0x9E3779B97F4A7C15 % 2**64:016X}" for index in range(1, split_count + 1)]
    with start_run(settings, settings.server_count, 30, hash_table(settings), *overrides) as run:
        run.sleep_until(start_seconds)
        table = run.client.open_table(TABLE_NAME)
        with ThreadPoolExecutor(SPLIT_THREAD_COUNT) as executor:
            splits = [
                executor.submit(table.split_tablet, {"shipment_id": key}, 120) for key in keys
            ]
            splits[split_count // 2].result()
            loss_seconds = time.monotonic() - run.start_time
            victim = run.cluster.list_processes("tserver")[0].name
            run.cluster.pause(victim)
            for split in splits:
                split.result()
        split_seconds = time.monotonic() - run.start_time - start_seconds
        run.sleep_until(25)
        run.cluster.kill(victim)
    print_figures(
        "loss during splits",
        split_seconds=split_seconds,
        slowest_write_before_ms=max(run.list_writes(1, start_seconds - 1, "max_ms")),
        slowest_write_near_loss_ms=max(
            run.list_writes(loss_seconds - 2, loss_seconds + 2, "max_ms")
        ),
        slowest_write_ms=max(run.list_writes(start_seconds, 30, "max_ms")),
    )


TARGETS = {
    "growth": measure_growth,
    "hot-range": measure_hot_range,
    "scale-out": measure_scale_out,
    "loss": measure_loss_during_splits,
}


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("names", nargs=-1, type=click.Choice(list(TARGETS)))
@click.option("--servers", "server_count", type=click.IntRange(6), default=12)
@click.option("--rows-per-second", default=1_000_000, help="Of `hot-range`. `loss` has a tenth.")
@click.option("--set", "overrides", multiple=True, help="As for `nyala bench run`.")
@click.option(
    "--directory",
    type=click.Path(exists=True, file_okay=False),
    default=".",
    help="Holds the servers' data during the run.",
)
def main(names: tuple[str, ...], **settings: Any) -> None:
    exit_on_termination()
    for name in names or TARGETS:
        TARGETS[name](Settings(**settings))


if __name__ == "__main__":
    main()
