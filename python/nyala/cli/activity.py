"""`nyala cluster activity` and `nyala cluster cancel-scan`."""

from typing import Any

import click

from nyala.cli.options import client_option, json_option
from nyala.cli.output import print_json, print_table
from nyala.client import Client

SCAN_HEADERS = {
    "scan_id": "Scan",
    "table": "Table",
    "caller": "Caller",
    "age_seconds": "Age, s",
    "busy_seconds": "Server time, s",
    "byte_count": "Returned bytes",
}
CLIENT_HEADERS = {
    "client_id": "Client",
    "caller": "Caller",
    "concurrency": "Requests in progress",
    "writes_per_second": "Writes/s",
    "gets_per_second": "Point reads/s",
    "scan_requests_per_second": "Scan requests/s",
    "bytes_per_second": "Bytes/s",
}
USAGE_HEADERS = {"load_percent": "Load, % of a core", "data_bytes": "Bytes"}
RANKED_HEADERS = {
    "server": {"address": "Server"},
    "table": {"table": "Table"},
    "tablet": {"tablet_id": "Tablet", "table": "Table"},
}
RANKED_COUNT = 10


def _format_cell(value: str | float) -> str:
    if isinstance(value, str):
        return value
    return f"{value:.2f}" if isinstance(value, float) and value < 100 else f"{value:,.0f}"


def _print_entries(entries: list[dict[str, Any]], headers: dict[str, str], noun: str) -> None:
    if not entries:
        click.echo(f"No {noun} is active.")
        return
    rows = (
        [str(entry[key]) if key == "tablet_id" else _format_cell(entry[key]) for key in headers]
        for entry in entries
    )
    print_table(list(headers.values()), rows)


@click.command("activity")
@click.option(
    "--sort",
    "order",
    type=click.Choice(["load", "size"]),
    default="load",
    show_default=True,
    help="Of the servers, tables and tablets.",
)
@client_option
@json_option
def list_activity(client: Client, order: str, as_json: bool) -> None:
    """List the heaviest servers, tables, tablets, running scans and clients."""
    activity = client.get_activity()
    if order == "size":
        for noun in RANKED_HEADERS:
            activity[f"{noun}s"].sort(key=lambda entry: -entry["data_bytes"])
    if as_json:
        print_json(activity)
        return
    for noun, headers in RANKED_HEADERS.items():
        _print_entries(activity[f"{noun}s"][:RANKED_COUNT], headers | USAGE_HEADERS, noun)
        click.echo()
    _print_entries(activity["scans"], SCAN_HEADERS, "scan")
    click.echo()
    _print_entries(activity["clients"], CLIENT_HEADERS, "client")
    if server_count := activity["unanswered_server_count"]:
        click.echo(f"{server_count} tablet servers did not answer.", err=True)


@click.command("cancel-scan")
@click.argument("scan_id", metavar="SCAN")
@client_option
def cancel_scan(client: Client, scan_id: str) -> None:
    """Make a scan that `nyala cluster activity` lists fail in its client."""
    client.cancel_scan(scan_id)
    click.echo(f"Scan {scan_id} is cancelled.")
