"""Restores rows that exceed the size limit of a write.

Only columns that were added after such a row was written can have made it so large. It is
therefore written before the staging table gets those columns.
"""

import contextlib
import functools
from collections import defaultdict
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from nyala.backup.reading import TableReader
from nyala.client import Client
from nyala.errors import NotFound, RowErrors
from nyala.files.definitions import create_table_from_definition, import_columns
from nyala.table import Table

# A row with fewer bytes in its strings is below the limit of 32 MiB in any table.
LARGE_ROW_BYTES = 31 << 20


def has_oversized_row(error: RowErrors) -> bool:
    """The client has no error code for it."""
    return any("the row has" in each.message for each in error.errors)


def select_large_rows(rows: pa.Table, definition: dict[str, Any]) -> Any:
    """Returns a mask. A column that `rows` lacks counts with its default."""
    schema, defaults = import_columns(definition)
    sizes = [pa.repeat(pa.scalar(0, pa.int64()), rows.num_rows)]
    for field in schema:
        if field.type in (pa.string(), pa.binary()):
            is_stored = field.name in rows.column_names
            values = rows[field.name] if is_stored else defaults.get(field.name, pa.scalar(""))
            sizes.append(pc.fill_null(pc.binary_length(values), 0))
    return pc.greater_equal(functools.reduce(pc.add, sizes), LARGE_ROW_BYTES)


def create_table_with_large_rows(client: Client, name: str, reader: TableReader) -> Table:
    """Replaces any table `name` by one with the backup's definition and only its large rows."""
    definition = reader.table.definition
    schema, defaults = import_columns(definition)
    first_names = {*definition["primary_key"], definition.get("version_column")}
    first_count = 1 + max(
        index
        for index, field in enumerate(schema)
        if field.name in first_names or not (field.nullable or field.name in defaults)
    )

    def has_default(row: pa.Table, field: pa.Field) -> bool:
        default = defaults.get(field.name, pa.scalar(None, field.type))
        return field.name not in row.column_names or row[field.name][0].equals(default)

    rows_by_column_count = defaultdict(list)
    for tablet_id in reader.table.parts:
        for rows in reader.read_rows(tablet_id):
            large_rows = rows.filter(select_large_rows(rows, definition))
            for index in range(large_rows.num_rows):
                row, count = large_rows.slice(index, 1), len(schema)
                while count > first_count and has_default(row, schema.field(count - 1)):
                    count -= 1
                names = [each for each in schema.names[:count] if each in row.column_names]
                rows_by_column_count[count].append(row.select(names))

    with contextlib.suppress(NotFound):
        client.drop_table(name)
    first_columns = definition["columns"][:first_count]
    table = create_table_from_definition(client, name, definition | {"columns": first_columns})
    for count in sorted({*rows_by_column_count, len(schema)}):
        if fields := list(schema)[len(table.schema) : count]:
            added_defaults = {
                each.name: defaults[each.name] for each in fields if each.name in defaults
            }
            table.alter(add_columns=fields, defaults=added_defaults)
        for row in rows_by_column_count[count]:
            table.upsert(row)
    return table
