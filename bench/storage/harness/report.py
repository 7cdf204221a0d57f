"""The benchmarks' output, and the check of their answers."""

from typing import Any

import click
import numpy as np

from nyala.bench.figures import format_figure


def print_record(label: str, **fields: float) -> None:
    cells = [f"{name}={format_figure(float(value))}" for name, value in fields.items()]
    click.echo(f"{label}: {' '.join(cells)}")


def check_equal(description: str, actual: Any, expected: Any) -> None:
    if not np.array_equal(actual, expected):
        raise click.ClickException(f"wrong answer: {description} is {actual}; expected {expected}")
