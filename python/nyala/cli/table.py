"""`nyala table`: DDL, and reading rows."""

from datetime import timedelta

import click
import pyarrow as pa

from nyala.cli import table_arguments as arguments
from nyala.cli.options import (
    client_option,
    json_option,
    replicas_option,
    split_names,
    timestamp_option,
)
from nyala.cli.output import escape_control_characters, print_json, print_table
from nyala.cli.rows import print_rows
from nyala.cli.table_changes import follow_changes
from nyala.cli.table_files import export_table, import_files
from nyala.cli.table_policies import (
    auto_split_option,
    describe_rolling_ranges,
    format_duration,
    history_option,
    parse_rolling_ranges,
    rolling_options,
)
from nyala.cli.table_tablets import export_split_tablets, print_split_tablets, split_tablet
from nyala.client import Client
from nyala.files.definitions import export_definition
from nyala.files.formatting import format_for_terminal, format_json_objects
from nyala.table import PURGE_TIMEOUT, Table
from nyala.type_names import TYPE_NAMES

name_argument = click.argument("name", metavar="TABLE")
default_option = click.option(
    "--default",
    "default_texts",
    multiple=True,
    metavar="COLUMN=VALUE",
    help="The default of a new column. Repeatable.",
)
COLUMN_HELP = f"NAME:TYPE or NAME:TYPE:not-null. Repeatable. The types are {TYPE_NAMES}."
RANGE_HELP = "The lower bound is inclusive, and either can be `unbounded`."


@click.group(commands=[follow_changes, import_files, export_table, split_tablet])
def table() -> None:
    """Create, change, read, import and export tables."""


@table.command("create")
@name_argument
@click.option("--column", "column_texts", multiple=True, required=True, help=COLUMN_HELP)
@click.option("--primary-key", required=True, metavar="COLUMN,...", callback=split_names)
@click.option(
    "--version-column", metavar="COLUMN", help="Ignore a write with a lower value in this column."
)
@click.option(
    "--atomic-key-columns",
    metavar="COLUMN,...",
    callback=split_names,
    help="The first key columns. Rows that are equal in them can be written atomically.",
)
@default_option
@click.option(
    "--hash-columns",
    metavar="COLUMN,...",
    callback=split_names,
    help="Default: the atomic key columns, or the primary key.",
)
@click.option("--hash-buckets", type=click.IntRange(1))
@click.option("--range-columns", metavar="COLUMN,...", callback=split_names)
@click.option(
    "--range-split", "split_texts", multiple=True, metavar="VALUE,...", help="Repeatable."
)
@click.option(
    "--range-bounds",
    nargs=2,
    default=(arguments.UNBOUNDED, arguments.UNBOUNDED),
    metavar="LOWER UPPER",
    help=RANGE_HELP,
)
@click.option("--replication-factor", type=click.IntRange(1), default=3, show_default=True)
@history_option
@rolling_options
@auto_split_option
@client_option
@json_option
def create_table(
    client: Client,
    name: str,
    column_texts: list[str],
    primary_key: list[str],
    version_column: str | None,
    atomic_key_columns: list[str],
    default_texts: list[str],
    hash_columns: list[str],
    hash_buckets: int | None,
    range_columns: list[str],
    split_texts: list[str],
    range_bounds: tuple[str, str],
    replication_factor: int,
    history_retention: timedelta | None,
    roll_interval: str | None,
    roll_retention: str | None,
    roll_ahead: int | None,
    auto_split: bool | None,
    as_json: bool,
) -> None:
    """Create a table."""
    schema = arguments.parse_schema(column_texts)
    range_fields = [arguments.find_field(schema, column) for column in range_columns]
    created_table = client.create_table(
        name,
        schema,
        primary_key,
        version_column=version_column,
        atomic_key_columns=atomic_key_columns,
        hash_columns=hash_columns,
        hash_buckets=hash_buckets,
        range_columns=range_columns,
        range_splits=[arguments.parse_range_bound(text, range_fields) for text in split_texts],
        range_bounds=arguments.parse_range(range_bounds, range_fields),
        defaults=arguments.parse_assignments(default_texts, schema),
        replication_factor=replication_factor,
        history_retention=timedelta(hours=24) if history_retention is None else history_retention,
        rolling_ranges=parse_rolling_ranges(None, roll_interval, roll_retention, roll_ahead),
        auto_split=auto_split is not False,
    )
    _print_description(created_table, as_json)


@table.command("list")
@client_option
@json_option
def list_tables(client: Client, as_json: bool) -> None:
    """List the tables."""
    descriptions = client.describe_tables()
    if as_json:
        print_json(list(map(export_definition, descriptions)))
        return
    print_table(
        ["Table", "Columns", "Primary key", "Partitions"],
        (
            [each.name, len(each.schema), ", ".join(each.primary_key), each.tablet_count]
            for each in descriptions
        ),
    )


