"""`nyala table split`, and the key bounds of split tablets."""

from typing import Any

import click

from nyala.cli import table_arguments as arguments
from nyala.cli.options import client_option, json_option
from nyala.cli.output import print_json, print_table
from nyala.client import Client
from nyala.description import TableDescription
from nyala.files.definitions import format_value

Tablets = list[dict[str, Any]]
BOUND_NAMES = ("key_start", "key_end")


@click.command("split")
@click.argument("name", metavar="TABLE")
@click.argument("key_texts", metavar="COLUMN=VALUE...", nargs=-1, required=True)
@client_option
@json_option
def split_tablet(client: Client, name: str, key_texts: list[str], as_json: bool) -> None:
    """Split a tablet at the given primary key, or at its atomic key columns.

    Clients of release 0.5.0 and earlier can no longer use the table.
    """
    table = client.open_table(name)
    table.split_tablet(arguments.parse_assignments(key_texts, table.schema))
    tablets = export_split_tablets(table.list_tablets(), table.description)
    if as_json:
        print_json(tablets)
    else:
        print_split_tablets(tablets)


def export_split_tablets(tablets: Tablets, description: TableDescription) -> Tablets:
    """Returns the `tablets` that a split has created, with the values of their bounds as text."""
    fields = list(map(description.schema.field, description.primary_key))

    def format_key(key: dict[str, Any] | None) -> dict[str, str] | None:
        cells = zip(fields, (key or {}).values(), strict=False)
        return {field.name: format_value(value, field) for field, value in cells} or None

    return [
        tablet | {name: format_key(tablet[name]) for name in BOUND_NAMES}
        for tablet in tablets
        if tablet["tablet_id"] != tablet["root_tablet_id"]
    ]


def print_split_tablets(tablets: Tablets) -> None:
    """`tablets` is a result of `export_split_tablets`."""

    def format_bound(key: dict[str, str] | None) -> str:
        return " ".join(map("=".join, key.items())) if key else arguments.UNBOUNDED

    print_table(
        ["Tablet", "Root", "From", "To before", "Leader"],
        (
            [
                tablet["tablet_id"],
                tablet["root_tablet_id"],
                *(format_bound(tablet[name]) for name in BOUND_NAMES),
                tablet["leader"],
            ]
            for tablet in tablets
        ),
    )
