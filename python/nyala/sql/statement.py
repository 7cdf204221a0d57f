"""Runs one statement."""

import contextlib
import re
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

import duckdb
import pyarrow as pa

from nyala.client import Client
from nyala.conditions import Untranslatable
from nyala.dataset import check_distinct_names
from nyala.description import TableDescription
from nyala.errors import Error, InvalidArgument
from nyala.scan import LocalSteps
from nyala.sql.database import Database
from nyala.sql.explanation import explain_source
from nyala.sql.from_clause import find_source_of_query
from nyala.sql.pushdown import rewrite_statement
from nyala.sql.session import Session
from nyala.sql.source import Source
from nyala.sql.syntax import Node, fold_case, walk_tree

# DuckDB expands PIVOT into several statements, which it calls MULTI.
READING_STATEMENT_TYPES = ("SELECT", "EXPLAIN", "MULTI")
BATCH_ROW_COUNT = 8192
INTERRUPT_INTERVAL_SECONDS = 0.02
MAX_EXPLAIN_PREFIX_TOKEN_COUNT = 8  # As in EXPLAIN (ANALYZE, FORMAT json).
STATEMENT_ERRORS = (duckdb.ParserException, duckdb.BinderException, duckdb.CatalogException)

Result = tuple[pa.Schema, Generator[pa.RecordBatch, None, None]]


def open_result(client: Client, statement: str, timestamp: int | None = None) -> Result:
    """Returns the schema and the batches of one statement's result.

    Without `timestamp`, every table is read at one that covers all writes acknowledged before the
    call.
    """
    return _start_statement(create_session(client), client, statement, timestamp)


def open_isolated_result(client: Client, statement: str) -> Result:
    """Like `open_result()`, for a client that runs the statements of several users.

    EXPLAIN ANALYZE and PIVOT can wrap a statement that creates DuckDB objects, which later
    statements would see. So only a SELECT runs in the shared database.
    """
    session = create_session(client)
    with translate_errors(session):
        statements = session.connection.extract_statements(statement)
    if any(each.type.name != "SELECT" for each in statements):
        session = Session(Database())
    return _start_statement(session, client, statement, None)


@contextlib.contextmanager
def run_query(
    client: Client, statement: str, timestamp: int | None = None
) -> Iterator[tuple[pa.Schema, Iterator[pa.RecordBatch]]]:
    """Like `open_result()`, but Ctrl-C ends the statement at once, and closes `client`."""
    session = create_session(client)
    with ThreadPoolExecutor(1) as executor:
        # DuckDB ignores signals while it computes an Arrow batch, so another thread calls it.
        def call_interruptibly(function: Callable[[], Any]) -> Any:
            future = executor.submit(function)
            try:
                return future.result()
            except KeyboardInterrupt:
                client.close()
                while wait([future], INTERRUPT_INTERVAL_SECONDS).not_done:
                    with contextlib.suppress(duckdb.ConnectionException):
                        session.connection.interrupt()
                raise

        def read_batches() -> Iterator[pa.RecordBatch]:
            while (batch := call_interruptibly(lambda: next(batches, None))) is not None:
                yield batch

        schema, batches = call_interruptibly(
            lambda: _start_statement(session, client, statement, timestamp)
        )
        with session.connection:
            yield schema, read_batches()


def create_session(client: Client) -> Session:
    database = client._sql_database = client._sql_database or Database()
    return Session(database)


@contextlib.contextmanager
def translate_errors(session: Session) -> Iterator[None]:
    try:
        yield
    except (duckdb.Error, pa.ArrowException, OSError) as error:
        if session.scan_errors:
            raise session.scan_errors[0] from None
        # An error that crossed the Arrow stream interface carries a Python traceback.
        message = str(error).partition(". Detail: Python exception")[0]
        raise (InvalidArgument if isinstance(error, STATEMENT_ERRORS) else Error)(message) from None


def _start_statement(
    session: Session, client: Client, statement: str, timestamp: int | None
) -> Result:
    connection = session.connection

    def read_batches() -> Generator[pa.RecordBatch, None, None]:
        with connection, translate_errors(session):
            if prefix:
                yield _explain_split(session, text, reader.schema)
            yield from reader

    with contextlib.ExitStack() as cleanup, translate_errors(session):
        cleanup.enter_context(connection)
        check_statement(connection, statement)
        prefix, text, root = _parse_statement(session, statement)
        register_tables(session, client, statement, root, timestamp)
        if root is not None:
            text = rewrite_statement(session, text, root)
            if session.sources and not prefix and (source := find_source_of_query(session, root)):
                return _read_source(source, session.timestamp)
        reader = connection.sql(prefix + text).to_arrow_reader(BATCH_ROW_COUNT)
        cleanup.pop_all()
    return reader.schema, read_batches()