@table.command("describe")
@name_argument
@client_option
@json_option
def describe_table(client: Client, name: str, as_json: bool) -> None:
    """Print a table's columns and partitioning."""
    _print_description(client.open_table(name), as_json)


@table.command("alter")
@name_argument
@click.option("--add-column", "column_texts", multiple=True, help=COLUMN_HELP)
@default_option
@click.option("--drop-column", "drop_columns", multiple=True, metavar="COLUMN")
@click.option("--rename-column", "rename_texts", multiple=True, metavar="OLD=NEW")
@click.option(
    "--add-range", "add_ranges", nargs=2, multiple=True, metavar="LOWER UPPER", help=RANGE_HELP
)
@click.option("--drop-range", "drop_ranges", nargs=2, multiple=True, metavar="LOWER UPPER")
@click.option("--hash-buckets", type=click.IntRange(1), help="For ranges added from now on.")
@history_option
@rolling_options
@click.option("--stop-rolling", is_flag=True, help="No longer add or drop ranges automatically.")
@auto_split_option
@click.option("--rename", "new_name", metavar="NAME", help="The table's new name.")
@click.option("--yes", "-y", "is_confirmed", is_flag=True, help="Drop data without asking.")
@client_option
@json_option
def alter_table(
    client: Client,
    name: str,
    column_texts: list[str],
    default_texts: list[str],
    drop_columns: list[str],
    rename_texts: list[str],
    add_ranges: list[tuple[str, str]],
    drop_ranges: list[tuple[str, str]],
    hash_buckets: int | None,
    history_retention: timedelta | None,
    roll_interval: str | None,
    roll_retention: str | None,
    roll_ahead: int | None,
    stop_rolling: bool,
    auto_split: bool | None,
    new_name: str | None,
    is_confirmed: bool,
    as_json: bool,
) -> None:
    """Apply any number of changes as one."""
    changes = [column_texts, drop_columns, rename_texts, add_ranges, drop_ranges, new_name]
    settings = [hash_buckets, history_retention, roll_interval, roll_retention, roll_ahead]
    if not (any(changes) or any(settings) or stop_rolling or auto_split is not None):
        raise click.UsageError("Name at least one change.")
    opened_table = client.open_table(name)
    range_fields = list(map(opened_table.schema.field, opened_table.description.range_columns))
    added_fields = arguments.parse_schema(column_texts)
    policy = parse_rolling_ranges(
        opened_table.description.rolling_ranges, roll_interval, roll_retention, roll_ahead
    )
    parts = [f"column {column!r}" for column in drop_columns]
    parts += [f"range [{lower}, {upper})" for lower, upper in drop_ranges]
    if roll_retention and policy and policy.retention:
        parts.append(f"each range older than {format_duration(policy.retention)}")
    if parts and not is_confirmed:
        _confirm_deletion(f"Delete the data in {' and '.join(parts)} of table {name!r}?")
    opened_table.alter(
        add_columns=added_fields,
        defaults=arguments.parse_assignments(default_texts, added_fields),
        drop_columns=drop_columns,
        rename_columns=dict(map(arguments.split_assignment, rename_texts)),
        add_ranges=[arguments.parse_range(texts, range_fields) for texts in add_ranges],
        drop_ranges=[arguments.parse_range(texts, range_fields) for texts in drop_ranges],
        new_name=new_name,
        hash_buckets=hash_buckets,
        history_retention=history_retention,
        rolling_ranges=policy,
        stop_rolling=stop_rolling,
        auto_split=auto_split,
    )
    _print_description(opened_table, as_json)


