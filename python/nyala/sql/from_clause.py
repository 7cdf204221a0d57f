"""Finds the tables of a FROM clause, and how its joins treat their rows."""

import dataclasses
from dataclasses import dataclass

import pyarrow as pa

from nyala.conditions import Untranslatable
from nyala.sql.session import Session
from nyala.sql.source import Source
from nyala.sql.syntax import Node, fold_case, normalize_tree

# For each join type: whether every output row has the values of a row of the left and of the right
# side. A filter on such a side's columns can run before the join.
PRESERVED_SIDES = {
    "INNER": (True, True),
    "LEFT": (True, False),
    "SEMI": (True, False),
    "ANTI": (True, False),
    "RIGHT": (False, True),
    "FULL": (False, False),
}


@dataclass(eq=False)
class Leaf:
    """A relation that is not a join."""

    node: Node
    is_preserved: bool  # By every join above it.
    source: Source | None = None  # Set if the servers can evaluate a query over it.
    column_names: set[str] | None = None

    @property
    def alias(self) -> str:
        return _get_alias(self.node)

    def replace_node(self, reference: Node) -> None:
        self.node.clear()
        self.node.update(reference)

    def get_column_names(self, session: Session) -> set[str]:
        """Returns them in lowercase. Raises Untranslatable if the relation refers to another."""
        if self.column_names is None:
            query = session.syntax.create_query("FROM t", from_table=self.node)
            names = self.source.schema.names if self.source else session.bind_query(query).columns
            self.column_names = set(map(fold_case, names))
        return self.column_names


@dataclass(frozen=True)
class Join:
    """The leaves are those whose columns the join's condition can name."""

    node: Node
    left_leaves: list[Leaf]
    right_leaves: list[Leaf]


class FromClause:
    """Raises Untranslatable for a NATURAL, ASOF, POSITIONAL or other special join."""

    def __init__(self, session: Session, root: Node) -> None:
        self.joins: list[Join] = []
        self.leaves: list[Leaf] = []
        # Those whose columns the SELECT can name: not the right side of a SEMI or ANTI join.
        self.visible_leaves = self._add_leaves(root, is_preserved=True)
        self.using_names = frozenset(
            fold_case(name) for join in self.joins for name in join.node["using_columns"]
        )
        for leaf in self.leaves:
            if source := _find_source(session, leaf.node):
                # The result of USING is the join's leftmost column, unless a join adds nulls to it.
                shared_names = frozenset(
                    fold_case(name)
                    for join in self.joins
                    if leaf is not join.left_leaves[0] or not leaf.is_preserved
                    for name in join.node["using_columns"]
                )
                leaf.source = dataclasses.replace(source, shared_names=shared_names)

    def _add_leaves(self, node: Node, is_preserved: bool) -> list[Leaf]:
        """Returns those that are visible above `node`."""
        if node["type"] != "JOIN":
            self.leaves.append(Leaf(node, is_preserved))
            return self.leaves[-1:]
        if (
            node["ref_type"] not in ("REGULAR", "CROSS")
            or node["join_type"] not in PRESERVED_SIDES
            or node["alias"]
            or node["sample"]
        ):
            raise Untranslatable
        preserves_left, preserves_right = PRESERVED_SIDES[node["join_type"]]
        left_leaves = self._add_leaves(node["left"], is_preserved and preserves_left)
        right_leaves = self._add_leaves(node["right"], is_preserved and preserves_right)
        self.joins.append(Join(node, left_leaves, right_leaves))
        return left_leaves if node["join_type"] in ("SEMI", "ANTI") else left_leaves + right_leaves


def list_column_leaves(session: Session, reference: Node, leaves: list[Leaf]) -> list[Leaf]:
    """Returns those of `leaves` that have the column that `reference` names."""
    match reference.get("column_names"):
        case [alias, name]:
            leaves = [leaf for leaf in leaves if fold_case(leaf.alias) == fold_case(alias)]
        case [name]:
            pass
        case _:
            return []
    return [leaf for leaf in leaves if fold_case(name) in leaf.get_column_names(session)]


def is_plain_star(session: Session, node: Node) -> bool:
    return bool(normalize_tree(node) == normalize_tree(session.syntax.create_expression("*")))


def _find_source(session: Session, reference: Node) -> Source | None:
    """The result has the name that `reference` gives it."""
    source = _find_underlying_source(session, reference)
    return source and dataclasses.replace(source, alias=_get_alias(reference))


def _get_alias(reference: Node) -> str:
    return str(
        reference["alias"]
        or reference.get("table_name")
        or reference.get("function", {}).get("function_name", "")
    )


def _find_underlying_source(session: Session, reference: Node) -> Source | None:
    """Also sees through a subquery or a common table that only filters and selects columns."""
    if reference["sample"] or reference.get("column_name_alias"):
        return None
    match reference:
        case {"type": "SUBQUERY", "subquery": {"node": query}}:
            return find_source_of_query(session, query)
        case {"type": "BASE_TABLE", "qualified_name": {"path": [name]}, "at_clause": None}:
            name = fold_case(name)
        case {"type": "BASE_TABLE", "qualified_name": {"path": ["main", name]}, "at_clause": None}:
            name = fold_case(name)
            if name in session.common_tables:  # A name with a schema is not the common table's.
                return None
        case _:
            return None
    if name in session.common_tables:
        entry = session.common_tables[name]
        if entry is None or entry["value"]["aliases"]:
            return None
        return find_source_of_query(session, entry["value"]["query_node"])
    source = session.tables.get(name) or session.sources.get(name)
    return (
        None if source is None or source.query.is_reduction or source.limit is not None else source
    )


def find_source_of_query(session: Session, query: Node) -> Source | None:
    """Returns a source with the rows of `query`, if that only selects columns from one."""
    if query["type"] != "SELECT_NODE" or query["aggregate_handling"] != "STANDARD_HANDLING":
        return None
    if any(
        query[clause]
        for clause in ("modifiers", "where_clause", "group_sets", "having", "sample", "qualify")
    ):
        return None
    source = _find_source(session, query["from_table"])
    items = query["select_list"]
    if source is None or (len(items) == 1 and is_plain_star(session, items[0])):
        return source
    names = {
        column.column: None
        for item in items
        if not item["alias"] and (column := source.resolve_column(item))
    }
    if len(names) < len(items):
        return None
    return dataclasses.replace(source, schema=pa.schema(map(source.schema.field, names)))
