"""Read-only DuckDB SQL over one snapshot of a cluster's tables."""

import re
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from typing import Any

import duckdb
import pyarrow as pa

from nyala.client import Client
from nyala.dataset import Dataset, check_distinct_names
from nyala.description import TableDescription
from nyala.errors import Error, InvalidArgument

# DuckDB expands PIVOT into several statements, which it calls MULTI.
READING_STATEMENT_TYPES = ("SELECT", "EXPLAIN", "MULTI")
BATCH_ROW_COUNT = 8192
INTERRUPT_INTERVAL_SECONDS = 0.02


@contextmanager
def run_query(
    client: Client, statement: str, timestamp: int | None = None
) -> Iterator[tuple[pa.Schema, Iterator[pa.RecordBatch]]]:
    """Yields the schema and the batches of one statement's result.

    Without `timestamp`, every table is read at one that covers all writes acknowledged before the
    call. Ctrl-C closes `client`.
    """
    try:
        with (
            tempfile.TemporaryDirectory(prefix="nyala-sql-") as spill_directory,
            _connect_duckdb(spill_directory) as connection,
            ThreadPoolExecutor(1) as executor,
        ):
            # DuckDB ignores signals while it computes an Arrow batch, so another thread calls it.
            def call_interruptibly(function: Callable[[], Any]) -> Any:
                future = executor.submit(function)
                try:
                    return future.result()
                except KeyboardInterrupt:
                    client.close()
                    while wait([future], INTERRUPT_INTERVAL_SECONDS).not_done:
                        connection.interrupt()
                    raise

            def read_batches() -> Iterator[pa.RecordBatch]:
                while (batch := call_interruptibly(lambda: next(reader, None))) is not None:
                    yield batch

            _check_statement(connection, statement)
            _register_tables(connection, client, statement, timestamp)
            reader = call_interruptibly(
                lambda: connection.sql(statement).to_arrow_reader(BATCH_ROW_COUNT)
            )
            yield reader.schema, read_batches()
    except BrokenPipeError:
        raise
    except (duckdb.Error, pa.ArrowException, OSError) as error:
        # An error that crossed the Arrow stream interface carries a Python traceback.
        raise Error(str(error).partition(". Detail: Python exception")[0]) from None


def _connect_duckdb(spill_directory: str) -> duckdb.DuckDBPyConnection:
    """The statement can reach neither files, the network, extensions nor Python variables."""
    connection = duckdb.connect(config={"temp_directory": spill_directory})
    connection.execute(
        "SET TimeZone = 'UTC'; SET python_enable_replacements = false; "
        "SET autoinstall_known_extensions = false; SET autoload_known_extensions = false; "
        "SET enable_progress_bar = false; SET enable_external_access = false; "
        "SET lock_configuration = true"
    )
    return connection


def _check_statement(connection: duckdb.DuckDBPyConnection, statement: str) -> None:
    statements = connection.extract_statements(statement)
    if len(statements) != 1:
        raise InvalidArgument(f"expected one SQL statement, but got {len(statements)}")
    if statements[0].type.name not in READING_STATEMENT_TYPES:
        raise InvalidArgument(
            f"nyala sql is read-only, and does not run {statements[0].type.name} statements; "
            "`nyala table` and the clients change data"
        )


def _register_tables(
    connection: duckdb.DuckDBPyConnection, client: Client, statement: str, timestamp: int | None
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
    for description in descriptions:
        if description.name.lower() not in map(str.lower, tables):
            _register_placeholder(connection, description)
    for name, table in tables.items():
        connection.register(name, Dataset(table, table.schema, timestamp))


def _register_placeholder(
    connection: duckdb.DuckDBPyConnection, description: TableDescription
) -> None:
    """Lists a table for SHOW TABLES. A name computed at run time gives an error, not no rows."""

    def refuse_read() -> Iterator[pa.RecordBatch]:
        raise InvalidArgument(f"write the name of table {description.name!r} in the statement")
        yield

    reader = pa.RecordBatchReader.from_batches(description.schema, refuse_read())
    connection.register(description.name, reader)
