"""Rewrites a statement so that the servers evaluate what they can of each of its SELECTs."""

import contextlib
from typing import Any

import duckdb
import pyarrow as pa

from nyala.conditions import Untranslatable
from nyala.sql import syntax
from nyala.sql.aggregation import push_down_aggregation
from nyala.sql.from_clause import FromClause
from nyala.sql.join_filters import add_join_filters
from nyala.sql.session import NAME_PREFIX, Session
from nyala.sql.syntax import Node, find_expressions
from nyala.sql.top_rows import push_down_top_rows
from nyala.sql.translator import Translator

# Their rows depend only on the values of their arguments.
GENERATING_TABLE_FUNCTIONS = ("range", "generate_series", "unnest", "repeat", "repeat_row")


def rewrite_statement(session: Session, text: str, root: Node) -> str:
    """Returns a statement with the same result as `text`, whose tree is `root`.

    Raises DuckDB's error if `text` does not bind, so the rewrites see only valid statements.
    """
    connection = session.connection
    original = connection.sql(text)
    signature = (original.columns, original.types)
    column_names = (name for source in session.tables.values() for name in source.schema.names)
    if (
        not session.tables
        or "collate" in text.lower()  # The servers compare strings by their bytes.
        or "current_query" in text.lower()
        or any(NAME_PREFIX in each.lower() for each in [text, *column_names])
        or any(node.get("type") in ("SHOW_REF", "PIVOT") for node in syntax.walk_tree(root))
        # alias() returns the text of its argument, which the rewrite changes.
        or any(node.get("function_name", "").lower() == "alias" for node in syntax.walk_tree(root))
        or not syntax.has_printable_modifiers(root)
        or (session.common_tables and any(map(_may_read_named_relation, syntax.walk_tree(root))))
    ):
        return text
    try:
        _keep_output_names(session, root, original.columns)
        _rewrite_tree(session, root, [])
        (rewritten_text,) = session.syntax.format_queries([root])
        rewritten = connection.sql(rewritten_text)
        if session.sources and (rewritten.columns, rewritten.types) == signature:
            return rewritten_text
    except (Untranslatable, duckdb.Error, pa.ArrowException, OSError, RecursionError) as error:
        # A constant may fail in a branch that DuckDB never evaluates.
        if session.scan_errors or isinstance(error, duckdb.InterruptException):
            raise
    session.discard_rewrite()
    return text


def _may_read_named_relation(node: Node) -> bool:
    """The tree does not show which common tables the text in `query_table('name')` refers to."""
    return (
        node.get("type") == "TABLE_FUNCTION"
        and syntax.get_function_name(node["function"]) not in GENERATING_TABLE_FUNCTIONS
    )


def _keep_output_names(session: Session, root: Node, root_names: list[str]) -> None:
    """A select item without an alias is named by its text, which a rewrite may change."""
    referenced_names: dict[int, set[str | None]] = {}  # By the id() of a SELECT.

    def add_alias(select: Node, item: Node, alias: str) -> None:
        if id(select) not in referenced_names:
            clauses = syntax.walk_tree(select | {"from_table": None, "cte_map": None})
            referenced_names[id(select)] = set(map(syntax.get_bare_name, clauses))
        # The alias would capture the reference: `unnest({'a': b})` has the name `a`.
        if syntax.fold_case(alias) in referenced_names[id(select)]:
            raise Untranslatable
        item["alias"] = alias

    items = []
    for select in syntax.walk_tree(root):
        for index, item in enumerate(select.get("select_list", [])):
            if (
                item["alias"]
                or item["class"] in ("COLUMN_REF", "CONSTANT")
                or find_expressions(item, "STAR", "POSITIONAL_REFERENCE")
            ):
                continue
            if select is root and len(root_names) == len(root["select_list"]):
                add_alias(select, item, root_names[index])
            else:
                items.append((select, item))
    texts = session.syntax.format_queries(
        [session.syntax.create_select([item]) for _, item in items]
    )
    for (select, item), text in zip(items, texts, strict=True):
        add_alias(select, item, text.removeprefix("SELECT "))


