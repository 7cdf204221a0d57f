"""The `nyala` command."""

import importlib
import io
import re
import sys
from typing import Any

import click

from nyala.cli.output import escape_error_message
from nyala.errors import Error
from nyala.executables import get_version

# Command NAME is the attribute NAME of the module nyala.cli.NAME, which is imported on first use.
COMMAND_NAMES = [
    "access",
    "backup",
    "bench",
    "cert",
    "cluster",
    "demo",
    "local",
    "master",
    "replica",
    "replication",
    "serve",
    "sql",
    "table",
]


class RootGroup(click.Group):
    """Loads subcommands on demand, and reports their failures without a traceback."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return COMMAND_NAMES

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMAND_NAMES:
            return None
        command: click.Command = getattr(importlib.import_module(f"nyala.cli.{cmd_name}"), cmd_name)
        return command

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BrokenPipeError:
            raise  # Click exits quietly when the reader of standard output is gone.
        except (Error, OSError) as error:
            raise click.ClickException(escape_error_message(str(error))) from error
        except click.ClickException as error:
            if (message := escape_error_message(error.message)) != error.message:
                raise click.ClickException(message) from error
            raise
        except (UnicodeEncodeError, TypeError) as error:
            # Python holds each byte that it cannot decode as a surrogate, which no library accepts.
            for argument in sys.argv:
                if re.search("[\udc80-\udcff]", argument):
                    raise click.ClickException(f"the argument {argument!a} is not UTF-8") from error
            raise


def _print_version(context: click.Context, parameter: click.Parameter, is_set: bool) -> None:
    if not is_set:
        return
    try:
        click.echo(f"nyala {get_version()}")
    except (Error, OSError) as error:
        raise click.ClickException(str(error)) from error
    context.exit()


@click.group(cls=RootGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.option(
    "--version",
    is_flag=True,
    is_eager=True,
    expose_value=False,
    callback=_print_version,
    help="Show the version and exit.",
)
def main() -> None:
    """Nyala: a replicated table store."""
    # The locale's encoding may lack stored characters.
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
        # With PYTHONUNBUFFERED, nothing would repeat a write that a signal has cut short.
        if isinstance(raw_stream := sys.stdout.buffer, io.RawIOBase):
            sys.stdout = io.TextIOWrapper(
                io.BufferedWriter(raw_stream),
                sys.stdout.encoding,
                sys.stdout.errors,
                line_buffering=True,
            )
