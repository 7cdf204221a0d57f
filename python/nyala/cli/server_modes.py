"""`nyala cluster drain` and `nyala cluster maintenance`."""

import time
from collections.abc import Callable
from typing import Any

import click

from nyala.cli.options import client_option
from nyala.client import Client

POLL_INTERVAL_SECONDS = 0.2
PROGRESS_INTERVAL_SECONDS = 5.0


def make_wait_option(default: float) -> Callable[[Callable[..., None]], Callable[..., None]]:
    """Returns the option that bounds how long a command waits for a background change."""
    return click.option(
        "--wait",
        "wait_seconds",
        type=click.FloatRange(0),
        default=default,
        show_default=True,
        metavar="SECONDS",
        help="Fail if the change takes longer; it then continues in the background.",
    )


def _list_servers(client: Client, address: str) -> list[dict[str, Any]]:
    servers = client.get_cluster_status()["tservers"]
    return [server for server in servers if server["address"] == address]


def _has_mode(client: Client, address: str, mode: str) -> bool:
    """Ignores a former ID at `address` if a live server has taken its place."""
    servers = _list_servers(client, address)
    live_servers = [server for server in servers if server["live"]]
    return any(server["mode"] == mode for server in live_servers or servers)


def _set_mode_and_wait(
    client: Client, address: str, mode: str, count_name: str, wait_seconds: float
) -> str:
    """Sets the server's `mode`, and waits until its `count_name` is 0 and no quorum needs it.

    Returns its last address. The server is identified by its ID, since it may restart on another
    address meanwhile. The progress goes to standard error.
    """
    servers = _list_servers(client, address)
    client.set_server_mode(address, mode)
    server_ids = {server["server_id"] for server in servers + _list_servers(client, address)}
    noun = count_name.removesuffix("_count") + "s"
    start_time = last_report_time = time.monotonic()
    while True:
        status = client.get_cluster_status()
        servers = [server for server in status["tservers"] if server["server_id"] in server_ids]
        address = next((server["address"] for server in servers if server["mode"] == mode), address)
        # The same process has a new ID if it has lost its data.
        servers = [
            server
            for server in status["tservers"]
            if server in servers or server["address"] == address
        ]
        count = sum(server[count_name] for server in servers)
        reason = "; ".join(filter(None, (server["stop_blocked_reason"] for server in servers)))
        if count == 0 and not reason:
            return address
        if all(server["mode"] == "normal" for server in servers):
            raise click.ClickException(f"{address} was returned to normal mode meanwhile")
        if all(server["mode"] != mode for server in servers):
            raise click.ClickException(f"the mode of {address} was changed meanwhile")
        message = f"{address} still has {count} {noun}"
        if count == 0:
            message = f"{address} cannot be stopped yet: {reason}"
        elif status["repair_blocked_reason"]:
            message += f": {status['repair_blocked_reason']}"
        now = time.monotonic()
        if now - start_time >= wait_seconds:
            raise click.ClickException(f"{message}; repeat the command to wait longer")
        if now - last_report_time >= PROGRESS_INTERVAL_SECONDS:
            click.echo(message, err=True)
            last_report_time = now
        time.sleep(POLL_INTERVAL_SECONDS)


@click.command("drain")
@click.argument("address")
@client_option
@make_wait_option(float("inf"))
@click.option("--cancel", is_flag=True, help="Return the server to normal service instead.")
@click.option(
    "--discard-omitted-replicas",
    is_flag=True,
    help="Succeed although the server keeps replicas that `nyala master recover` has omitted.",
)
def drain_server(
    client: Client, address: str, wait_seconds: float, cancel: bool, discard_omitted_replicas: bool
) -> None:
    """Move all replicas off the tablet server at ADDRESS, so that it can be removed."""
    if cancel and _has_mode(client, address, "maintenance"):
        click.echo(f"{address} is not draining, and stays in maintenance mode.")
        return
    if cancel:
        client.set_server_mode(address, "normal")
        click.echo(f"{address} is in normal service.")
        return
    address = _set_mode_and_wait(client, address, "draining", "replica_count", wait_seconds)
    servers = _list_servers(client, address)
    if not discard_omitted_replicas and any(each["may_have_omitted_replicas"] for each in servers):
        raise click.ClickException(
            f"{address} has not reported its replicas to the leader master, so it may have some "
            "that a recovery of the masters has omitted, with the only copies of their rows; start "
            "it and repeat the command, or pass --discard-omitted-replicas"
        )
    omitted_count = sum(each["omitted_replica_count"] for each in servers)
    if omitted_count and not discard_omitted_replicas:
        raise click.ClickException(
            f"{address} still has {omitted_count} replicas that a recovery of the masters has "
            "omitted, and they may be the only copies of their rows; save any that you need with "
            "`nyala replica export`, and pass --discard-omitted-replicas"
        )
    click.echo(f"{address} is drained; its process can be stopped and its disk removed.")


@click.group()
def maintenance() -> None:
    """Take a tablet server down for a while without copying its replicas."""


@maintenance.command("enter")
@click.argument("address")
@client_option
@make_wait_option(60)
def enter_maintenance(client: Client, address: str, wait_seconds: float) -> None:
    """Move the leaderships off ADDRESS, and suspend the repair of its replicas."""
    mode = "draining" if _has_mode(client, address, "draining") else "maintenance"
    address = _set_mode_and_wait(client, address, mode, "leader_count", wait_seconds)
    click.echo(f"{address} is in {mode} mode and leads no tablet; it can be stopped.")


@maintenance.command("exit")
@click.argument("address")
@client_option
def exit_maintenance(client: Client, address: str) -> None:
    """Return ADDRESS to normal service. If it is still down, its replicas are repaired."""
    if _has_mode(client, address, "draining"):
        click.echo(f"{address} stays in draining mode; `nyala cluster drain --cancel` ends that.")
        return
    client.set_server_mode(address, "normal")
    click.echo(f"{address} is in normal service.")
