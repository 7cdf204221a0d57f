"""`nyala bench`: runs workload files."""

import json
import os
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click

from nyala.bench.cluster import NyalaCluster
from nyala.bench.console import ConsoleObserver, print_figures, print_timeline
from nyala.bench.local_cluster import start_local_cluster
from nyala.bench.result import build_result, get_summary, save_result, sort_records
from nyala.bench.runner import RECORD_FILE_NAME, Runner, Shard
from nyala.bench.workload import Workload, load_workload
from nyala.cli.options import masters_option
from nyala.errors import Error
from nyala.local import LocalCluster

workload_argument = click.argument(
    "workload_path",
    metavar="WORKLOAD.toml",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
)
override_option = click.option(
    "--set",
    "overrides",
    multiple=True,
    metavar="FIELD=VALUE",
    help="Override a field of the workload, such as writers.rows_per_second=10000.",
)
output_option = click.option(
    "--output",
    "output_directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="A new directory for the result. [default: bench-results/WORKLOAD-TIME]",
)
compact_json_option = click.option(
    "--json", "as_json", is_flag=True, help="Print only the result, complete and on one line."
)


@click.group()
def bench() -> None:
    """Measure a cluster under load and faults, and check its answers."""


@bench.command()
@workload_argument
@override_option
@output_option
@click.option(
    "--masters",
    envvar="NYALA_MASTERS",
    show_envvar=True,
    metavar="HOST:PORT,...",
    help="Use this cluster instead of starting the workload's own.",
)
@click.option("--keep-data", is_flag=True, help="Keep the data of the cluster that was started.")
@click.option("--shard-index", type=click.IntRange(0), default=0, help="This machine's number.")
@click.option("--shard-count", type=click.IntRange(1), default=1, help="Machines that send load.")
@click.option("--start-at", type=float, metavar="UNIX_TIME", help="When all shards start.")
@compact_json_option
def run(
    workload_path: Path,
    overrides: tuple[str, ...],
    output_directory: Path | None,
    masters: str | None,
    keep_data: bool,
    shard_index: int,
    shard_count: int,
    start_at: float | None,
    as_json: bool,
) -> None:
    """Run a workload. Fails if any request failed or any answer was wrong."""
    workload = load_workload(workload_path, overrides)
    if shard_index >= shard_count:
        raise click.UsageError(f"--shard-index must be below --shard-count {shard_count}")
    if shard_count > 1 and not (masters and start_at):
        raise click.UsageError("--shard-count needs --masters and --start-at")
    if masters and workload.verify_after_restart:
        raise click.UsageError(
            "verify_after_restart cannot restart the cluster at --masters; "
            "restart it yourself and run `nyala bench verify`"
        )
    apply_core_count(workload)
    output_directory = create_output_directory(output_directory, workload)
    with _open_cluster(workload, masters, output_directory / "cluster", keep_data) as cluster:
        runner = Runner(workload, cluster, output_directory, ConsoleObserver())
        if shard_count > 1:
            runner.run_shard(Shard(shard_index, shard_count, start_at))
            click.echo(f"Pass {output_directory} to `nyala bench verify`.", err=True)
            return
        result = runner.run_and_verify(start_at)
    report_result(result, output_directory, as_json)


@bench.command()
@click.argument(
    "directories",
    nargs=-1,
    required=True,
    metavar="DIRECTORY...",
    type=click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path),
)
@masters_option
@compact_json_option
def verify(directories: tuple[Path, ...], masters: str, as_json: bool) -> None:
    """Merge the output directories of a run's shards, and read back every row.

    The result is saved in the first directory.
    """
    records = sort_records([json.loads((d / RECORD_FILE_NAME).read_text()) for d in directories])
    workload = Workload.model_validate(records[0]["workload"] | {"verify_after_restart": False})
    runner = Runner(workload, NyalaCluster(masters), directories[0], ConsoleObserver())
    result = build_result(records, runner.verify_cluster(directories))
    save_result(result, directories[0])
    report_result(result, directories[0], as_json)


@bench.command()
@click.argument(
    "result_path",
    metavar="RESULT.json",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
)
@click.argument(
    "image_path", metavar="IMAGE.svg|png", type=click.Path(dir_okay=False, path_type=Path)
)
def plot(result_path: Path, image_path: Path) -> None:
    """Draw the timeline of a run's result.json."""
    try:
        from nyala.bench.plot import save_plot
    except ImportError:
        raise Error("plots need matplotlib: pip install matplotlib") from None
    try:
        save_plot(json.loads(result_path.read_text()), image_path)
    except (KeyError, ValueError) as error:
        raise Error(f"cannot plot {result_path} as {image_path}: {error!r}") from None


def apply_core_count(workload: Workload) -> None:
    """Restricts this thread, and each thread and process that it starts, to `core_count` cores."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: workload.core_count])


def create_output_directory(directory: Path | None, workload: Workload) -> Path:
    directory = directory or Path("bench-results", time.strftime(f"{workload.name}-%Y%m%d-%H%M%S"))
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise Error(f"the output directory {directory} is not empty")
    return directory


def report_result(result: dict[str, Any], output_directory: Path, as_json: bool) -> None:
    if as_json:
        click.echo(json.dumps(result))
    else:
        click.echo(json.dumps(get_summary(result), indent=1))
        print_timeline(result)
        print_figures(result)
        click.echo(f"The result and timeline.csv are in {output_directory}.", err=True)
    if not result["passed"]:
        raise Error("the run failed:\n  " + "\n  ".join(result["problems"]))


def exit_on_termination() -> None:
    """Lets SIGTERM and SIGHUP unwind the stack, so that the servers are stopped."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, lambda number, _frame: sys.exit(128 + number))


@contextmanager
def _open_cluster(
    workload: Workload, masters: str | None, directory: Path, keep_data: bool
) -> Iterator[NyalaCluster]:
    if masters:
        yield NyalaCluster(masters)
        return
    exit_on_termination()
    spec = workload.cluster
    click.echo(f"Starting {spec.master_count} masters and {spec.tserver_count} tservers", err=True)
    local_cluster = start_local_cluster(spec, directory)
    try:
        yield NyalaCluster(local_cluster.masters, local_cluster)
    finally:
        if keep_data:
            local_cluster.stop()
        else:
            _delete_cluster(local_cluster)


def _delete_cluster(local_cluster: LocalCluster) -> None:
    """Keeps only the logs."""
    for process in local_cluster.list_processes():
        process.send_signal(signal.SIGKILL)
    local_cluster.stop()
    for path in local_cluster.directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.suffix != ".log":
            path.unlink()
