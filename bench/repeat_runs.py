"""Runs a workload several times with new seeds, and prints the main figures of every run.

With --baseline, each run follows one with the same seed and those overrides.
"""

import json
import random
import subprocess
import sys
from pathlib import Path

import click

from nyala.bench.figures import format_figure, list_figures
from nyala.bench.workload import load_workload
from nyala.cli import bench as bench_command
from nyala.errors import Error


def run_workload(
    workload_path: Path, overrides: list[str], output_directory: Path
) -> tuple[dict[str, float], list[str]]:
    """Returns the figures and the problems of one run."""
    command = [sys.executable, "-m", "nyala", "bench", "run", str(workload_path)]
    command += [f"--output={output_directory}", *(f"--set={each}" for each in overrides)]
    log_path = output_directory.with_suffix(".log")
    with (
        log_path.open("w") as log,
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log) as process,
    ):
        try:
            process.wait()
        except SystemExit:
            process.terminate()  # Unlike SIGKILL, this lets it stop its servers.
            raise
    result_path = output_directory / "result.json"
    if not result_path.exists():
        return {}, [f"no result: {log_path.read_text()[-500:]}"]
    result = json.loads(result_path.read_text())
    return list_figures(result), result["problems"]


def print_table(figures_by_run: dict[str, dict[str, float]]) -> None:
    labels = dict.fromkeys(label for figures in figures_by_run.values() for label in figures)
    click.echo(" " * 32 + "".join(f"{name:>12}" for name in figures_by_run))
    for label in labels:
        cells = [
            format_figure(each[label]) if label in each else "" for each in figures_by_run.values()
        ]
        click.echo(f"{label:32}" + "".join(f"{cell:>12}" for cell in cells))


@click.command(help=__doc__)
@bench_command.workload_argument
@bench_command.override_option
@bench_command.output_option
@click.option(
    "--baseline",
    "baseline_overrides",
    multiple=True,
    metavar="FIELD=VALUE",
    help="An override for the runs to compare with, such as cluster.nyalad=PATH.",
)
@click.option("--repeats", "repeat_count", type=click.IntRange(1), default=3, show_default=True)
def main(
    workload_path: Path,
    overrides: tuple[str, ...],
    output_directory: Path | None,
    baseline_overrides: tuple[str, ...],
    repeat_count: int,
) -> None:
    bench_command.exit_on_termination()
    try:
        workload = load_workload(workload_path, overrides + baseline_overrides)
        output_directory = bench_command.create_output_directory(output_directory, workload)
    except Error as error:
        raise click.ClickException(str(error)) from None
    variants = {"baseline": baseline_overrides, "run": ()} if baseline_overrides else {"run": ()}
    figures_by_run, failures = {}, []
    for number in range(1, repeat_count + 1):
        seed_override = f"seed={random.randrange(2**31)}"
        for variant, variant_overrides in variants.items():
            name = f"{variant}-{number}"
            click.echo(f"Running {output_directory / name} with {seed_override}", err=True)
            figures_by_run[name], problems = run_workload(
                workload_path,
                [seed_override, *overrides, *variant_overrides],
                output_directory / name,
            )
            failures += [f"{name}: {problem}" for problem in problems]
    print_table(dict(sorted(figures_by_run.items())))
    if failures:
        raise click.ClickException("some runs have not passed:\n  " + "\n  ".join(failures))


if __name__ == "__main__":
    main()
