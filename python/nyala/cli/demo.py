"""`nyala demo`: loses a server under load, and shows that no acknowledged row is lost."""

import os
import shlex
import shutil
import sys
import tempfile
from pathlib import Path
from typing import Any

import click
from rich.console import Console
from rich.progress import BarColumn, SpinnerColumn, TaskID, TextColumn
from rich.progress import Progress as ProgressDisplay
from rich.syntax import Syntax
from rich.table import Table

from nyala.bench.cluster import NyalaCluster
from nyala.bench.local_cluster import start_local_cluster
from nyala.bench.runner import Progress, Runner, RunObserver
from nyala.bench.workload import Workload
from nyala.cli.bench import exit_on_termination
from nyala.errors import Error
from nyala.local import LocalCluster

MARKER_FILE_NAME = "created-by-nyala-demo"
SNIPPET_FILE_NAME = "example.py"
VICTIM = "tserver-0"
REPAIR_DELAY_SECONDS = 3

SNIPPET = """\
import duckdb
import nyala
from nyala.local import LocalCluster

with LocalCluster({directory!r}).start() as cluster:
    client = nyala.connect(cluster.masters)

    shipments = client.open_table("shipments")
    key = shipments.scan(columns=["shipment_id"]).to_arrow().to_pylist()[0]
    shipments.update([key | {{"depot": "Rotterdam"}}])
    print(key, shipments.get(key)["depot"])

    events = duckdb.from_arrow(client.open_table("sensor_events").to_dataset())
    print(events.aggregate("status, count(*), avg(value)").order("status"))
"""


