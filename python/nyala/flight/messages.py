"""The Protocol Buffers messages of Flight SQL that the server reads or writes."""

from typing import Any

from google.protobuf import any_pb2, descriptor_pb2, message_factory
from google.protobuf.message import DecodeError

from nyala.errors import InvalidArgument

PACKAGE = "arrow.flight.protocol.sql"
HANDLE_FIELD = "bytes prepared_statement_handle"
SCHEMA_FILTER_FIELDS = ["string catalog", "string db_schema_filter_pattern"]
# Field numbers count from 1. Trailing fields that the server does not use are omitted.
FIELDS_BY_MESSAGE_NAME = {
    "ActionClosePreparedStatementRequest": [HANDLE_FIELD],
    "ActionCreatePreparedStatementRequest": ["string query"],
    "ActionCreatePreparedStatementResult": [
        HANDLE_FIELD,
        "bytes dataset_schema",
        "bytes parameter_schema",
    ],
    "CommandGetCatalogs": [],
    "CommandGetCrossReference": [],
    "CommandGetDbSchemas": SCHEMA_FILTER_FIELDS,
    "CommandGetExportedKeys": [],
    "CommandGetImportedKeys": [],
    "CommandGetPrimaryKeys": ["string catalog", "string db_schema", "string table"],
    "CommandGetSqlInfo": ["repeated uint32 info"],
    "CommandGetTableTypes": [],
    "CommandGetTables": [
        *SCHEMA_FILTER_FIELDS,
        "string table_name_filter_pattern",
        "repeated string table_types",
        "bool include_schema",
    ],
    "CommandPreparedStatementQuery": [HANDLE_FIELD],
    "CommandStatementQuery": ["string query"],
    "DoPutPreparedStatementResult": [HANDLE_FIELD],
}
WRITE_MESSAGE_NAMES = (
    "CommandPreparedStatementUpdate",
    "CommandStatementIngest",
    "CommandStatementUpdate",
)

Message = Any


def _create_message_classes() -> Any:
    file = descriptor_pb2.FileDescriptorProto(name="flight_sql.proto", package=PACKAGE)
    for message_name, fields in FIELDS_BY_MESSAGE_NAME.items():
        message_type = file.message_type.add(name=message_name)
        for number, declaration in enumerate(fields, 1):
            *modifiers, type_name, name = declaration.split()
            message_type.field.add(
                name=name,
                number=number,
                type=f"TYPE_{type_name.upper()}",
                label="LABEL_REPEATED" if "repeated" in modifiers else "LABEL_OPTIONAL",
            )
    return message_factory.GetMessages([file])


MESSAGE_CLASSES = _create_message_classes()


def create_message(name: str, **fields: object) -> Message:
    return MESSAGE_CLASSES[f"{PACKAGE}.{name}"](**fields)


def pack_message(message: Message) -> bytes:
    """Returns a serialized google.protobuf.Any."""
    envelope = any_pb2.Any()
    envelope.Pack(message)
    return bytes(envelope.SerializeToString())


def unpack_message(data: bytes | None) -> Message:
    try:
        envelope = any_pb2.Any.FromString(data or b"")
        if message_class := MESSAGE_CLASSES.get(envelope.TypeName()):
            message = message_class.FromString(envelope.value)
            _check_strings(message)
            return message
    except DecodeError as error:
        raise InvalidArgument(f"the request is not a Flight SQL message: {error}") from None
    name = envelope.TypeName().removeprefix(f"{PACKAGE}.")
    if name in WRITE_MESSAGE_NAMES:
        raise InvalidArgument("nyala serve is read-only; `nyala table` and the clients change data")
    raise InvalidArgument(f"nyala serve does not support the Flight SQL message {name!r}")


def _check_strings(message: Message) -> None:
    """The library returns a string field that is not UTF-8 as bytes."""
    for field, value in message.ListFields():
        if field.type == field.TYPE_STRING and isinstance(value, bytes):
            raise InvalidArgument(f"the field {field.name!r} of the request is not UTF-8")
