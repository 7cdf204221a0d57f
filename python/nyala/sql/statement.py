"""Runs one statement."""

import contextlib
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

import duckdb
import pyarrow as pa

from nyala.errors import Error, InvalidArgument, NotFound
from nyala.scan import LocalSteps
from nyala.sql.arrow_export import read_relation
from nyala.sql.catalog_client import CatalogClient
from nyala.sql.database import Database, Databases
from nyala.sql.explanation import explain_source
from nyala.sql.from_clause import find_source_of_query
from nyala.sql.pushdown import rewrite_statement
from nyala.sql.read_only import parse_statement
from nyala.sql.registration import register_tables
from nyala.sql.result_types import convert_result
from nyala.sql.serial_attempt import SerialLimitExceeded
from nyala.sql.session import Session
from nyala.sql.snapshot import TableRenamed
from nyala.sql.source import combine_small_batches
from nyala.sql.statement_context import StatementContext
from nyala.sql.syntax import Node

INTERRUPT_INTERVAL_SECONDS = 0.02
MAX_RENAME_RETRY_COUNT = 3
STATEMENT_ERRORS = (duckdb.ParserException, duckdb.BinderException, duckdb.CatalogException)

Result = tuple[pa.Schema, Generator[pa.RecordBatch, None, None]]


def open_result(client: CatalogClient, statement: str, timestamp: int | None = None) -> Result:
    """Returns the schema and the batches of one statement's result.

    Without `timestamp`, every table is read at one that covers all writes acknowledged before the
    call.
    """
    return Statement(client, statement, timestamp).start_execution()


@contextlib.contextmanager
def run_query(
    client: CatalogClient, statement: str, timestamp: int | None = None
) -> Iterator[tuple[pa.Schema, Iterator[pa.RecordBatch]]]:
    """Like `open_result()`, but Ctrl-C ends the statement at once, and closes `client`."""
    running_statement = Statement(client, statement, timestamp)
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
                        running_statement.session.connection.interrupt()
                raise

        def read_batches() -> Iterator[pa.RecordBatch]:
            while (batch := call_interruptibly(lambda: next(batches, None))) is not None:
                yield batch

        schema, batches = call_interruptibly(running_statement.start_execution)
        with running_statement.session.connection:
            yield schema, read_batches()


def create_session(client: CatalogClient, timestamp: int | None = None) -> Session:
    databases = client._sql_databases = client._sql_databases or Databases()
    return Session(databases, databases.serial, StatementContext(timestamp))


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


class Statement:
    def __init__(self, client: CatalogClient, text: str, timestamp: int | None) -> None:
        self._client = client
        self._text = text
        self._timestamp = timestamp
        self.session = create_session(client, timestamp)  # Of the current execution.

    def start_execution(self) -> Result:
        for _ in range(MAX_RENAME_RETRY_COUNT):
            # The table that was renamed or dropped may be one that the statement only mentions.
            with contextlib.suppress(TableRenamed, NotFound):
                return self._execute_statement()
            self.session = create_session(self._client, self._timestamp)
        return self._execute_statement()

    def _execute_statement(self) -> Result:
        session = self.session
        with session.connection:
            with translate_errors(session):
                prefix, text, root = parse_statement(session, self._text)
            if root is not None and not prefix:
                with contextlib.suppress(SerialLimitExceeded):
                    return self._execute_serially(text, root)
        # PIVOT creates DuckDB types, which later statements must not see.
        database = Database() if root is None else session.databases.parallel
        self.session = Session(session.databases, database, session.context)
        return self._execute_in_parallel()

    def _execute_serially(self, text: str, root: Node) -> Result:
        session = self.session
        attempt = session.context.serial_attempt
        with translate_errors(session):
            register_tables(session, self._client, self._text, root)
            with attempt.enforce_limits(session.connection, session.scan_errors):
                text = rewrite_statement(session, text, root)
                if result := _bypass_duckdb(session, root):
                    return result
                relation = convert_result(session.connection.sql(text))
                schema, reader = read_relation(relation)
                batches = list(map(attempt.charge_batch, reader))
        return schema, (batch for batch in batches)

    def _execute_in_parallel(self) -> Result:
        session = self.session

        def read_batches() -> Generator[pa.RecordBatch, None, None]:
            with session.connection, translate_errors(session):
                if prefix:
                    yield _explain_split(session, text, schema)
                yield from reader

        with contextlib.ExitStack() as cleanup, translate_errors(session):
            cleanup.enter_context(session.connection)
            prefix, text, root = parse_statement(session, self._text)
            register_tables(session, self._client, self._text, root)
            if root is not None:
                text = rewrite_statement(session, text, root)
                if not prefix and (result := _bypass_duckdb(session, root)):
                    return result
            session.context.snapshot.fix_timestamp()
            relation = convert_result(session.connection.sql(prefix + text))
            schema, reader = read_relation(relation)
            cleanup.pop_all()
        return schema, read_batches()


def _bypass_duckdb(session: Session, root: Node) -> Result | None:
    """If the rewrite has left DuckDB nothing to do, returns the result that it would give."""
    if not session.sources or (source := find_source_of_query(session, root)) is None:
        return None
    scan = session.context.snapshot.open_scan(
        source.get_rows(),
        lambda timestamp: source.table._open_scan(
            source.schema.names, source.query, timestamp, LocalSteps()
        ),
    )
    schema = pa.schema(
        (each.name, pa.timestamp("us", "UTC") if getattr(each.type, "tz", None) else each.type)
        for each in scan.schema
    )
    return schema, (batch.cast(schema) for batch in combine_small_batches(scan.to_batches()))


def _explain_split(session: Session, text: str, schema: pa.Schema) -> pa.RecordBatch:
    """Returns the rows that precede DuckDB's own plan of `text`."""
    scans = "\n".join(explain_source(*item) for item in session.sources.items())
    scans = scans or "The tablet servers evaluate only the projections and filters of the scans."
    return pa.record_batch([["tablet_servers", "duckdb"], [scans, f"DuckDB runs {text}"]], schema)
