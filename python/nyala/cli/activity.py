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


def _format_cell(value: str | float) -> str:
    if isinstance(value, str):
        return value
    return f"{value:.2f}" if isinstance(value, float) and value < 100 else f"{value:,.0f}"


def _print_entries(entries: list[dict[str, Any]], headers: dict[str, str], noun: str) -> None:
    if not entries:
        click.echo(f"No {noun} is active.")
        return
    rows = ([_format_cell(entry[key]) for key in headers] for entry in entries)
    print_table(list(headers.values()), rows)


@click.command("activity")
@client_option
@json_option
def list_activity(client: Client, as_json: bool) -> None:
    """List the heaviest running scans and clients."""
    activity = client.get_activity()
    if as_json:
        print_json(activity)
        return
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
