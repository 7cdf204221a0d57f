"""`nyala local`: a cluster of many processes on this machine."""

from pathlib import Path
from typing import Any

import click
from click.core import ParameterSource

from nyala.cli.options import certs_dir_option, json_option
from nyala.cli.output import print_json, print_table
from nyala.local import LocalCluster, LocalClusterOptions

directory_option = click.option(
    "--dir",
    "cluster",
    required=True,
    type=click.Path(file_okay=False, path_type=Path),
    callback=lambda context, parameter, directory: LocalCluster(directory),
    help="Directory of the cluster's data and logs.",
)
name_argument = click.argument("name")


@click.group()
def local() -> None:
    """Run a cluster of many processes on this machine."""


@local.command("start")
@directory_option
@click.option("--masters", "master_count", type=click.IntRange(1), default=3, show_default=True)
@click.option("--tservers", "tserver_count", type=click.IntRange(0), default=6, show_default=True)
@click.option(
    "--replicators",
    "replicator_count",
    type=click.IntRange(0),
    default=0,
    help="Processes that keep this cluster's standby tables up to date.",
)
@click.option(
    "--locations",
    "location_count",
    type=click.IntRange(1),
    help="Spread the tablet servers over this many failure domains.",
)
@click.option("--memory-limit", metavar="SIZE", help="Per tablet server, such as 512MiB.")
@click.option("--copy-rate", metavar="SIZE", help="Replica copy bytes per second and server.")
@click.option("--repair-delay", metavar="DURATION", help="Silence before a repair, such as 30s.")
@click.option(
    "--join", metavar="HOST:PORT,...", help="Start only tablet servers, for these masters."
)
@click.option("--host", default="127.0.0.1", show_default=True, help="IPv4 address to listen on.")
@certs_dir_option
@click.option(
    "--master-argument",
    "master_arguments",
    multiple=True,
    help="An extra argument of `nyalad master`. Repeatable.",
)
@click.option(
    "--tserver-argument",
    "tserver_arguments",
    multiple=True,
    help="An extra argument of `nyalad tserver`. Repeatable.",
)
@click.pass_context
def start_cluster(context: click.Context, /, cluster: LocalCluster, **options: Any) -> None:
    """Start a new cluster, or an existing one with its data."""
    has_options = any(
        context.get_parameter_source(name) is ParameterSource.COMMANDLINE for name in options
    )
    if cluster.exists and has_options:
        click.echo(f"The cluster in {cluster.directory} keeps its original options.", err=True)
    cluster.start(LocalClusterOptions(**options))
    click.echo(f"export NYALA_MASTERS={cluster.masters}")


@local.command("status")
@directory_option
@json_option
def print_status(cluster: LocalCluster, as_json: bool) -> None:
    """List the cluster's processes."""
    status = cluster.get_status()
    if as_json:
        print_json(status)
        return
    click.echo(f"Masters: {status['masters']}")
    print_table(
        ["Name", "PID", "Address", "HTTP address"],
        (
            [each["name"], each["pid"] or "stopped", each["address"], each["http_address"]]
            for each in status["processes"]
        ),
    )


@local.command("kill")
@name_argument
@directory_option
def kill_process(cluster: LocalCluster, name: str) -> None:
    """Send SIGKILL to a process."""
    cluster.kill(name)


@local.command("pause")
@name_argument
@directory_option
def pause_process(cluster: LocalCluster, name: str) -> None:
    """Send SIGSTOP to a process."""
    cluster.pause(name)


@local.command("resume")
@name_argument
@directory_option
def resume_process(cluster: LocalCluster, name: str) -> None:
    """Send SIGCONT to a process."""
    cluster.resume(name)


@local.command("restart")
@name_argument
@directory_option
def restart_process(cluster: LocalCluster, name: str) -> None:
    """Start a process again on its address and data directory."""
    cluster.restart(name)


@local.command("add")
@directory_option
@click.option("--tservers", "tserver_count", type=click.IntRange(1))
@click.option("--replicators", "replicator_count", type=click.IntRange(1))
def add_processes(
    cluster: LocalCluster, tserver_count: int | None, replicator_count: int | None
) -> None:
    """Add tablet servers or replicators."""
    if not tserver_count and not replicator_count:
        raise click.UsageError("pass --tservers or --replicators")
    processes = cluster.add_tservers(tserver_count) if tserver_count else []
    processes += cluster.add_replicators(replicator_count) if replicator_count else []
    for process in processes:
        click.echo(f"{process.name} {process.address}")


@local.command("stop")
@directory_option
def stop_cluster(cluster: LocalCluster) -> None:
    """Stop all processes. The data stays."""
    cluster.stop()
