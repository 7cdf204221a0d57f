"""The results of Flight SQL's metadata commands: no catalog, and one schema with every table."""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from nyala.client import Client
from nyala.errors import InvalidArgument
from nyala.flight.messages import Message
from nyala.flight.sql_info import list_sql_info
from nyala.sql.constants import format_sql_type

SCHEMA_NAME = "main"
TABLE_TYPE = "TABLE"


def _create_required_field(name: str, type_name: str = "string") -> pa.Field:
    return pa.field(name, type_name, nullable=False)


def _create_table_fields(prefix: str = "") -> list[pa.Field]:
    return [
        pa.field(f"{prefix}catalog_name", pa.string()),
        pa.field(f"{prefix}db_schema_name", pa.string()),
        _create_required_field(f"{prefix}table_name"),
    ]


PRIMARY_KEY_FIELDS = [
    *_create_table_fields(),
    _create_required_field("column_name"),
    _create_required_field("key_sequence", "int32"),
    pa.field("key_name", pa.string()),
]
FOREIGN_KEY_FIELDS = [
    *_create_table_fields("pk_"),
    _create_required_field("pk_column_name"),
    *_create_table_fields("fk_"),
    _create_required_field("fk_column_name"),
    _create_required_field("key_sequence", "int32"),
    pa.field("fk_key_name", pa.string()),
    pa.field("pk_key_name", pa.string()),
    _create_required_field("update_rule", "uint8"),
    _create_required_field("delete_rule", "uint8"),
]


def read_metadata(client: Client, command: Message) -> pa.RecordBatch:
    match command.DESCRIPTOR.name:
        case "CommandGetCatalogs":
            return _create_batch([_create_required_field("catalog_name")], [])
        case "CommandGetDbSchemas":
            fields = [("catalog_name", pa.string()), _create_required_field("db_schema_name")]
            return _create_batch(fields, [(None, SCHEMA_NAME)] if _selects_schema(command) else [])
        case "CommandGetTables":
            return _list_tables(client, command)
        case "CommandGetTableTypes":
            return _create_batch([_create_required_field("table_type")], [(TABLE_TYPE,)])
        case "CommandGetPrimaryKeys":
            return _list_primary_key(client, command)
        case "CommandGetImportedKeys" | "CommandGetExportedKeys" | "CommandGetCrossReference":
            return _create_batch(FOREIGN_KEY_FIELDS, [])
        case "CommandGetSqlInfo":
            return list_sql_info(command.info)
    raise InvalidArgument(f"{command.DESCRIPTOR.name} is not a command with a result")


def _create_batch(fields: Sequence[pa.Field], rows: Sequence[Sequence[object]]) -> pa.RecordBatch:
    columns = [[row[index] for row in rows] for index in range(len(fields))]
    return pa.record_batch(columns, pa.schema(fields))


def _matches_pattern(command: Message, field_name: str, name: str) -> bool:
    if not command.HasField(field_name):
        return True
    return bool(pc.match_like(name, getattr(command, field_name)).as_py())


def _selects_schema(command: Message) -> bool:
    return not command.catalog and _matches_pattern(
        command, "db_schema_filter_pattern", SCHEMA_NAME
    )


def _list_tables(client: Client, command: Message) -> pa.RecordBatch:
    fields = [*_create_table_fields(), _create_required_field("table_type")]
    if command.include_schema:
        fields.append(_create_required_field("table_schema", "binary"))
    if not _selects_schema(command) or TABLE_TYPE not in (command.table_types or [TABLE_TYPE]):
        return _create_batch(fields, [])
    rows = []
    for table in client.describe_tables():
        if _matches_pattern(command, "table_name_filter_pattern", table.name):
            schema = pa.schema(map(_annotate_column, table.schema))
            rows.append((None, SCHEMA_NAME, table.name, TABLE_TYPE, bytes(schema.serialize())))
    return _create_batch(fields, rows)


def _annotate_column(field: pa.Field) -> pa.Field:
    properties = {"TYPE_NAME": format_sql_type(field.type).partition("(")[0], "IS_READ_ONLY": "1"}
    if pa.types.is_decimal(field.type):
        properties |= {"PRECISION": str(field.type.precision), "SCALE": str(field.type.scale)}
    return field.with_metadata(
        {f"ARROW:FLIGHT:SQL:{key}": text for key, text in properties.items()}
    )


def _list_primary_key(client: Client, command: Message) -> pa.RecordBatch:
    if command.catalog or (command.HasField("db_schema") and command.db_schema != SCHEMA_NAME):
        return _create_batch(PRIMARY_KEY_FIELDS, [])
    rows = [
        (None, SCHEMA_NAME, table.name, column_name, key_sequence, f"{table.name}_pkey")
        for table in client.describe_tables()
        if table.name == command.table
        for key_sequence, column_name in enumerate(table.primary_key, 1)
    ]
    return _create_batch(PRIMARY_KEY_FIELDS, rows)