def _rewrite_tree(session: Session, tree: Any, outer_terms: list[Node]) -> None:
    """Inner queries come first, so that they are fast if an outer one evaluates them.

    `outer_terms` are the conditions that the enclosing SELECT applies to the result of `tree`.
    """
    match tree:
        case {"type": "SELECT_NODE"}:
            _inline_last_common_table(session, tree)
            # DuckDB matches group keys, sort keys and select items by their trees, and two equal
            # subqueries would get sources of different names.
            keys = [tree["group_expressions"], tree["modifiers"]]
            if len(tree["group_sets"]) > 1:  # A key may be the alias or number of any item.
                keys.append(tree["select_list"])
            has_subquery_key = bool(find_expressions(keys, "SUBQUERY"))
            for key, child in tree.items():
                if has_subquery_key and key not in ("cte_map", "from_table"):
                    continue
                _rewrite_tree(
                    session, child, _list_unqualified_terms(tree) if key == "from_table" else []
                )
            with contextlib.suppress(Untranslatable):
                _rewrite_select(session, tree, outer_terms)
        case {
            "type": "SUBQUERY",
            "subquery": {"node": query},
            "sample": None,
            "column_name_alias": [],
        }:
            _rewrite_tree(session, query, outer_terms)
        case dict() | list():
            for child in tree.values() if isinstance(tree, dict) else tree:
                if child and isinstance(child, dict | list):
                    _rewrite_tree(session, child, [])


def _inline_last_common_table(session: Session, select: Node) -> None:
    """Turns `WITH a AS (...) SELECT ... FROM a` into a subquery, if that is the only use of `a`."""
    match select["cte_map"]["map"], select["from_table"]:
        case [
            *_,
            {"key": name, "value": {"aliases": [], "query_node": {"type": "SELECT_NODE"} as query}},
        ], {"qualified_name": {"path": [table_name]}, "sample": None, "column_name_alias": []} if (
            table_name == name
        ):
            names = [
                syntax.fold_case(node.get("table_name", "")) for node in syntax.walk_tree(select)
            ]
            if names.count(syntax.fold_case(name)) == 1:
                subquery = session.syntax.create_query("FROM (SELECT 1)")["from_table"]
                subquery["subquery"]["node"] = query
                select["from_table"] = subquery | {"alias": select["from_table"]["alias"] or name}
                select["cte_map"]["map"].pop()


def _list_unqualified_terms(select: Node) -> list[Node]:
    """Returns the terms of the WHERE clause, without the FROM subquery's name in left operands."""
    terms: list[Node] = []
    if select["sample"]:  # It is drawn before WHERE.
        return terms
    for term in syntax.split_conjunction(select["where_clause"]):
        match term:
            case {"left": {"column_names": [alias, name]}} if (
                alias == select["from_table"]["alias"]
            ):
                terms.append(term | {"left": syntax.create_column_reference(name)})
            case _:
                terms.append(term)
    return terms


def _rewrite_select(session: Session, select: Node, outer_terms: list[Node]) -> None:
    from_clause = FromClause(session, select["from_table"])
    translators = {
        leaf: Translator(session, leaf.source, leaf.node)
        for leaf in from_clause.leaves
        if leaf.source and leaf.is_preserved
    }
    if select["sample"] or not any(leaf.source for leaf in from_clause.leaves):
        return
    terms = syntax.split_conjunction(select["where_clause"])
    remaining_terms = [
        term
        for term in terms
        if not any(_try_push_down_term(each, term) for each in translators.values())
    ]
    select["where_clause"] = syntax.create_conjunction(remaining_terms)
    tables = [
        leaf.source
        for leaf in from_clause.leaves
        if leaf.source and leaf.node["type"] == "BASE_TABLE"
    ]
    if len(tables) == session.table_reference_count:
        session.context.snapshot.scope = [source.get_rows() for source in tables]
    small_leaves = add_join_filters(session, select, from_clause) if from_clause.joins else set()

    for leaf in sorted(translators, key=small_leaves.__contains__):
        with contextlib.suppress(Untranslatable):
            push_down_aggregation(translators[leaf], select, from_clause)
            break
        if not from_clause.joins:
            with contextlib.suppress(Untranslatable):
                push_down_top_rows(translators[leaf], select, outer_terms)
    for leaf in from_clause.leaves:
        if (source := leaf.source) and (
            source.query.conditions or source.query.is_reduction or source.limit is not None
        ):
            leaf.replace_node(session.add_source(source))


def _try_push_down_term(translator: Translator, term: Node) -> bool:
    has_column = any(map(translator.source.resolve_column, find_expressions(term, "COLUMN_REF")))
    if not has_column and (
        find_expressions(term, "SUBQUERY") or not translator.constants.is_constant(term)
    ):
        return False
    try:
        translator.source.add_condition(translator.translate_condition(term))
    except Untranslatable:
        return False
    return True
