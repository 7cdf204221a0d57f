"""`nyala cluster recover`."""

from datetime import UTC, datetime
from typing import Any

import click

from nyala.cli.options import client_option, json_option
from nyala.cli.output import print_json, print_table
from nyala.client import Client


def format_timestamp(timestamp: int) -> str:
    return datetime.fromtimestamp(timestamp / 1e9, UTC).isoformat(timespec="milliseconds")


def _describe_outcome(tablet: dict[str, Any], is_dry_run: bool) -> str:
    if tablet["refusal"]:
        return f"not recovered: {tablet['refusal']}"
    if is_dry_run:
        text = "can be rebuilt"
    else:
        text = f"rebuilt; writes after {format_timestamp(tablet['last_timestamp'])} may be lost"
    if count := tablet["uncommitted_entry_count"]:
        text += f"; {count} log entries that may not have been acknowledged are applied"
    if tablet["corrupt"] and is_dry_run:
        text += "; the survivor is corrupt, so some rows may stay unreadable"
    elif tablet["corrupt"]:
        text += (
            "; the survivor is corrupt and some rows stay unreadable, so restore the table from a "
            "backup, or export its replicas to a new table as docs/recovery.md describes"
        )
    if address := tablet["unreadable_log_server"]:
        text += f"; later writes may be in the unreadable log of {address}, " + (
            "so first restart that server if its read errors can end, or pass --accept-loss"
            if is_dry_run
            else "which retains that log"
        )
    return text


def _print_tablets(tablets: list[dict[str, Any]], is_dry_run: bool) -> None:
    print_table(
        ["Tablet", "Table", "Survivor", "Outcome"],
        (
            [
                each["tablet_id"],
                each["table"],
                each["survivor"],
                _describe_outcome(each, is_dry_run),
            ]
            for each in tablets
        ),
    )


@click.command("recover")
@click.argument("addresses", nargs=-1, required=True, metavar="ADDRESS...")
@client_option
@json_option
@click.option("--dry-run", "is_dry_run", is_flag=True, help="Only list the tablets and survivors.")
@click.option(
    "--accept-loss",
    is_flag=True,
    help="Also rebuild the tablets that were refused for read errors or for a dropped column.",
)
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def recover_tablets(
    client: Client,
    addresses: tuple[str, ...],
    as_json: bool,
    is_dry_run: bool,
    accept_loss: bool,
    is_confirmed: bool,
) -> None:
    """Declare the tablet servers at ADDRESS... lost for good, and rebuild their tablets.

    Each tablet without a majority is rebuilt from its most recent replica, which may lack
    acknowledged writes or be damaged. That may be a quarantined one, if a server runs at ADDRESS
    again. The other replicas are retained for `nyala replica export`. A lost server that returns
    quarantines its data and joins as a new server.
    """
    if not is_dry_run and not is_confirmed:
        planned = client.recover_tablets(addresses, dry_run=True)
        if planned and not as_json:
            _print_tablets(planned, is_dry_run=True)
        click.confirm(
            f"{len(planned)} tablets have no majority without {', '.join(addresses)}. Give up the "
            "data of these servers for good? Acknowledged writes may be lost",
            abort=True,
            err=True,
        )
    tablets = client.recover_tablets(addresses, dry_run=is_dry_run, accept_loss=accept_loss)
    if as_json:
        print_json({"tablets": tablets})
    elif tablets:
        _print_tablets(tablets, is_dry_run)
    else:
        click.echo("No tablet has lost its majority with these servers.")
    if failed_count := sum(bool(tablet["refusal"]) for tablet in tablets):
        raise click.ClickException(f"{failed_count} of {len(tablets)} tablets cannot be recovered")
