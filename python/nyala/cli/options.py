"""Options that several commands share."""

import click

masters_option = click.option(
    "--masters",
    envvar="NYALA_MASTERS",
    show_envvar=True,
    required=True,
    metavar="HOST:PORT,...",
    help="Addresses of the masters.",
)

json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
