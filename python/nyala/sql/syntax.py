"""Reads, builds and prints the syntax trees of DuckDB's json_serialize_sql()."""

import json
from collections.abc import Callable, Iterator, Sequence
from typing import Any, ClassVar

import duckdb

from nyala.conditions import Untranslatable

Node = dict[str, Any]

# The fields that do not affect an expression's value.
INCIDENTAL_FIELDS = ("alias", "query_location", "query_location_length")
# In the order in which a SELECT has them.
MODIFIER_TYPES = ("DISTINCT_MODIFIER", "ORDER_MODIFIER", "LIMIT_MODIFIER")


def walk_tree(tree: Any, is_leaf: Callable[[Node], bool] = lambda _: False) -> Iterator[Node]:
    """Yields each node before its descendants, and none of those if `is_leaf` holds for it."""
    stack = [tree]
    while stack:
        node = stack.pop()
        if type(node) is list:
            stack += reversed(node)
        elif type(node) is dict:
            if not is_leaf(node):
                stack += filter(None, reversed(node.values()))
            yield node


def list_outermost_expressions(tree: Any) -> list[Node]:
    return [
        node for node in walk_tree(tree, is_leaf=lambda node: "class" in node) if "class" in node
    ]


def find_expressions(tree: Any, *classes: str) -> list[Node]:
    """Does not look into the statements of subqueries."""
    nodes = walk_tree(tree, is_leaf=lambda node: "cte_map" in node)
    return [node for node in nodes if node.get("class") in classes]


def replace_node(node: Node, replacement: Node) -> None:
    """Keeps the alias of `node`."""
    alias = {"alias": node["alias"]} if "alias" in node else {}
    node.clear()
    node |= replacement | alias


def normalize_tree(tree: Any) -> Any:
    """Returns a value that is equal for equal expressions."""
    if isinstance(tree, dict):
        return {
            key: normalize_tree(value)
            for key, value in tree.items()
            if key not in INCIDENTAL_FIELDS
        }
    return list(map(normalize_tree, tree)) if isinstance(tree, list) else tree


def split_conjunction(node: Node | None) -> list[Node]:
    if node is None:
        return []
    if node["type"] != "CONJUNCTION_AND":
        return [node]
    return [term for child in node["children"] for term in split_conjunction(child)]


def create_conjunction(terms: list[Node]) -> Node | None:
    if len(terms) < 2:
        return terms[0] if terms else None
    return {"class": "CONJUNCTION", "type": "CONJUNCTION_AND", "alias": "", "children": terms}


def create_column_reference(*names: str) -> Node:
    return {"class": "COLUMN_REF", "type": "COLUMN_REF", "alias": "", "column_names": list(names)}


def get_arguments(call: Node) -> list[Node]:
    if any(argument["name"] for argument in call["arguments"]):
        raise Untranslatable
    return [argument["expression"] for argument in call["arguments"]]


def get_function_name(node: Node) -> str:
    """Returns "" for other nodes. In `a.f()`, `a` may be a schema or the first argument."""
    return (
        node["function_name"].lower()
        if node.get("class") == "FUNCTION" and not node["schema"]
        else ""
    )


def get_bare_name(node: Node) -> str | None:
    """Returns the lowercase name of a column reference that names no table."""
    match node:
        case {"class": "COLUMN_REF", "column_names": [str(name)]}:
            return fold_case(name)
    return None


def fold_case(name: str) -> str:
    """DuckDB ignores the case of ASCII letters only."""
    return name.encode().lower().decode()


def get_literal_text(node: Node | None, kind: str) -> str | None:
    match node:
        case {"literal": {"kind": actual_kind, "text": str(text)}} if actual_kind == kind:
            return text
    return None


def get_integer_literal(node: Node | None) -> int | None:
    """Returns None unless `node` is a decimal integer literal within the range of int64."""
    text = get_literal_text(node, "INTEGER") or ""
    return int(text) if text.removeprefix("-").isdecimal() and len(text) < 19 else None


def get_modifier(select: Node, kind: str) -> Node | None:
    return next((each for each in select["modifiers"] if each["type"] == f"{kind}_MODIFIER"), None)


def has_printable_modifiers(tree: Any) -> bool:
    """`(... LIMIT 5) OFFSET 3` is one node with two modifiers, and would print as one clause."""
    for node in walk_tree(tree):
        kinds = [modifier["type"] for modifier in node.get("modifiers", [])]
        if kinds != [kind for kind in MODIFIER_TYPES if kind in kinds]:
            return False
    return True


def list_orders(select: Node) -> list[Node]:
    """Returns the keys of the ORDER BY clause, with ALL replaced by the select items."""
    orders: list[Node] = (get_modifier(select, "ORDER") or {"orders": []})["orders"]
    match orders:
        case [
            {
                "expression": {
                    "class": "STAR",
                    "columns": True,
                    "expr": None,
                    "relation_name": "",
                    "exclude_list": [],
                    "replace_list": [],
                }
            }
        ]:
            return [orders[0] | {"expression": item} for item in select["select_list"]]
    return orders


def quote_text(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


class Syntax:
    """Converts between text and trees, through one connection."""

    _templates: ClassVar[dict[str, str]] = {}  # Their trees, as JSON.

    def __init__(self, connection: duckdb.DuckDBPyConnection) -> None:
        self._connection = connection

    def parse_query(self, text: str) -> Node:
        """Raises Untranslatable unless `text` is one SELECT statement."""
        match json.loads(self._call_function("json_serialize_sql", [text])[0]):
            case {"statements": [{"node": dict(query)}]}:
                return query
        raise Untranslatable

    def format_queries(self, queries: Sequence[Node]) -> tuple[str, ...]:
        trees = [json.dumps({"statements": [{"node": query}]}) for query in queries]
        return self._call_function("json_deserialize_sql", trees) if trees else ()

    def create_query(self, template: str, **fields: Any) -> Node:
        """`template` is one of a fixed set of texts. `fields` replace those of its tree."""
        if template not in self._templates:
            self._templates[template] = json.dumps(self.parse_query(template))
        return dict(json.loads(self._templates[template])) | fields

    def create_select(self, expressions: Sequence[Node], **fields: Any) -> Node:
        return self.create_query(
            "SELECT 1", select_list=[each | {"alias": ""} for each in expressions], **fields
        )

    def create_expression(self, template: str, **arguments: Node) -> Node:
        """Each column of `template` stands for the argument of that name."""
        expression: Node = self.create_query(f"SELECT {template}")["select_list"][0]
        for reference in find_expressions(expression, "COLUMN_REF"):
            replace_node(reference, arguments[reference["column_names"][0]])
        return expression

    def create_table_reference(self, name: str, alias: str) -> Node:
        reference: Node = self.create_query("FROM t")["from_table"]
        return reference | {"table_name": name, "qualified_name": {"path": [name]}, "alias": alias}

    def _call_function(self, function: str, arguments: list[str]) -> tuple[str, ...]:
        calls = ", ".join(f"{function}({quote_text(argument)})" for argument in arguments)
        return self._connection.execute(f"SELECT {calls}").fetchall()[0]
