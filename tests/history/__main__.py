"""Command line of the history test. See docs/guarantees.md."""

import json
import os
import sys
from pathlib import Path

import click

from history.checkers import check_history
from history.checkers.statistics import compute_statistics
from history.faults.injector import FAULT_NAMES, record_with_faults
from history.faults.network import enter_network_namespace
from history.recording import load_history
from history.session import SessionOptions, record_existing_cluster


@click.group()
def main():
    pass


@main.command("record", context_settings={"show_default": True})
@click.argument("output_directory", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--masters", help="Use this cluster and inject no faults.")
@click.option("--seconds", default=60.0, help="Shortest duration of the load.")
@click.option("--seed", default=1, help="Seeds the choices of calls and faults, not their timing.")
@click.option("--clients", "client_count", default=4, help="Processes of about 14 threads each.")
@click.option("--tablets", "tablet_count", default=12, help="Tablets of each of three tables.")
@click.option("--pause", "pause_seconds", default=0.015, help="Seconds between a thread's calls.")
@click.option(
    "--replication-factor",
    type=click.Choice([3, 5]),
    default=3,
    help="Of those tables. Also the number of masters; there are two more tablet servers.",
)
@click.option("--fault", "fault_names", multiple=True, type=click.Choice(FAULT_NAMES))
@click.option("--max-fault-seconds", default=6.0, help="Longest duration of most faults.")
@click.option("--tls", "uses_tls", is_flag=True, help="Start the cluster with mutual TLS.")
def record_command(masters, fault_names, max_fault_seconds, uses_tls, **settings):
    """Record a history in OUTPUT_DIRECTORY, which must not exist."""
    options = SessionOptions(**settings)
    if options.output_directory.exists():
        raise click.UsageError(f"{options.output_directory} already exists")
    has_namespace = not masters and enter_network_namespace()
    options.output_directory.mkdir(parents=True)
    if masters:
        record_existing_cluster(options, masters)
    else:
        os.environ.pop("NYALA_CERTS_DIR", None)
        if uses_tls:
            # Imported here, so that a machine that only records needs no cryptography package.
            from nyala.certificates import create_authority, issue_certificate

            authority_directory = options.output_directory / "authority"
            create_authority(authority_directory)
            issue_certificate(options.output_directory / "node", authority_directory, "node")
            os.environ["NYALA_CERTS_DIR"] = str(options.output_directory / "node")
        record_with_faults(options, fault_names or FAULT_NAMES, max_fault_seconds, has_namespace)


@main.command("check")
@click.argument("output_directory", type=click.Path(path_type=Path, exists=True))
@click.option(
    "--minority",
    "minority_intervals",
    type=(float, float),
    multiple=True,
    metavar="START END",
    help="Unix times between which your own faults left the clients no majority of any group.",
)
def check_command(output_directory, minority_intervals):
    """Check the history in OUTPUT_DIRECTORY. Exits with 1 on any violation."""
    history = load_history(output_directory)
    for interval in minority_intervals:
        history.add_minority_interval(*interval)
    print(json.dumps(compute_statistics(history)))
    violations = check_history(history)
    for checker_name, messages in violations.items():
        print(f"{checker_name}: {f'{len(messages)} VIOLATIONS' if messages else 'passed'}")
        for message in messages[:5]:
            print("   ", message[:2000])
    sys.exit(1 if any(violations.values()) else 0)


main()