@table.command("drop")
@name_argument
@click.option("--yes", "-y", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
@client_option
def drop_table(client: Client, name: str, is_confirmed: bool) -> None:
    """Delete a table and all of its rows."""
    if not is_confirmed:
        client.open_table(name)
        _confirm_deletion(f"Delete table {name!r} and all of its rows?")
    client.drop_table(name)
    click.echo(f"Dropped table {name!r}.")


@table.command("purge")
@name_argument
@click.option(
    "--forget-deleted-keys",
    is_flag=True,
    help="Also erase the deleted keys that a version column remembers.",
)
@click.option(
    "--wait",
    "wait_seconds",
    type=click.FloatRange(0, min_open=True),
    default=PURGE_TIMEOUT,
    show_default=True,
    metavar="SECONDS",
    help="Fail if the purge takes longer.",
)
@click.option("--yes", "-y", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
@client_option
def purge_table(
    client: Client, name: str, forget_deleted_keys: bool, wait_seconds: float, is_confirmed: bool
) -> None:
    """Erase a table's deleted and overwritten values from all servers' files.

    Earlier snapshots and change streams expire. Backups are not changed.
    """
    opened_table = client.open_table(name)
    if not is_confirmed:
        _confirm_deletion(f"Erase the history of table {name!r}?")
    opened_table.purge(forget_deleted_keys=forget_deleted_keys, timeout=wait_seconds)
    click.echo(f"Purged table {name!r}.")
    if opened_table.description.version_column and not forget_deleted_keys:
        click.echo("The keys and versions of deleted rows remain; see --forget-deleted-keys.")
    if export_split_tablets(opened_table.list_tablets(), opened_table.description):
        click.echo("The keys at which tablets were split remain; see `nyala table describe`.")


@table.command("get")
@name_argument
@click.argument("key_texts", metavar="COLUMN=VALUE...", nargs=-1, required=True)
@client_option
@json_option
def get_row(client: Client, name: str, key_texts: list[str], as_json: bool) -> None:
    """Print the row with the given primary key. Fails if there is none."""
    opened_table = client.open_table(name)
    row = opened_table.get(arguments.parse_assignments(key_texts, opened_table.schema))
    if row is None:
        raise click.ClickException(f"table {name!r} has no row with {', '.join(key_texts)}")
    batch = pa.RecordBatch.from_pylist([row], opened_table.schema)
    if as_json:
        click.echo(format_json_objects(batch)[0].as_py())
        return
    texts = [format_for_terminal(values)[0] for values in batch.columns]
    print_table(["Column", "Value"], zip(batch.schema.names, texts, strict=True))


@table.command("scan")
@name_argument
@click.option("--columns", metavar="COLUMN,...", callback=split_names)
@click.option(
    "--where",
    "condition_texts",
    multiple=True,
    metavar="CONDITION",
    help="Such as 'weight >= 10' or 'note is null'. A row must satisfy all.",
)
@click.option("--limit", type=click.IntRange(0))
@click.option("--ordered/--unordered", default=True, help="Primary key order is the default.")
@timestamp_option
@replicas_option
@client_option
@json_option
def scan_table(
    client: Client,
    name: str,
    columns: list[str],
    condition_texts: list[str],
    limit: int | None,
    ordered: bool,
    replicas: str,
    timestamp: int | None,
    as_json: bool,
) -> None:
    """Print the rows of one snapshot."""
    opened_table = client.open_table(name)
    condition = arguments.parse_conditions(condition_texts, opened_table.schema)
    scan = opened_table.scan(
        columns or None, condition, timestamp, limit=limit, ordered=ordered, replicas=replicas
    )
    print_rows(scan.schema, scan.to_batches(), as_json)


def _confirm_deletion(question: str) -> None:
    try:
        click.confirm(question, abort=True, err=True)
    except click.Abort:
        raise click.ClickException("nothing was changed; --yes skips the question") from None


def _print_description(opened_table: Table, as_json: bool) -> None:
    tablets = opened_table.list_tablets()
    description = opened_table.description
    definition = export_definition(description)
    definition["tablet_count"] = len(tablets)
    if split_tablets := export_split_tablets(tablets, description):
        definition["split_tablets"] = split_tablets
    if as_json:
        print_json(definition)
        return
    lines = [f"Table: {description.name}", f"Primary key: {', '.join(description.primary_key)}"]
    if description.atomic_key_columns:
        lines.append(f"Atomic key columns: {', '.join(description.atomic_key_columns)}")
    if description.version_column:
        lines.append(f"Version column: {description.version_column}")
    if description.hash_columns:
        hashed_names = ", ".join(description.hash_columns)
        lines.append(f"Hash: {description.hash_buckets} buckets of {hashed_names}")
    if description.range_columns:
        lines.append(f"Ranges of {', '.join(description.range_columns)}:")
        for bounds, count in zip(definition["ranges"], description.range_hash_buckets, strict=True):
            lower, upper = (",".join(bound or [arguments.UNBOUNDED]) for bound in bounds)
            note = "" if count == description.hash_buckets else f" in {count} buckets"
            lines.append(f"  [{lower}, {upper}){note}")
    if description.rolling_ranges:
        lines.append(f"Rolling ranges: {describe_rolling_ranges(description.rolling_ranges)}")
    lines.append(f"Tablets: {len(tablets)}")
    lines.append(f"Automatic splits: {'on' if description.auto_split else 'off'}")
    lines.append(f"Replicas per tablet: {description.replication_factor}")
    lines.append(f"History: {description.history_retention / timedelta(hours=1):g} hours")
    click.echo("\n".join(map(escape_control_characters, lines)) + "\n")
    print_table(
        ["Column", "Type", "Nullable", "Default"],
        (
            [each["name"], each["type"], "yes" if each["nullable"] else "no", each["default"] or ""]
            for each in definition["columns"]
        ),
    )
    if split_tablets:
        click.echo()
        print_split_tablets(split_tablets)
