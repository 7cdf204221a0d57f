"""`nyala master`: the members of the master group."""

import time
from collections.abc import Callable

import click

from nyala.cli.options import client_option
from nyala.cli.server_modes import POLL_INTERVAL_SECONDS, make_wait_option
from nyala.client import Client


@click.group()
def master() -> None:
    """Add and remove masters."""


def _repeat_until_complete(change: Callable[[], bool], wait_seconds: float, advice: str) -> None:
    deadline = time.monotonic() + wait_seconds
    while not change():
        if time.monotonic() >= deadline:
            raise click.ClickException(f"the change is not complete; {advice}")
        time.sleep(POLL_INTERVAL_SECONDS)


@master.command("add")
@click.argument("address")
@client_option
@make_wait_option(60)
def add_master(client: Client, address: str, wait_seconds: float) -> None:
    """Add the running master at ADDRESS, whose --masters names a current master."""
    _repeat_until_complete(
        lambda: client.add_master(address),
        wait_seconds,
        f"check that the --masters of {address} names a current master, and repeat the command",
    )
    click.echo(f"The masters are {','.join(client.get_cluster_status()['masters'])}.")


@master.command("remove")
@click.argument("address")
@client_option
@make_wait_option(60)
def remove_master(client: Client, address: str, wait_seconds: float) -> None:
    """Remove the master at ADDRESS, which may be down. Stop its process afterwards."""
    masters = client.get_cluster_status()["masters"]
    if address not in masters:
        raise click.ClickException(f"{address} is not one of the masters {','.join(masters)}")
    _repeat_until_complete(
        lambda: client.remove_master(address),
        wait_seconds,
        "check that a majority of the other masters is running, and repeat the command",
    )
    click.echo(f"The masters are {','.join(other for other in masters if other != address)}.")
