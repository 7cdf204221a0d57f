"""The Flight SQL service.

It keeps no state between calls: a prepared statement's handle and a ticket each contain their SQL
text, so a client that disconnects leaks nothing, and any server can answer any call.
"""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Any

import pyarrow as pa
import pydantic
from pyarrow import flight

from nyala.client import Client
from nyala.errors import Error, InvalidArgument, PermissionDenied, Unavailable
from nyala.flight.jdbc_driver import JdbcDetector, restore_integer, restore_row_count
from nyala.flight.messages import Message, create_message, pack_message, unpack_message
from nyala.flight.metadata import read_metadata
from nyala.flight.worker import bind_parameter_columns
from nyala.flight.worker_pool import WorkerPool
from nyala.sql.preparation import describe_statement, is_row_count

# gRPC clients refuse a message above 4 MiB by default.
MAX_BATCH_BYTES = 2 << 20
ACTION_TYPES = ("CreatePreparedStatement", "ClosePreparedStatement")
# The JDBC driver reads the upper half of an unsigned type as negative numbers.
SIGNED_TYPES = {
    pa.uint8(): pa.int16(),
    pa.uint16(): pa.int32(),
    pa.uint32(): pa.int64(),
    pa.uint64(): pa.decimal128(20, 0),
}


class StatementHandle(pydantic.BaseModel):
    statement: str
    bound_statement: str | None = None
    widened_parameter_indexes: frozenset[int] = frozenset()
    row_count_indexes: frozenset[int] = frozenset()  # Those among them of a LIMIT or an OFFSET.
    truncates_timestamps: bool = False

    def to_bytes(self) -> bytes:
        return self.model_dump_json().encode()


def _parse_handle(command: Message) -> StatementHandle:
    if command.DESCRIPTOR.name != "CommandPreparedStatementQuery":
        raise InvalidArgument(f"{command.DESCRIPTOR.name} takes no parameters")
    try:
        return StatementHandle.model_validate_json(command.prepared_statement_handle)
    except pydantic.ValidationError:
        raise InvalidArgument("prepared_statement_handle is not from nyala serve") from None


def _parse_command(data: bytes | None) -> Message:
    """Converts the execution of a prepared statement to a CommandStatementQuery."""
    command = unpack_message(data)
    if command.DESCRIPTOR.name != "CommandPreparedStatementQuery":
        return command
    handle = _parse_handle(command)
    return create_message("CommandStatementQuery", query=handle.bound_statement or handle.statement)


@contextlib.contextmanager
def _translate_errors() -> Iterator[None]:
    """pyarrow sends a traceback with any exception that is not a FlightError."""
    try:
        yield
    except Unavailable as error:
        raise flight.FlightUnavailableError(str(error)) from None
    except PermissionDenied as error:
        raise flight.FlightUnauthorizedError(str(error)) from None
    except Error as error:
        raise flight.FlightServerError(str(error)) from None