def build_demo_workload(core_count: int) -> Workload:
    """Scales the freight workload to the machine, and kills one tablet server."""
    scale = max(1, min(core_count // 2, 10))
    events = {"kind": "events", "hash_buckets": 38 * scale, "time_ranges": 10, "writer_count": 3}
    shipments = {"kind": "shipments", "hash_buckets": 20 * scale, "writer_count": 2}
    return Workload.model_validate(
        {
            "name": "demo",
            "warmup": 1,
            "duration": 8,
            "cooldown": 2,
            "cluster": {
                "tserver_count": 6 if core_count >= 8 else 4,
                "memory_limit": "256MiB",
                "copy_rate": f"{600 + 250 * scale}KiB",  # Slow enough to watch.
                "repair_delay": REPAIR_DELAY_SECONDS,
            },
            "tables": {
                "sensor_events": events
                | {"row_share": 0.7, "late_fraction": 0.05, "preload_row_count": 30_000 * scale},
                "shipments": shipments
                | {"row_share": 0.3, "update_fraction": 0.5, "key_count": 50_000 * scale},
            },
            "writers": {"rows_per_second": 3000 * scale, "max_batch_rows": 500},
            "small_clients": {
                "table": "shipments",
                "count": 20 * scale,
                "reads_per_second": 50 * scale,
                "writes_per_second": 20 * scale,
            },
            "analysts": {"table": "sensor_events", "count": 2},
            "faults": [{"action": "kill", "target": VICTIM, "delay": 3}],
        }
    )


class DemoObserver(RunObserver):
    def __init__(self, display: ProgressDisplay) -> None:
        self._display = display
        self._step: TaskID | None = None
        self._repair: TaskID | None = None
        self._peak_unhealthy_count = 0

    def show_step(self, description: str) -> None:
        self.finish_step()
        self._step = self._display.add_task(description, total=None, detail="")

    def finish_step(self) -> None:
        if self._step is not None:
            self._display.update(self._step, total=1, completed=1)

    def show_progress(self, progress: Progress) -> None:
        assert self._step is not None
        self._display.update(
            self._step,
            description="Writes, reads and scans",
            detail=f"{progress.row_count:,} rows, {progress.failure_count} failed",
        )
        if progress.unhealthy_tablet_count is None:
            return
        if self._repair is None:
            self._repair = self._display.add_task(f"Killed {VICTIM}; repairing", detail="")
        total = max(self._peak_unhealthy_count, progress.unhealthy_tablet_count)
        self._peak_unhealthy_count = total
        repaired_count = total - progress.unhealthy_tablet_count
        self._display.update(
            self._repair,
            total=max(total, 1),
            completed=repaired_count,
            detail=f"{repaired_count:,} of {total:,} tablets",
        )


@click.command()
@click.option(
    "--dir",
    "directory",
    type=click.Path(file_okay=False, resolve_path=True, path_type=Path),
    default=Path(tempfile.gettempdir()) / f"nyala-demo-{os.getuid()}",
    show_default=True,
    help="Where the cluster's data stays. An earlier demo in it is replaced.",
)
def demo(directory: Path) -> None:
    """Start a cluster, kill a server under load, and verify every row."""
    workload = build_demo_workload(len(os.sched_getaffinity(0)))
    _prepare_directory(directory)
    exit_on_termination()
    console = Console(highlight=False, markup=False)
    spec = workload.cluster
    tablet_count = sum(table.tablet_count for table in workload.tables.values())
    console.print(
        f"Nyala demo: {spec.master_count} masters, {spec.tserver_count} tablet servers, "
        f"{tablet_count:,} tablets with 3 copies each",
        style="bold",
    )
    columns = [SpinnerColumn(finished_text="[green]ok"), TextColumn("{task.description}")]
    with ProgressDisplay(
        *columns, BarColumn(bar_width=12), TextColumn("{task.fields[detail]}"), console=console
    ) as display:
        observer = DemoObserver(display)
        observer.show_step("Starting the cluster")
        with start_local_cluster(spec, directory / "cluster") as local_cluster:
            cluster = NyalaCluster(local_cluster.masters, local_cluster)
            result = Runner(workload, cluster, directory, observer).run_and_verify()
        observer.finish_step()
    if not result["passed"]:
        raise Error(f"the demo failed; see {directory}:\n  " + "\n  ".join(result["problems"]))
    _print_figures(console, result)
    _print_snippet(console, directory)


def _prepare_directory(directory: Path) -> None:
    if (directory / MARKER_FILE_NAME).exists():
        if (previous_cluster := LocalCluster(directory / "cluster")).exists:
            previous_cluster.stop()
        shutil.rmtree(directory)
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise Error(f"{directory} is not empty and holds no earlier demo; pass another --dir")
    (directory / MARKER_FILE_NAME).touch()


def _print_figures(console: Console, result: dict[str, Any]) -> None:
    fault, operations = result["fault"], result["operations"]
    table = Table(show_header=False, box=None, padding=(0, 2))
    table.add_row("Longest write outage", f"{fault['longest_write_outage_seconds']:.2f} s")
    table.add_row(
        "Back to 3 copies after",
        f"{fault['recovery_seconds']:.1f} s, "
        f"with a {REPAIR_DELAY_SECONDS} s delay and throttled copies",
    )
    table.add_row("Failed requests", "0")
    table.add_row(
        "Checked during the run",
        f"{operations['point_read']['request_count']:,} point reads, "
        f"{operations['scan']['request_count']:,} scans",
    )
    table.add_row(
        "Read back exactly",
        f"{result['verification']['after_run']['row_count']:,} rows; all copies are identical",
    )
    console.print()
    console.print(table)


def _print_snippet(console: Console, directory: Path) -> None:
    snippet = SNIPPET.format(directory=str(directory / "cluster"))
    snippet_path = directory / SNIPPET_FILE_NAME
    snippet_path.write_text(snippet)
    console.print("\nThe servers are stopped. This program starts them again, with their data:\n")
    console.print(Syntax("", "python", theme="ansi_dark").highlight(snippet), soft_wrap=True)
    console.print("Run it with:", shlex.join([sys.executable, str(snippet_path)]), soft_wrap=True)
    console.print("Delete the demo with:", shlex.join(["rm", "-r", str(directory)]), soft_wrap=True)
