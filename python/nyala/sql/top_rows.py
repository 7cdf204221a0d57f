"""Lets the servers drop the rows that a SELECT's LIMIT, DISTINCT ON or row_number() would drop.

The SELECT itself stays as it is, and runs on the remaining rows.
"""

from collections.abc import Callable

from nyala.conditions import Untranslatable
from nyala.expressions import Expression, Query, SortKey
from nyala.sql.syntax import (
    Node,
    find_expressions,
    fold_case,
    get_bare_name,
    get_integer_literal,
    get_modifier,
    list_orders,
    normalize_tree,
    split_conjunction,
    walk_tree,
)
from nyala.sql.translator import Translator

# What `row_number() OP n` adds to n to give the highest matching number.
UPPER_BOUND_OFFSETS = {"COMPARE_EQUAL": 0, "COMPARE_LESSTHANOREQUALTO": 0, "COMPARE_LESSTHAN": -1}


def push_down_top_rows(translator: Translator, select: Node, outer_terms: list[Node]) -> None:
    """`select` reads only the translator's source, and `outer_terms` filter its result."""
    outputs = [select["select_list"], select["qualify"], select["modifiers"]]
    is_grouping = (
        select["group_sets"]
        or select["having"]
        or select["aggregate_handling"] != "STANDARD_HANDLING"
    )
    # That excludes aggregates and unnest().
    if (
        select["where_clause"]
        or is_grouping
        or not translator.session.has_only_stable_functions(outputs)
    ):
        raise Untranslatable
    for subquery in find_expressions(outputs, "SUBQUERY"):
        calls = [node for node in walk_tree(subquery) if node.get("class") == "FUNCTION"]
        if not translator.session.has_only_stable_functions(calls):
            # An aggregate in a correlated subquery may be one of `select`.
            translator.session.bind_query(subquery["subquery"]["node"])
    if any(
        star["columns"] or star["replace_list"] or star["rename_list"]
        for star in find_expressions(select["select_list"], "STAR")
    ):
        raise Untranslatable
    if windows := find_expressions(outputs, "WINDOW"):
        return _push_down_row_number(translator, select, windows, outer_terms)

    def translate_key(node: Node) -> Expression:
        return _translate_key(translator, select, _resolve_select_item(select, node))

    orders = list_orders(select)
    if distinct := get_modifier(select, "DISTINCT"):
        if not distinct["distinct_on_targets"]:
            raise Untranslatable
        query = _create_query(translate_key, distinct["distinct_on_targets"], orders, 1)
    elif orders:
        query = _create_query(translate_key, [], orders, _get_row_limit(select))
    else:
        translator.source.limit = _get_row_limit(select)
        return
    translator.source.set_reduction(query)


def _push_down_row_number(
    translator: Translator, select: Node, windows: list[Node], outer_terms: list[Node]
) -> None:
    window = windows[0]
    if (
        window["type"] != "WINDOW_ROW_NUMBER"
        or window["arg_orders"]
        or any(normalize_tree(each) != normalize_tree(window) for each in windows)
    ):
        raise Untranslatable
    own_terms = split_conjunction(select["qualify"])
    if select["modifiers"] or (outer_terms and _has_repeated_names(translator, select)):
        outer_terms = []
    for term in own_terms + outer_terms:
        if (
            term["type"] not in UPPER_BOUND_OFFSETS
            or (bound := get_integer_literal(term["right"])) is None
        ):
            continue
        operand = term["left"]
        if get_bare_name(operand) and not translator.source.resolve_column(operand):
            operand = _resolve_select_item(select, operand)
        if any(operand is each for each in windows):
            row_count = bound + UPPER_BOUND_OFFSETS[term["type"]]
            return translator.source.set_reduction(
                _create_query(
                    lambda node: _translate_key(translator, select, node),
                    window["partitions"],
                    window["orders"],
                    row_count,
                )
            )
    raise Untranslatable


def _has_repeated_names(translator: Translator, select: Node) -> bool:
    """An enclosing SELECT sees the second `id` as `id_1`, which may be another item's alias."""
    names = [fold_case(item["alias"]) or get_bare_name(item) for item in select["select_list"]]
    if None in names:
        names = list(map(fold_case, translator.session.bind_query(select).columns))
    return len(set(names)) < len(names)


def _get_row_limit(select: Node) -> int:
    match get_modifier(select, "LIMIT"):
        case {"limit_type": "ROW_COUNT", "limit": limit_node, "offset": offset_node}:
            limit = get_integer_literal(limit_node)
            offset = 0 if offset_node is None else get_integer_literal(offset_node)
            if limit is not None and offset is not None:
                return limit + offset
    raise Untranslatable


def _resolve_select_item(select: Node, node: Node) -> Node:
    """Returns the item whose number or alias `node` is, or else `node`."""
    items: list[Node] = select["select_list"]
    if any(node is item for item in items):
        return node
    if (number := get_integer_literal(node)) is not None:
        if find_expressions(items[:number], "STAR"):
            raise Untranslatable
        return items[number - 1]
    matches = [item for item in items if fold_case(item["alias"]) == get_bare_name(node)]
    if len(matches) > 1:
        raise Untranslatable
    return matches[0] if matches else node


def _translate_key(translator: Translator, select: Node, node: Node) -> Expression:
    """Outside the select list, a name that both an item and a column have may mean either."""
    if find_expressions(node, "SUBQUERY"):  # DuckDB evaluates it again, maybe to another value.
        raise Untranslatable
    items = select["select_list"]
    aliases = {fold_case(item["alias"]) for item in items}
    if not any(node is item for item in items) and any(
        fold_case(each["column_names"][-1]) in aliases and _may_name_item(each)
        for each in find_expressions(node, "COLUMN_REF")
    ):
        raise Untranslatable
    return translator.translate_value(node)


def _may_name_item(reference: Node) -> bool:
    """DuckDB reads `alias.name` as a select item, even if the table has that alias."""
    return list(map(fold_case, reference["column_names"][:-1])) in ([], ["alias"])


def _create_query(
    translate_key: Callable[[Node], Expression],
    group_nodes: list[Node],
    orders: list[Node],
    row_count: int,
) -> Query:
    group_keys = list(map(translate_key, group_nodes))
    sort_keys = [
        SortKey(
            translate_key(order["expression"]),
            order["type"] == "DESCENDING",
            order["null_order"] == "NULLS FIRST",
        )
        for order in orders
    ]
    # A group key is constant within its group, and so only serves a query that has no other order.
    sort_keys = [key for key in sort_keys if key.expression not in group_keys] or list(
        map(SortKey, group_keys[:1])
    )
    if not sort_keys or row_count < 1:
        raise Untranslatable
    group_by = {str(index): key for index, key in enumerate(group_keys)}
    return Query(
        group_by=group_by,
        order_by=tuple(sort_keys),
        rows_per_group=row_count,
        returns_partial_results=True,
    )
