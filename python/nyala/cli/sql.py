"""`nyala sql`: read-only SQL, as one statement or as a shell."""

import contextlib
import sys
from collections.abc import Iterator

import click
import duckdb

from nyala.cli.options import certs_dir_option, json_option, masters_option, timestamp_option
from nyala.cli.output import escape_error_message
from nyala.cli.rows import print_rows
from nyala.client import connect
from nyala.errors import Error
from nyala.sql import may_overflow_stack, run_query

EXIT_COMMANDS = ("exit", "quit", ".exit", ".quit", "\\q")


@click.command()
@click.argument("statement", required=False)
@masters_option
@certs_dir_option
@json_option
@click.option("--csv", "as_csv", is_flag=True, help="Print CSV.")
@timestamp_option
def sql(
    masters: str,
    certs_dir: str | None,
    statement: str | None,
    as_json: bool,
    as_csv: bool,
    timestamp: int | None,
) -> None:
    """Run read-only DuckDB SQL over the cluster's tables.

    Each statement reads all of its tables at one snapshot. Without STATEMENT, statements that end
    with a semicolon are read from standard input.
    """
    is_interactive = statement is None and sys.stdin.isatty()
    for text in _read_statements(is_interactive) if statement is None else [statement]:
        try:
            with connect(masters, certs_dir) as client:
                if may_overflow_stack(text):
                    print_rows(*client._open_result_in_worker(text, timestamp), as_json, as_csv)
                else:
                    with run_query(client, text, timestamp) as result:
                        print_rows(*result, as_json, as_csv)
        except (Error, KeyboardInterrupt) as error:
            if not is_interactive:
                raise
            message = f"Error: {error}" if isinstance(error, Error) else "Interrupted."
            click.echo(escape_error_message(message), err=True)


def _read_statements(is_interactive: bool) -> Iterator[str]:
    if is_interactive:
        with contextlib.suppress(ImportError):
            import readline  # noqa: F401  # Gives input() line editing and history.
        click.echo('End a statement with ";". SHOW TABLES lists the tables. Ctrl-D exits.')
    text = ""
    while True:
        try:
            line = input(("  ...> " if text else "nyala> ") if is_interactive else "")
        except EOFError:
            break
        except KeyboardInterrupt:
            if not is_interactive:
                raise
            click.echo()
            text = ""
            continue
        if not text and line.strip(" ;").lower() in EXIT_COMMANDS:
            return
        *statements, text = _split_statements(f"{text}{line}\n")
        yield from filter(duckdb.tokenize, statements)
        text = text.lstrip()
    if duckdb.tokenize(text):
        yield text


def _split_statements(text: str) -> list[str]:
    """Splits at the semicolons outside strings and comments. The last element is unterminated."""
    data = text.encode()
    ends = [offset for offset, _ in duckdb.tokenize(text) if data[offset : offset + 1] == b";"]
    starts = [0, *(end + 1 for end in ends)]
    return [data[start:end].decode() for start, end in zip(starts, [*ends, len(data)], strict=True)]
