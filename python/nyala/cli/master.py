"""`nyala master`: the members of the master group."""

import time
from collections.abc import Callable
from functools import partial
from typing import Any

import click

from nyala.cli.options import certs_dir_option, client_option, json_option, masters_option
from nyala.cli.output import print_json
from nyala.cli.recovery import format_timestamp
from nyala.cli.server_modes import POLL_INTERVAL_SECONDS, make_wait_option
from nyala.client import Client, connect


@click.group()
def master() -> None:
    """Add and remove masters, or rebuild their group."""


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


def _describe_recovery(recovery: dict[str, Any]) -> str:
    copy_time = format_timestamp(recovery["last_timestamp"])
    findings = recovery["findings"] or ["nothing that the copy lacks"]
    return "\n".join(
        [
            f"The most recent copy of the catalog is on {recovery['source']}, from {copy_time}.",
            "The tablet servers show:",
            *(f"  - {finding}" for finding in findings),
            "Table renames, unfinished DDL, and changes of rolling ranges and hash buckets from "
            "after that time are lost, as are all server modes.",
        ]
    )


@master.command("recover")
@masters_option
@certs_dir_option
@json_option
@make_wait_option(60)
@click.option(
    "--lost",
    "lost_lists",
    metavar="ADDRESS_OR_ID,...",
    multiple=True,
    help="Tablet servers to ban for good if they do not answer, and each table-ID of a refusal.",
)
@click.option("--dry-run", "is_dry_run", is_flag=True, help="Only say what would be lost.")
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def recover_masters(
    masters: str,
    certs_dir: str | None,
    as_json: bool,
    wait_seconds: float,
    lost_lists: tuple[str, ...],
    is_dry_run: bool,
    is_confirmed: bool,
) -> None:
    """Rebuild a master group that has lost its majority for good.

    The new group consists of --masters, which must all run, with whatever data they have. Its
    catalog comes from their most recent copy, quarantined or not, and from the tablet servers.
    Each tablet server must answer, or be named in --lost.
    """
    lost_servers = " ".join(lost_lists).replace(",", " ").split()
    with connect(masters, certs_dir) as client:
        run_recovery = partial(
            client.recover_masters, timeout=wait_seconds, lost_servers=lost_servers
        )
        if not is_dry_run and not is_confirmed:
            plan = _describe_recovery(run_recovery(dry_run=True))
            click.confirm(f"{plan}\nGive up all other masters for good?", abort=True, err=True)
        recovery = run_recovery(dry_run=is_dry_run)
        if as_json:
            print_json(recovery)
        else:
            click.echo(_describe_recovery(recovery))
        if is_dry_run:
            return
        for address in masters.replace(",", " ").split():
            advice = f"run `nyala master add {address}`, and the same for each later master"
            _repeat_until_complete(partial(client.add_master, address), wait_seconds, advice)
