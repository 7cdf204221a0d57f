"""`nyala cluster`: initialization and health."""

import time
from typing import Any

import click

from nyala.cli.activity import cancel_scan, list_activity
from nyala.cli.options import client_option, json_option
from nyala.cli.output import escape_control_characters, print_json, print_table
from nyala.cli.recovery import recover_tablets
from nyala.cli.server_modes import drain_server, maintenance
from nyala.client import Client

POLL_INTERVAL_SECONDS = 0.2
WITNESS_TIMEOUT_SECONDS = 10
MAX_PRINTED_TABLET_COUNT = 20


@click.group()
def cluster() -> None:
    """Initialize, check and operate a cluster."""


cluster.add_command(cancel_scan)
cluster.add_command(list_activity)
cluster.add_command(drain_server)
cluster.add_command(maintenance)
cluster.add_command(recover_tablets)


@cluster.command("init")
@client_option
@json_option
def initialize_cluster(client: Client, as_json: bool) -> None:
    """Form a cluster of the masters. Run it once; repeating it has no effect.

    It returns once the running servers have chosen their witnesses.
    """
    cluster_id = client.initialize_cluster()
    if not _wait_for_witnesses(client):
        click.echo(
            f"Warning: after {WITNESS_TIMEOUT_SECONDS} s, a server is still joining or choosing "
            "its witnesses. Stop no server until `nyala cluster check` passes.",
            err=True,
        )
    if as_json:
        print_json({"cluster_id": cluster_id})
    else:
        click.echo(f"Cluster {cluster_id} is initialized.")


def _wait_for_witnesses(client: Client) -> bool:
    """Wait until a new cluster's servers have their witnesses. Return False at the timeout."""
    deadline = time.monotonic() + WITNESS_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        # A tablet server that waits for the cluster sends a heartbeat every 0.1 s.
        time.sleep(POLL_INTERVAL_SECONDS)
        health = client.check_cluster()
        if health["tablet_count"] > 0 or (
            health["healthy"] and all(server["live"] for server in health["tservers"])
        ):
            return True
    return False


@cluster.command("finalize-upgrade")
@client_option
def finalize_upgrade(client: Client) -> None:
    """Turn on the formats of the release that all servers run. This rules out a rollback."""
    click.echo(f"The cluster is at feature level {client.finalize_upgrade()}.")


@cluster.command("check")
@client_option
@json_option
@click.option("--checksum", is_flag=True, help="Also compare the rows of all replicas.")
@click.option(
    "--wait",
    "wait_seconds",
    type=click.FloatRange(0),
    default=0,
    metavar="SECONDS",
    help="Poll for this long until the cluster is healthy.",
)
def check_cluster(client: Client, as_json: bool, checksum: bool, wait_seconds: float) -> None:
    """Ask every server whether all tablets have a leader and all of their voters.

    Exits with 0 only if the verdict is "healthy" or "warning".
    """
    deadline = time.monotonic() + wait_seconds
    while True:
        is_last_attempt = time.monotonic() >= deadline
        # Checksums read all data, so polling leaves them out until the rest is healthy.
        health = client.check_cluster(checksum and is_last_attempt)
        if checksum and health["healthy"] and not is_last_attempt:
            health = client.check_cluster(checksum=True)
        if health["healthy"] or is_last_attempt:
            break
        time.sleep(POLL_INTERVAL_SECONDS)
    if as_json:
        print_json(health)
    else:
        _print_health(health)
    if not health["healthy"]:
        reasons = [*health["problems"][:1], _format_tablet_counts(health)]
        raise click.ClickException(f"the cluster is not healthy: {'; '.join(reasons)}")


def _format_tablet_counts(health: dict[str, Any]) -> str:
    return (
        f"{health['tablet_count']} tablets, {health['under_replicated_count']} under-replicated, "
        f"{health['unavailable_count']} unavailable, "
        f"{health['checksum_mismatch_count']} with a checksum mismatch"
    )


def _print_health(health: dict[str, Any]) -> None:
    click.echo(f"Leader master: {health['leader_master'] or 'none'}\n")
    print_table(
        [
            *("Tablet server", "State", "Mode", "Location", "Replicas", "Leaders"),
            *("Stored MiB", "Free MiB", "Disk", "Version"),
        ],
        (
            [
                server["address"],
                ("degraded" if server["degradation"] else "live")
                if server["live"]
                else "unreachable",
                server["mode"],
                server["location"],
                server["replica_count"],
                server["leader_count"],
                server["stored_bytes"] >> 20,
                server["free_bytes"] >> 20,
                server["disk"],
                server["version"],
            ]
            for server in health["tservers"]
        ),
    )
    click.echo()
    if tablets := health["unhealthy_tablets"]:
        print_table(
            ["Tablet", "Table", "Problem"],
            (
                [tablet["tablet_id"], tablet["table"], tablet["reason"]]
                for tablet in tablets[:MAX_PRINTED_TABLET_COUNT]
            ),
        )
        if len(tablets) > MAX_PRINTED_TABLET_COUNT:
            click.echo(f"... and {len(tablets) - MAX_PRINTED_TABLET_COUNT} more; --json lists all.")
        click.echo()
    click.echo(f"{health['state'].capitalize()}: {_format_tablet_counts(health)}.")
    for finding in health["findings"]:
        click.echo(escape_control_characters(f"- {finding['message']}"))
        click.echo(escape_control_characters(f"  Next step: {finding['next_step']}"))
