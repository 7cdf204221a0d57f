"""Progress lines and the latency timeline, on standard error."""

import math
from collections import defaultdict
from typing import Any

import click

from nyala.bench.figures import format_figure, list_figures
from nyala.bench.latency import OPERATIONS
from nyala.bench.runner import Progress, RunObserver

MAX_TIMELINE_LINE_COUNT = 120


class ConsoleObserver(RunObserver):
    """Prints one line per second, and one per fault event."""

    def __init__(self) -> None:
        self._previous = Progress(0, 0, 0, 0, [], None)
        self._event_count = 0

    def show_step(self, description: str) -> None:
        click.echo(description, err=True)

    def show_progress(self, progress: Progress) -> None:
        for event in progress.events[self._event_count :]:
            click.echo(f"{event['time']:7.1f} s  {describe_event(event)}", err=True)
        self._event_count = len(progress.events)
        if math.floor(progress.time) <= math.floor(self._previous.time):
            return
        rate = (progress.row_count - self._previous.row_count) / (
            progress.time - self._previous.time
        )
        line = f"{progress.time:7.1f} s {rate:11,.0f} rows/s  {progress.failure_count} failed"
        line += f"  {progress.violation_count} wrong"
        if progress.unhealthy_tablet_count is not None:
            line += f"  {progress.unhealthy_tablet_count:,} unhealthy tablets"
        click.echo(line, err=True)
        self._previous = progress


def describe_event(event: dict[str, Any]) -> str:
    names = event["processes"]
    return f"{event['action']} {names[0] if len(names) == 1 else event['target']}"


def print_figures(result: dict[str, Any]) -> None:
    for name, value in list_figures(result).items():
        click.echo(f"{name:44}{format_figure(value):>12}", err=True)


def print_timeline(result: dict[str, Any]) -> None:
    """Prints the highest latency of each operation in each period of whole seconds."""
    rows = [row for row in result["timeline"] if row["request_count"]]
    if not rows:
        return
    period = max(1, math.ceil(rows[-1]["time"] / MAX_TIMELINE_LINE_COUNT))
    maxima: dict[int, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for row in rows:
        line = maxima[int(row["time"] // period)]
        line[row["operation"]] = max(line[row["operation"]], float(row["max_ms"]))
    operations = [name for name in OPERATIONS if any(row["operation"] == name for row in rows)]
    events = result["fault"]["events"] if result["fault"] else []
    click.echo("Highest latency in milliseconds, by intended start", err=True)
    click.echo("   time" + "".join(f"{name:>18}" for name in operations), err=True)
    for index, line in sorted(maxima.items()):
        cells = "".join(f"{line[name]:18.1f}" if name in line else " " * 18 for name in operations)
        notes = [describe_event(event) for event in events if event["time"] // period == index]
        click.echo(f"{index * period:5d} s{cells}  {', '.join(notes)}".rstrip(), err=True)