def _read_source(source: Source, timestamp: int) -> Result:
    """Nothing is left for DuckDB to do, but the schema is the one that it would give."""
    scan = source.table._open_scan(source.schema.names, source.query, timestamp, LocalSteps())
    schema = pa.schema(
        (each.name, pa.timestamp("us", "UTC") if getattr(each.type, "tz", None) else each.type)
        for each in scan.schema
    )
    return schema, (batch.cast(schema) for batch in scan.to_batches())


def _parse_statement(session: Session, statement: str) -> tuple[str, str, Node | None]:
    """Returns any EXPLAIN prefix, the rest, and its syntax tree if that is available."""
    data = statement.encode()
    offsets = [0]
    if session.connection.extract_statements(statement)[0].type.name == "EXPLAIN":
        offsets = [
            offset
            for offset, _ in duckdb.tokenize(statement)[1 : MAX_EXPLAIN_PREFIX_TOKEN_COUNT + 1]
        ]
    for offset in offsets:
        with contextlib.suppress(Untranslatable, RecursionError):
            text = data[offset:].decode()
            return data[:offset].decode(), text, session.syntax.parse_query(text)
    return "", statement, None


def _explain_split(session: Session, text: str, schema: pa.Schema) -> pa.RecordBatch:
    """Returns the rows that precede DuckDB's own plan of `text`."""
    scans = "\n".join(explain_source(*item) for item in session.sources.items())
    scans = scans or "The tablet servers evaluate only the projections and filters of the scans."
    return pa.record_batch([["tablet_servers", "duckdb"], [scans, f"DuckDB runs {text}"]], schema)


def check_statement(connection: duckdb.DuckDBPyConnection, statement: str) -> None:
    statements = connection.extract_statements(statement)
    if len(statements) != 1:
        raise InvalidArgument(f"expected one SQL statement, but got {len(statements)}")
    if statements[0].type.name not in READING_STATEMENT_TYPES:
        raise InvalidArgument(
            f"nyala sql is read-only, and does not run {statements[0].type.name} statements; "
            "`nyala table` and the clients change data"
        )


def register_tables(
    session: Session, client: Client, statement: str, root: Node | None, timestamp: int | None
) -> None:
    """Opens only the tables that the statement mentions, so that no other can make it fail."""
    descriptions = client.describe_tables()
    text = statement.replace('""', '"').replace("''", "'")
    mentioned_names = [
        each.name
        for each in descriptions
        if re.search(rf"(?<!\w){re.escape(each.name)}(?!\w)", text, re.IGNORECASE)
    ]
    check_distinct_names("tables", mentioned_names)
    tables = {name: client.open_table(name) for name in mentioned_names}
    if timestamp is None:
        timestamp = max((table.get_snapshot_timestamp() for table in tables.values()), default=0)
    session.timestamp = timestamp
    for name, table in tables.items():
        source = session.tables[fold_case(name)] = Source(table, table.schema, name)
        session.register_source(name, source)
    if root is not None:
        session.index_common_tables(root)
    if root is None or any(_may_read_catalog(session, node) for node in walk_tree(root)):
        for description in descriptions:
            if description.name.lower() not in map(str.lower, tables):
                _register_placeholder(session.connection, description)


def _may_read_catalog(session: Session, node: Node) -> bool:
    if node.get("type") == "BASE_TABLE":
        return fold_case(node["table_name"]) not in session.tables | session.common_tables or bool(
            node["schema_name"]
        )
    return node.get("type") in ("SHOW_REF", "TABLE_FUNCTION")


def _register_placeholder(
    connection: duckdb.DuckDBPyConnection, description: TableDescription
) -> None:
    """Lists a table for SHOW TABLES. A name computed at run time gives an error, not no rows."""

    def refuse_read() -> Iterator[pa.RecordBatch]:
        raise InvalidArgument(f"write the name of table {description.name!r} in the statement")
        yield

    reader = pa.RecordBatchReader.from_batches(description.schema, refuse_read())
    connection.register(description.name, reader)
