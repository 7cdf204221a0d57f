"""One statement's DuckDB connection, and the parts of the statement that are evaluated early."""

import itertools
from collections import Counter
from collections.abc import Iterator, Sequence

import duckdb
import pyarrow as pa

from nyala.conditions import Untranslatable
from nyala.sql.aliases import find_shadowed_aliases, list_qualify_aliases
from nyala.sql.arrow_export import read_table
from nyala.sql.database import Database, Databases
from nyala.sql.keywords import find_shadowed_keywords
from nyala.sql.source import Source, SourceDataset
from nyala.sql.statement_context import StatementContext
from nyala.sql.syntax import (
    Node,
    Syntax,
    find_expressions,
    fold_case,
    get_bare_name,
    get_function_name,
    walk_tree,
)

# A relation of up to this many rows is small: it is evaluated first, and can filter other tables.
MAX_SMALL_ROW_COUNT = 100_000
# Of the names of generated tables and columns. A statement that mentions it is not rewritten.
NAME_PREFIX = "nyala:"
# Others, such as UUID and ENUM, reach Arrow as types that compare differently.
PLAIN_TYPE_IDS = (
    *(
        "boolean",
        "tinyint",
        "smallint",
        "integer",
        "bigint",
        "hugeint",
        "decimal",
        "float",
        "double",
    ),
    *("varchar", "blob", "date", "timestamp", "timestamp with time zone"),
)


