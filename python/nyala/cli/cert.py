"""`nyala cert`: the authority and the certificates of mutual TLS."""

from pathlib import Path
from typing import Any

import click

from nyala import certificates
from nyala.cli.options import json_option
from nyala.cli.output import print_json, print_table

DIRECTORY_TYPE = click.Path(file_okay=False, path_type=Path)
DAYS_TYPE = click.IntRange(1, 36500)

directory_argument = click.argument("directory", type=DIRECTORY_TYPE)


@click.group()
def cert() -> None:
    """Create certificates for mutual TLS."""


@cert.command("create-authority")
@directory_argument
@click.option(
    "--days",
    "valid_days",
    type=DAYS_TYPE,
    default=certificates.DEFAULT_AUTHORITY_DAYS,
    show_default=True,
    help="Days until the authority expires.",
)
def create_authority(directory: Path, valid_days: int) -> None:
    """Create a cluster's certificate authority in DIRECTORY."""
    certificates.create_authority(directory, valid_days)
    click.echo(
        f"Created an authority in {directory}. Its {certificates.AUTHORITY_KEY_NAME} can issue any "
        "role, so keep it off servers and clients."
    )


@cert.command("issue")
@directory_argument
@click.option(
    "--authority",
    "authority_directory",
    type=DIRECTORY_TYPE,
    required=True,
    help="The directory of `nyala cert create-authority`.",
)
@click.option("--role", type=click.Choice(certificates.ROLES, case_sensitive=False), required=True)
@click.option("--name", help="The holder, such as a machine or a user. Default: the role.")
@click.option(
    "--host",
    "hosts",
    multiple=True,
    default=certificates.DEFAULT_HOSTS,
    show_default=True,
    help="A name or IP address under which HTTP clients reach a node. Repeatable.",
)
@click.option(
    "--days",
    "valid_days",
    type=DAYS_TYPE,
    default=certificates.DEFAULT_CERTIFICATE_DAYS,
    show_default=True,
    help="Days until the certificate expires.",
)
@click.option("--replace", is_flag=True, help="Replace an existing certificate and key.")
def issue_certificate(directory: Path, **options: Any) -> None:
    """Create DIRECTORY, for the --certs-dir of one server or client."""
    certificates.issue_certificate(directory, **options)
    description = certificates.describe_certificate(directory)
    click.echo(
        f"Created {directory} with the role {description['role']}, "
        f"valid until {description['expires_at']}. Its serial number is "
        f"{description['serial_number']}."
    )


@cert.command("show")
@directory_argument
@json_option
def show_certificate(directory: Path, as_json: bool) -> None:
    """Print the role, serial number and expiry of the certificate in DIRECTORY."""
    description = certificates.describe_certificate(directory)
    if as_json:
        print_json(description)
    else:
        print_table(["Field", "Value"], description.items())
