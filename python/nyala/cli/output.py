"""Terminal and JSON output."""

import json
from collections.abc import Iterable, Sequence
from typing import Any

import click
from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

UNLIMITED_WIDTH = 1 << 20


def print_json(document: Any) -> None:
    click.echo(json.dumps(document, ensure_ascii=False))


def escape_control_characters(text: str) -> str:
    """Keeps stored text from acting as a terminal escape sequence."""
    if text.isprintable():
        return text
    return "".join(each if each.isprintable() else ascii(each)[1:-1] for each in text)


def escape_error_message(message: str) -> str:
    """Escapes the stored text that `message` may quote, and keeps its line breaks."""
    return "\n".join(map(escape_control_characters, message.split("\n")))


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Prints aligned columns. No cell is truncated or read as markup."""
    table = Table(box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False)
    for header in headers:
        table.add_column(Text(escape_control_characters(header)))
    for row in rows:
        table.add_row(*(Text(escape_control_characters(str(cell))) for cell in row))
    Console(width=UNLIMITED_WIDTH).print(table)