class Session:
    def __init__(self, databases: Databases, database: Database, context: StatementContext) -> None:
        self.databases = databases
        self.database = database
        self.context = context
        self.connection = database.create_connection()
        self.syntax = Syntax(self.connection)
        self.table_reference_count = 0  # In the whole statement.
        self.shadowed_keywords: frozenset[str] = frozenset()
        self._shadowed_aliases: frozenset[str] = frozenset()
        self._is_in_transaction = False
        self.tables: dict[str, Source] = {}  # By lowercase name.
        self.sources: dict[str, Source] = {}  # By generated name.
        self.scan_errors: list[BaseException] = []
        # By lowercase name. None if the statement has several relations of that name.
        self.common_tables: dict[str, Node | None] = {}
        self._is_common_table_small: dict[str, bool] = {}
        self._name_numbers = itertools.count(1)

    def register_source(self, name: str, source: Source) -> None:
        self.connection.register(name, SourceDataset(source, self.context, self.scan_errors))

    def add_source(self, source: Source) -> Node:
        """Returns a table reference to the result of the source's query."""
        name = f"{NAME_PREFIX}{next(self._name_numbers)}"
        self.sources[name] = source
        self.register_source(name, source)
        return self.syntax.create_table_reference(name, source.alias)

    def index_statement(self, root: Node) -> None:
        self.table_reference_count = sum(
            node.get("type") in ("BASE_TABLE", "TABLE_FUNCTION") for node in walk_tree(root)
        )
        column_names = [name for source in self.tables.values() for name in source.schema.names]
        self.shadowed_keywords = find_shadowed_keywords(root, column_names)
        self._shadowed_aliases = find_shadowed_aliases(root, column_names)
        entries = list(_list_common_tables(root))
        counts = Counter([*self.tables, *(fold_case(entry["key"]) for entry in entries)])
        for entry in entries:
            name = fold_case(entry["key"])
            self.common_tables[name] = entry if counts[name] == 1 else None

    def has_only_stable_functions(self, tree: object) -> bool:
        return all(
            get_function_name(call) in self.databases.function_names.stable
            for call in find_expressions(tree, "FUNCTION")
        )

    def bind_query(self, query: Node) -> duckdb.DuckDBPyRelation:
        """Raises Untranslatable if `query` refers to the columns of an enclosing one."""
        return self._bind_text(self._format_closed_query(query))

    def evaluate_query(self, query: Node) -> pa.Array:
        """Returns the only column of a small result.

        The caller removes `query` from the statement, unless each evaluation gives the same rows.
        """
        self._begin_transaction()
        self._materialize_common_tables(query)
        relation = self.bind_query(query)
        if len(relation.types) != 1 or relation.types[0].id not in PLAIN_TYPE_IDS:
            raise Untranslatable
        rows = read_table(relation.limit(MAX_SMALL_ROW_COUNT + 1))
        if rows.num_rows > MAX_SMALL_ROW_COUNT:
            raise Untranslatable
        return rows[0].combine_chunks()

    def materialize_query(self, query: Node) -> str:
        """Stores a small result in a new table, whose name it returns.

        Rows that give a join's key filter must be the rows that are joined, and two evaluations of
        a query can differ, as with LIMIT or random().
        """
        self._begin_transaction()
        self._materialize_common_tables(query)
        text = self._format_closed_query(query)
        self._bind_text(text)
        name = f"{NAME_PREFIX}{next(self._name_numbers)}"
        statement = f'CREATE TEMP TABLE "{name}" AS FROM ({text}) LIMIT {MAX_SMALL_ROW_COUNT + 1}'
        if self.connection.execute(statement).fetchall()[0][0] > MAX_SMALL_ROW_COUNT:
            raise Untranslatable
        return name

    def discard_rewrite(self) -> None:
        if self._is_in_transaction:
            self.connection.rollback()
        self._is_in_transaction = False
        self.sources.clear()
        self.context.snapshot.start_execution([each.get_rows() for each in self.tables.values()])

    def _begin_transaction(self) -> None:
        """Gives now() one value in the statement and in the parts that are evaluated early."""
        if not self._is_in_transaction:
            self.connection.begin()
        self._is_in_transaction = True

    def _bind_text(self, text: str) -> duckdb.DuckDBPyRelation:
        try:
            relation = self.connection.sql(text)
            _ = relation.types
        except (duckdb.BinderException, duckdb.CatalogException):
            raise Untranslatable from None
        return relation

    def _format_closed_query(self, query: Node) -> str:
        """Adds the definitions of the common tables that `query` uses."""
        # Out of its context, a correlated reference to such a name would bind to the function.
        if self.shadowed_keywords and self.shadowed_keywords.intersection(
            map(get_bare_name, walk_tree(query))
        ):
            raise Untranslatable
        if self._shadowed_aliases and self._shadowed_aliases.intersection(
            list_qualify_aliases(query)
        ):
            raise Untranslatable
        entries = self._collect_definitions(query, ())
        cte_map = {"map": [*entries.values(), *query["cte_map"]["map"]]}
        return self.syntax.format_queries([query | {"cte_map": cte_map}])[0]

    def _collect_definitions(self, query: Node, enclosing_names: Sequence[str]) -> dict[str, Node]:
        entries: dict[str, Node] = {}
        for name, entry in self._list_outer_common_tables(query):
            if name in enclosing_names:  # It is recursive.
                raise Untranslatable
            entries |= self._collect_definitions(
                entry["value"]["query_node"], [*enclosing_names, name]
            )
            entries[name] = entry
        return entries

    def _list_outer_common_tables(self, query: Node) -> Iterator[tuple[str, Node]]:
        inner_names = {fold_case(entry["key"]) for entry in _list_common_tables(query)}
        names = {
            fold_case(node["table_name"])
            for node in walk_tree(query)
            if node.get("type") == "BASE_TABLE"
        }
        for name in sorted(names & self.common_tables.keys()):
            entry = self.common_tables[name]
            if entry is None:
                raise Untranslatable
            if name not in inner_names:
                yield name, entry

    def _materialize_common_tables(self, query: Node) -> None:
        for name, entry in self._list_outer_common_tables(query):
            if name not in self._is_common_table_small:
                self._is_common_table_small[name] = False
                table_name = self.materialize_query(entry["value"]["query_node"])
                reference = self.syntax.create_table_reference(table_name, "")
                entry["value"]["query_node"] = self.syntax.create_query(
                    "FROM t", from_table=reference
                )
                self._is_common_table_small[name] = True
            if not self._is_common_table_small[name]:
                raise Untranslatable


def _list_common_tables(root: Node) -> Iterator[Node]:
    return (
        entry for node in walk_tree(root) if "cte_map" in node for entry in node["cte_map"]["map"]
    )
