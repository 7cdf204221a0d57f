"""Restricts a table to the keys that the small side of its join has."""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple

import pyarrow as pa

from nyala.conditions import Untranslatable, create_membership_test
from nyala.expressions import Expression
from nyala.scan import LocalSteps
from nyala.sql import syntax
from nyala.sql.constants import check_comparable
from nyala.sql.from_clause import FromClause, Leaf, list_column_leaves
from nyala.sql.session import MAX_SMALL_ROW_COUNT, Session
from nyala.sql.syntax import Node

# Of one source. Together they stay below the servers' limit on the values of a scan.
MAX_FILTER_COUNT = 4


class Column(NamedTuple):
    leaf: Leaf
    name: str

    def find_field(self) -> pa.Field:
        return self.leaf.source and self.leaf.source.find_field(self.name)


def add_join_filters(session: Session, select: Node, from_clause: FromClause) -> set[Leaf]:
    """Returns the relations that turned out to be small."""
    small_leaves: set[Leaf] = set()
    large_leaves: set[Leaf] = set()
    filtered_leaves: list[Leaf] = []
    # A table that is joined by its whole primary key is the likelier one to be small.
    for target, origin in sorted(
        _list_filters(session, select, from_clause), key=lambda pair: _is_foreign_key(pair[1])
    ):
        source = target.leaf.source
        if (
            source is None
            or target.leaf in small_leaves
            or origin.leaf in large_leaves
            or filtered_leaves.count(target.leaf) == MAX_FILTER_COUNT
        ):
            continue
        try:
            keys = _fetch_keys(session, origin)
        except Untranslatable:
            large_leaves.add(origin.leaf)
            continue
        small_leaves.add(origin.leaf)
        with contextlib.suppress(Untranslatable):
            column = Expression.from_field(target.find_field())
            check_comparable(column.type, keys)
            source.add_condition(create_membership_test(column, keys.unique()))
            filtered_leaves.append(target.leaf)
            large_leaves.discard(target.leaf)
    return small_leaves


def _is_foreign_key(column: Column) -> bool:
    source = column.leaf.source
    return source is not None and list(source.table.description.primary_key) != [
        column.find_field().name
    ]


def _list_filters(
    session: Session, select: Node, from_clause: FromClause
) -> Iterator[tuple[Column, Column]]:
    """Yields a column whose rows do not affect the result unless the second one has their value."""
    for pair in _list_equalities(session, select["where_clause"], from_clause.visible_leaves):
        if pair[0].leaf.is_preserved:
            yield pair
    for join in from_clause.joins:
        pairs = list(
            _list_equalities(session, join.node["condition"], join.left_leaves + join.right_leaves)
        )
        for name in join.node["using_columns"]:
            with contextlib.suppress(Untranslatable):
                reference = syntax.create_column_reference(name)
                left, right = (
                    _resolve_column(session, reference, side)
                    for side in (join.left_leaves, join.right_leaves)
                )
                pairs += [(left, right), (right, left)]
        join_type = join.node["join_type"]
        for target, origin in pairs:
            if (join_type in ("INNER", "SEMI") and target.leaf.is_preserved) or (
                join_type == "LEFT" and join.node["right"] is target.leaf.node
            ):
                yield target, origin


def _list_equalities(
    session: Session, condition: Node | None, leaves: list[Leaf]
) -> Iterator[tuple[Column, Column]]:
    """Yields each equality between the columns of two relations in both directions."""
    for term in syntax.split_conjunction(condition):
        if term["type"] != "COMPARE_EQUAL":
            continue
        with contextlib.suppress(Untranslatable):
            left, right = (
                _resolve_column(session, term[side], leaves) for side in ("left", "right")
            )
            if left.leaf is not right.leaf:
                yield from [(left, right), (right, left)]


def _resolve_column(session: Session, node: Node, leaves: list[Leaf]) -> Column:
    match list_column_leaves(session, node, leaves):
        case [leaf]:
            return Column(leaf, node["column_names"][-1])
    raise Untranslatable


def _fetch_keys(session: Session, column: Column) -> pa.Array:
    """Raises Untranslatable unless the column's relation is small."""
    leaf, builder = column.leaf, session.syntax
    if leaf.source is not None:
        steps = LocalSteps(limit=MAX_SMALL_ROW_COUNT + 1)
        rows = leaf.source.table._open_scan(
            [column.find_field().name],
            leaf.source.query,
            session.context.snapshot.fix_timestamp(),
            steps,
        ).to_arrow()
        if rows.num_rows > MAX_SMALL_ROW_COUNT:
            raise Untranslatable
        return rows[0].combine_chunks()
    table_name = session.materialize_query(builder.create_query("FROM t", from_table=leaf.node))
    reference = builder.create_table_reference(table_name, leaf.alias)
    leaf.replace_node(reference)
    return session.evaluate_query(
        builder.create_select([syntax.create_column_reference(column.name)], from_table=reference)
    )
