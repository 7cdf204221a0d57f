"""Options that several commands share."""

import functools
import io
import sys
from collections.abc import Callable
from typing import Any

import click

from nyala.client import connect
from nyala.scan import SCAN_REPLICAS

masters_option = click.option(
    "--masters",
    envvar="NYALA_MASTERS",
    show_envvar=True,
    required=True,
    metavar="HOST:PORT,...",
    help="Addresses of the masters.",
)

certs_dir_option = click.option(
    "--certs-dir",
    envvar="NYALA_CERTS_DIR",
    show_envvar=True,
    type=click.Path(exists=True, file_okay=False, resolve_path=True),
    help="Use mutual TLS with this directory from `nyala cert issue`.",
)


def _select_json_encoding(
    context: click.Context, parameter: click.Parameter, as_json: bool
) -> bool:
    """JSON is UTF-8 in every locale (RFC 8259, section 8.1)."""
    if as_json and isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(encoding="utf-8", errors="backslashreplace")
    return as_json


json_option = click.option(
    "--json", "as_json", is_flag=True, callback=_select_json_encoding, help="Print JSON."
)


def client_option(command: Callable[..., None]) -> Callable[..., None]:
    """Adds the connection options to `command`, which gets the parameter `client` instead."""

    @functools.wraps(command)
    def run_with_client(masters: str, certs_dir: str | None, **parameters: Any) -> None:
        with connect(masters, certs_dir) as client:
            command(client=client, **parameters)

    return masters_option(certs_dir_option(run_with_client))


timestamp_option = click.option(
    "--timestamp",
    type=click.IntRange(1, 2**64 - 1),
    metavar="T",
    help="Read the snapshot at this timestamp of a write, scan or export, instead of the latest.",
)

replicas_option = click.option(
    "--replicas",
    type=click.Choice(SCAN_REPLICAS),
    default="leader",
    show_default=True,
    help="Which replica of each tablet reads the rows. The result is the same.",
)


def split_names(context: click.Context, parameter: click.Parameter, text: str | None) -> list[str]:
    """The callback of an option that takes COLUMN,..."""
    return [name.strip() for name in text.split(",")] if text else []
