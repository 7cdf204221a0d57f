"""`nyala access`: grants and revoked certificates."""

import dataclasses
from collections.abc import Iterable
from pathlib import Path

import click

from nyala import certificates
from nyala.access import PRIVILEGES, Grant
from nyala.cli.options import client_option, json_option
from nyala.cli.output import escape_control_characters, print_json, print_table
from nyala.client import Client
from nyala.errors import InvalidArgument

PRIVILEGE_TYPE = click.Choice(PRIVILEGES, case_sensitive=False)
PATTERN_HELP = "A table name, or a prefix and then *, such as 'billing.*'."


@click.group()
def access() -> None:
    """Decide which tables each user may use, and revoke certificates."""


def _print_grants(grants: Iterable[Grant]) -> None:
    print_table(["User", "Tables", "Privilege"], map(dataclasses.astuple, grants))


def _print_user_grants(client: Client, name: str) -> None:
    if grants := [each for each in client.get_access_policy().grants if each.user == name]:
        _print_grants(grants)
    else:
        click.echo(f"The user {escape_control_characters(name)} has no grant.")


@access.command("grant")
@click.argument("name")
@click.option("--table", required=True, metavar="PATTERN", help=PATTERN_HELP)
@click.option("--privilege", type=PRIVILEGE_TYPE, required=True, help="Includes the earlier ones.")
@client_option
def add_grant(client: Client, name: str, table: str, privilege: str) -> None:
    """Give a privilege to the certificates with the role `user` and the name NAME.

    Prints all grants of that user.
    """
    client.grant(name, table, privilege)
    _print_user_grants(client, name)


@access.command("revoke")
@click.argument("name")
@click.option("--table", metavar="PATTERN", help="Only the grants with exactly this pattern.")
@click.option("--privilege", type=PRIVILEGE_TYPE, help="Only the grants of exactly this privilege.")
@client_option
def revoke_grants(client: Client, name: str, table: str | None, privilege: str | None) -> None:
    """Remove grants of the user NAME, and print those that remain."""
    client.revoke(name, table, privilege)
    _print_user_grants(client, name)


@access.command("revoke-certificate")
@click.argument("directory", type=click.Path(file_okay=False, path_type=Path), required=False)
@click.option(
    "--serial-number",
    metavar="HEX",
    help="Instead of DIRECTORY. `nyala cert issue` and `nyala cert show` print it.",
)
@client_option
def revoke_certificate(client: Client, directory: Path | None, serial_number: str | None) -> None:
    """Refuse the certificate in DIRECTORY permanently, whatever its role except `node`."""
    if (directory is None) == (serial_number is None):
        raise InvalidArgument("pass either DIRECTORY or --serial-number")
    if directory is not None:
        description = certificates.describe_certificate(directory)
        if description["role"] in ("node", "authority"):
            raise InvalidArgument(
                f"a certificate with the role {description['role']} cannot be revoked; "
                "replace the authority instead"
            )
        serial_number = description["serial_number"]
    assert serial_number is not None
    client.revoke_certificate(serial_number)
    click.echo(f"Revoked the certificate {serial_number}.")


@access.command("list")
@json_option
@client_option
def list_access(client: Client, as_json: bool) -> None:
    """Print the grants and the revoked certificates. A user sees only that user's grants."""
    policy = client.get_access_policy()
    if as_json:
        print_json(dataclasses.asdict(policy))
        return
    _print_grants(policy.grants)
    if policy.revoked_serial_numbers:
        click.echo()
        print_table(["Revoked certificate"], ([each] for each in policy.revoked_serial_numbers))