def _split_batches(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    with _translate_errors():
        for batch in batches:
            if batch.num_rows > 1 and pa.ipc.get_record_batch_size(batch) > MAX_BATCH_BYTES:
                middle_index = batch.num_rows // 2
                yield from _split_batches([batch[:middle_index], batch[middle_index:]])
            else:
                yield batch


def _decode_field(field: pa.Field) -> pa.Field:
    """Replaces unsigned types, and the dictionaries of ENUM, which GeneratorStream cannot send."""
    data_type = field.type
    children = [_decode_field(data_type.field(index)) for index in range(data_type.num_fields)]
    match data_type:
        case pa.DictionaryType():
            data_type = data_type.value_type
        case pa.StructType():
            data_type = pa.struct(children)
        case pa.MapType():
            data_type = pa.map_(*children[0].type)
        case pa.ListType() | pa.FixedSizeListType():
            data_type = pa.list_(children[0], getattr(data_type, "list_size", -1))
    is_unsigned = pa.types.is_unsigned_integer(data_type)
    return field.with_type(SIGNED_TYPES[data_type] if is_unsigned else data_type)


def _convert_parameter_field(field: pa.Field) -> pa.Field:
    """The JDBC driver sends milliseconds, whatever unit the parameter schema declares."""
    if not pa.types.is_unsigned_integer(field.type):  # The driver can write those.
        field = _decode_field(field)
    if pa.types.is_timestamp(field.type):
        return field.with_type(pa.timestamp("ms", field.type.tz))
    return field.with_type(pa.time32("ms")) if pa.types.is_time(field.type) else field


class FlightSqlServer(flight.FlightServerBase):
    """Serves `location` without TLS, from construction until `shutdown()`.

    With a `user_name`, all callers have that user's grants, and `client` must act for that user.
    """

    def __init__(
        self, client: Client, workers: WorkerPool, location: str, user_name: str | None = None
    ) -> None:
        self._user_name = user_name
        self._client = client
        self._workers = workers
        super().__init__(location, middleware={"jdbc": JdbcDetector()})

    @_translate_errors()
    def get_flight_info(self, context: Any, descriptor: Any) -> flight.FlightInfo:
        command = _parse_command(descriptor.command)
        endpoint = flight.FlightEndpoint(pack_message(command), [])
        return flight.FlightInfo(self._describe_result(context, command), descriptor, [endpoint])

    @_translate_errors()
    def get_schema(self, context: Any, descriptor: Any) -> flight.SchemaResult:
        return flight.SchemaResult(
            self._describe_result(context, _parse_command(descriptor.command))
        )

    @_translate_errors()
    def do_get(self, context: Any, ticket: flight.Ticket) -> flight.GeneratorStream:
        command = _parse_command(ticket.ticket)
        if command.DESCRIPTOR.name == "CommandStatementQuery":
            schema, batches = self._workers.open_result(
                command.query, context.is_cancelled, self._user_name
            )
            decoded_schema = pa.schema(map(_decode_field, schema))
            if decoded_schema != schema:
                batches = (batch.cast(decoded_schema) for batch in batches)
            return flight.GeneratorStream(decoded_schema, _split_batches(batches))
        batch = read_metadata(self._client, command)
        return flight.GeneratorStream(batch.schema, _split_batches([batch]))

    @_translate_errors()
    def do_put(self, context: Any, descriptor: Any, reader: Any, writer: Any) -> None:
        """Binds the parameters of a prepared statement, and sends its new handle."""
        handle = _parse_handle(unpack_message(descriptor.command))
        columns: list[pa.Array] = []
        row_count = 0
        for batch, _ in reader:
            if batch is None or not batch.num_rows:
                continue
            if (row_count := row_count + batch.num_rows) > 1:
                raise InvalidArgument(
                    f"expected one row of parameters, but got {row_count} or more"
                )
            columns = batch.columns
        for index, column in enumerate(columns):
            if index in handle.row_count_indexes:
                columns[index] = restore_row_count(index, column)
            elif index in handle.widened_parameter_indexes:
                columns[index] = restore_integer(index, column)
        handle.bound_statement = self._workers.call_function(
            bind_parameter_columns,
            handle.statement,
            columns,
            handle.truncates_timestamps,
            user_name=self._user_name,
            is_cancelled=context.is_cancelled,
        )
        result = create_message(
            "DoPutPreparedStatementResult", prepared_statement_handle=handle.to_bytes()
        )
        writer.write(pa.py_buffer(result.SerializeToString()))

    def list_actions(self, context: Any) -> list[tuple[str, str]]:
        return [(action_type, "") for action_type in ACTION_TYPES]

    @_translate_errors()
    def do_action(self, context: Any, action: flight.Action) -> list[bytes]:
        if action.type not in ACTION_TYPES:
            # Drivers probe optional actions, and expect the status UNIMPLEMENTED.
            raise NotImplementedError(f"nyala serve does not support the action {action.type!r}")
        request = unpack_message(bytes(action.body))
        if request.DESCRIPTOR.name != f"Action{action.type}Request":
            raise InvalidArgument(f"{request.DESCRIPTOR.name} is not the body of {action.type}")
        if action.type == "ClosePreparedStatement":
            return []
        result_schema, parameter_schema = self._workers.call_function(
            describe_statement,
            request.query,
            user_name=self._user_name,
            is_cancelled=context.is_cancelled,
        )
        result_schema = pa.schema(map(_decode_field, result_schema))
        parameter_schema = pa.schema(map(_convert_parameter_field, parameter_schema))
        handle = StatementHandle(statement=request.query)
        if jdbc := context.get_middleware("jdbc"):
            jdbc.check_time_zone("column", result_schema)
            jdbc.check_time_zone("parameter", parameter_schema)
            parameter_schema, handle.widened_parameter_indexes = jdbc.widen_integers(
                parameter_schema
            )
            handle.row_count_indexes = frozenset(
                index for index, field in enumerate(parameter_schema) if is_row_count(field)
            )
            handle.truncates_timestamps = jdbc.truncates_timestamps
        result = create_message(
            "ActionCreatePreparedStatementResult",
            prepared_statement_handle=handle.to_bytes(),
            dataset_schema=bytes(result_schema.serialize()),
            parameter_schema=bytes(parameter_schema.serialize()),
        )
        return [pack_message(result)]

    def _describe_result(self, context: Any, command: Message) -> pa.Schema:
        if command.DESCRIPTOR.name == "CommandStatementQuery":
            schema, _ = self._workers.call_function(
                describe_statement,
                command.query,
                user_name=self._user_name,
                is_cancelled=context.is_cancelled,
            )
            if jdbc := context.get_middleware("jdbc"):  # A parameter's value can change a type.
                jdbc.check_time_zone("column", schema)
            return pa.schema(map(_decode_field, schema))
        return read_metadata(self._client, command).schema
