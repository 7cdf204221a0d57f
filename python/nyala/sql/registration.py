"""Makes the cluster's tables known to a statement's DuckDB connection."""

import contextlib
import re
from collections.abc import Iterator

import duckdb
import pyarrow as pa

from nyala.dataset import check_distinct_names
from nyala.description import TableDescription
from nyala.errors import InvalidArgument, NotFound
from nyala.sql.catalog_client import CatalogClient
from nyala.sql.session import Session
from nyala.sql.source import Source
from nyala.sql.syntax import Node, fold_case, walk_tree
from nyala.table import Table


def register_tables(
    session: Session, client: CatalogClient, statement: str, root: Node | None
) -> None:
    snapshot = session.context.snapshot
    if snapshot.tables is None:
        snapshot.tables = _open_mentioned_tables(client, statement, root)
    for name, table in snapshot.tables.items():
        source = session.tables[fold_case(name)] = Source(table, table.schema, name)
        session.register_source(name, source)
    snapshot.start_execution([source.get_rows() for source in session.tables.values()])
    if root is not None:
        session.index_statement(root)
    if root is None or any(_may_read_catalog(session, node) for node in walk_tree(root)):
        for description in client.describe_tables():
            if description.name.lower() not in map(str.lower, snapshot.tables):
                _register_placeholder(session.connection, description)


def _open_mentioned_tables(
    client: CatalogClient, statement: str, root: Node | None
) -> dict[str, Table]:
    """No other table can then make the statement fail."""
    nodes = list(walk_tree(root))
    if root is None or any(node.get("type") in ("SHOW_REF", "TABLE_FUNCTION") for node in nodes):
        text = statement.replace('""', '"').replace("''", "'")  # A literal may name a table.
    else:
        text = "\n".join(node["table_name"] for node in nodes if node.get("type") == "BASE_TABLE")
    lowercase_text = text.casefold()
    names = [
        name
        for name in client.list_tables()
        if name.casefold() in lowercase_text  # Compiling a pattern takes far longer.
        and re.search(rf"(?<!\w){re.escape(name)}(?!\w)", text, re.IGNORECASE)
    ]
    check_distinct_names("tables", names)
    tables = {}
    for name in names:
        with contextlib.suppress(NotFound):  # It was dropped or renamed after the listing.
            tables[name] = client.open_table(name)
    return tables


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
