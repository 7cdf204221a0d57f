"""Prepared statements: their schemas, and the substitution of parameters.

A value replaces its parameter in the syntax tree, so the servers evaluate it as any other constant.
"""

import contextlib
import json
import re
from collections.abc import Iterator, Mapping, Sequence
from decimal import Decimal
from typing import NamedTuple

import duckdb
import pyarrow as pa

from nyala.client import Client
from nyala.conditions import is_exact_number
from nyala.errors import InvalidArgument
from nyala.sql.arrow_export import read_table
from nyala.sql.constants import SQL_TYPES, format_sql_type
from nyala.sql.read_only import parse_statement
from nyala.sql.registration import register_tables
from nyala.sql.result_types import convert_result
from nyala.sql.session import Session
from nyala.sql.statement import create_session, open_result, translate_errors
from nyala.sql.syntax import Node, has_printable_modifiers, quote_text, replace_node, walk_tree

# Binding reads no row, so it needs no snapshot from the tablet servers.
UNUSED_TIMESTAMP = 1
# DuckDB names the type of an expression within its scope only in the error of a call like this.
TYPE_PROBE_TEMPLATE = "pi(a, NULL)"
TYPE_PROBE_PATTERN = re.compile(r"""argument types 'pi\((.*), "NULL"\)'""")
INFERRED_TYPE_METADATA = {b"nyala:type_origin": b"column"}
ROW_COUNT_METADATA = {b"nyala:type_origin": b"limit"}
# The first term is what the tablet servers can evaluate.
GUARDED_COMPARISON_TEMPLATE = "(a OR b) AND CASE WHEN b THEN error(c) ELSE true END"
# Whether `a` lies between the values that an operand has with the lowest and the highest of the
# dropped digits. Neither is ever null. The operand of the second may also fall, or be constant.
PLAIN_UNDECIDED_TEMPLATE = "a IS NOT NULL AND a >= b AND a <= c"
UNDECIDED_TEMPLATE = "coalesce(b != c AND (a >= b AND a <= c OR a <= b AND a >= c), false)"
NULL_TESTS = ("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL")


def describe_statement(client: Client, statement: str) -> tuple[pa.Schema, pa.Schema]:
    """Returns the schemas of the result and of the parameters.

    Only a statement without a syntax tree, such as EXPLAIN or PIVOT, is executed for this.
    """
    session = create_session(client, UNUSED_TIMESTAMP)
    with session.connection, translate_errors(session):
        explain_prefix, query, root = parse_statement(session, statement)
        if root and not explain_prefix:
            register_tables(session, client, statement, root)
            names = _list_parameter_names(root)
            fields = {field.name: field for field in _infer_parameter_fields(session, root)}
            types = {name: field.type for name, field in fields.items()}
            parameter_schema = pa.schema(fields.get(name, (name, pa.string())) for name in names)
            if not names:
                return _describe_query(session, query), parameter_schema
            return _describe_parameterized_query(session, root, types), parameter_schema
    return open_result(client, statement)[0], pa.schema([])


def has_inferred_type(parameter: pa.Field) -> bool:
    """Whether `parameter` has the type of a column, instead of one that the statement states."""
    return bool(parameter.metadata == INFERRED_TYPE_METADATA)


def is_row_count(parameter: pa.Field) -> bool:
    """Whether `parameter` occurs only as the operand of a LIMIT or an OFFSET."""
    return bool(parameter.metadata == ROW_COUNT_METADATA)


class TruncatedValue(NamedTuple):
    """A timestamp parameter whose true value may be up to 999 microseconds higher."""

    timestamp: pa.Scalar  # In milliseconds.
    is_exact_in_ranges: bool  # Whether only a test for equality must allow for that.
    message: str  # Of the error if the result depends on those microseconds.


def bind_parameters(
    client: Client,
    statement: str,
    values: Sequence[pa.Scalar],
    truncated_values: Mapping[int, TruncatedValue] | None = None,
) -> str:
    """Returns a statement without parameters. `values` are in the parameter schema's order, and
    `truncated_values` are by index."""
    session = create_session(client)
    with session.connection, translate_errors(session):
        explain_prefix, _, root = parse_statement(session, statement)
        names = [] if explain_prefix else _list_parameter_names(root)
        if len(values) != len(names):
            raise InvalidArgument(f"expected {len(names)} parameters, but got {len(values)}")
        literals = dict(zip(names, map(_format_literal, values), strict=True))
        if root and truncated_values:
            values_by_name = {names[index]: each for index, each in truncated_values.items()}
            _guard_truncated_values(session, root, values_by_name)
        return _substitute_literals(session, root, literals) if root and names else statement


def _guard_truncated_values(
    session: Session, root: Node, values_by_name: Mapping[str, TruncatedValue]
) -> None:
    """Refuses a truncated value outside all comparisons, since any result could depend on it."""
    for value in _list_uncompared_values(root, values_by_name):
        if not value.is_exact_in_ranges:
            raise InvalidArgument(value.message)
    for node in list(filter(_is_comparison, walk_tree(root))):
        _guard_comparison(session, node, values_by_name)


def _is_comparison(node: Node) -> bool:
    return bool(_list_operands(node)) and node["type"] != "OPERATOR_COALESCE"


def _list_uncompared_values(
    tree: Node, values_by_name: Mapping[str, TruncatedValue]
) -> list[TruncatedValue]:
    """Returns those that `tree` uses outside its comparisons and tests for null."""
    nodes = walk_tree(tree, lambda node: _is_comparison(node) or node.get("type") in NULL_TESTS)
    names = [node["identifier"] for node in nodes if _is_parameter(node)]
    return [values_by_name[name] for name in names if name in values_by_name]


def _shift_truncated_values(
    session: Session, tree: Node, values_by_name: Mapping[str, TruncatedValue], microseconds: int
) -> Node:
    """Returns a copy of `tree` with values that are `microseconds` above those that were sent."""
    copy: Node = json.loads(json.dumps(tree))
    for node in list(filter(_is_parameter, walk_tree(copy))):
        if (value := values_by_name.get(node["identifier"])) is not None:
            sent = value.timestamp
            shifted = pa.scalar(sent.value * 1000 + microseconds, pa.timestamp("us", sent.type.tz))
            select = session.syntax.parse_query(f"SELECT {_format_literal(shifted)}")
            replace_node(node, select["select_list"][0])
    return copy


def _guard_comparison(
    session: Session, node: Node, values_by_name: Mapping[str, TruncatedValue]
) -> None:
    """Makes a comparison fail for a row whose result depends on the digits that were dropped."""
    operands = _list_operands(node)
    is_range = any(word in node["type"] for word in ("LESS", "GREATER", "BETWEEN"))
    create_expression = session.syntax.create_expression
    terms, message = [], ""
    for operand in operands:
        values = _list_uncompared_values(operand, values_by_name)
        if not (values := [each for each in values if not (is_range and each.is_exact_in_ranges)]):
            continue
        is_plain = _is_parameter(operand["child"] if operand["class"] == "CAST" else operand)
        first, last = (
            _shift_truncated_values(session, operand, values_by_name, each) for each in (1, 999)
        )
        template = PLAIN_UNDECIDED_TEMPLATE if is_plain else UNDECIDED_TEMPLATE
        compared_operands = operands[1:] if operand is operands[0] else operands[:1]
        terms += [
            create_expression(template, a=each, b=first, c=last) for each in compared_operands
        ]
        message = values[0].message
    if terms:
        is_undecided = {
            "class": "CONJUNCTION",
            "type": "CONJUNCTION_OR",
            "alias": "",
            "children": terms,
        }
        guarded_comparison = create_expression(
            GUARDED_COMPARISON_TEMPLATE,
            a=node | {"alias": ""},
            b=is_undecided if len(terms) > 1 else terms[0],
            c=session.syntax.parse_query(f"SELECT {quote_text(message)}")["select_list"][0],
        )
        replace_node(node, guarded_comparison)


def _describe_query(session: Session, text: str) -> pa.Schema:
    relation = convert_result(session.connection.sql(text))
    # limit() renames columns that have equal names.
    types = read_table(relation.limit(0)).schema.types
    return pa.schema(zip(relation.columns, types, strict=True))


def _describe_parameterized_query(
    session: Session, root: Node, types: dict[str, pa.DataType]
) -> pa.Schema:
    names = _list_parameter_names(root)
    nulls = {name: _format_null(types.get(name)) for name in names}
    try:
        return _describe_query(session, _substitute_literals(session, root, nulls))
    except (duckdb.BinderException, duckdb.InvalidInputException):
        # An argument such as a quantile may not be null.
        arguments = {
            node["identifier"]
            for call in walk_tree(root)
            for argument in call.get("arguments", [])
            for node in walk_tree(argument)
            if _is_parameter(node)
        }
        ones = {
            name: "1"
            for name in arguments
            if name not in types
            or pa.types.is_floating(types[name])
            or is_exact_number(types[name])
        }
        with contextlib.suppress(duckdb.Error):
            return _describe_query(session, _substitute_literals(session, root, nulls | ones))
        raise


def _is_parameter(node: Node | None) -> bool:
    return node is not None and node.get("class") == "PARAMETER"


def _list_parameter_names(root: Node | None) -> list[str]:
    """DuckDB names each `?` by its number."""
    names = {node["identifier"] for node in walk_tree(root) if _is_parameter(node)}
    for name in names:
        if not name.isdecimal():
            raise InvalidArgument(f"write the parameter ${name} as ? or with a number, such as $1")
    return sorted(names, key=int)


def _list_operands(node: Node) -> list[Node]:
    """Returns the operands of a comparison, BETWEEN, IN or coalesce()."""
    match node:
        case {"class": "COMPARISON"}:
            return [node["left"], node["right"]]
        case {"class": "BETWEEN"}:
            return [node["input"], node["lower"], node["upper"]]
        case {"type": "COMPARE_IN" | "COMPARE_NOT_IN" | "OPERATOR_COALESCE"}:
            return list(node["children"])
    return []


def _infer_parameter_fields(session: Session, root: Node) -> Iterator[pa.Field]:
    """JDBC converts values to these types, which DuckDB does not report."""
    for node in walk_tree(root):
        metadata = None
        if node.get("type") == "LIMIT_MODIFIER":
            operands, types = [node["limit"], node["offset"]], {pa.int64()}
            names = [each["identifier"] for each in walk_tree(root) if _is_parameter(each)]
            metadata = ROW_COUNT_METADATA if len(names) == len(set(names)) else None
        elif node.get("class") == "CAST" and _is_parameter(node["child"]):
            cast = node | {"child": session.syntax.create_expression("NULL")}
            (text,) = session.syntax.format_queries([session.syntax.create_select([cast])])
            operands, types = [node["child"]], set(_describe_query(session, text).types)
        else:
            operands = _list_operands(node)
            columns = [each for each in operands if each["class"] == "COLUMN_REF"]
            if not any(map(_is_parameter, operands)):
                continue
            types = {_find_column_type(session, root, node, each) for each in columns}
            metadata = INFERRED_TYPE_METADATA
        if len(types) == 1 and (data_type := types.pop()) is not None:
            for parameter in filter(_is_parameter, operands):
                yield pa.field(parameter["identifier"], data_type, metadata=metadata)


def _find_column_type(
    session: Session, root: Node, comparison: Node, column: Node
) -> pa.DataType | None:
    """Returns the type of the column, alias or lambda parameter that `column` means there."""
    original = dict(comparison)
    replace_node(comparison, session.syntax.create_expression(TYPE_PROBE_TEMPLATE, a=column))
    try:
        nulls = dict.fromkeys(_list_parameter_names(root), "NULL")
        text = _substitute_literals(session, root, nulls)
    finally:
        replace_node(comparison, original)
    try:
        _describe_query(session, text)
    except duckdb.Error as error:
        if match := TYPE_PROBE_PATTERN.search(str(error)):
            with contextlib.suppress(duckdb.Error):
                return _describe_query(session, f"SELECT CAST(NULL AS {match[1]})").types[0]
    return None


def _substitute_literals(session: Session, root: Node, literals: dict[str, str]) -> str:
    if not has_printable_modifiers(root):
        raise InvalidArgument(
            "a statement with parameters cannot continue a parenthesized query with ORDER BY, "
            "LIMIT or OFFSET; write SELECT * FROM (query) instead of (query)"
        )
    select = session.syntax.parse_query(f"SELECT {', '.join(['NULL', *literals.values()])}")
    constants = dict(zip(literals, select["select_list"][1:], strict=True))
    root = json.loads(json.dumps(root))
    for node in list(filter(_is_parameter, walk_tree(root))):
        replace_node(node, constants[node["identifier"]])
    return session.syntax.format_queries([root])[0]


def _find_sql_type(data_type: pa.DataType) -> str | None:
    if pa.types.is_timestamp(data_type):
        return "TIMESTAMPTZ" if data_type.tz else "TIMESTAMP"
    if pa.types.is_time(data_type):
        return "TIME"
    if pa.types.is_date(data_type):
        return "DATE"
    return (
        format_sql_type(data_type) if pa.types.is_decimal(data_type) else SQL_TYPES.get(data_type)
    )


def _format_null(data_type: pa.DataType | None) -> str:
    sql_type = None if data_type is None else _find_sql_type(data_type)
    return f"CAST(NULL AS {sql_type})" if sql_type else "NULL"


def _format_literal(scalar: pa.Scalar) -> str:
    if not scalar.is_valid:
        return "NULL"
    # Python's date and datetime have a smaller range than Arrow's.
    match None if pa.types.is_temporal(scalar.type) else scalar.as_py():
        case int(number):
            return str(number)
        case str(text):  # DuckDB's parser stops at a NUL character.
            return (
                f"decode(from_hex('{text.encode().hex()}'))" if "\0" in text else quote_text(text)
            )
        case Decimal() as number:  # Arrow's text may have an exponent, which DuckDB can refuse.
            return f"CAST('{number:f}' AS {format_sql_type(scalar.type)})"
        case bytes(data):
            return f"from_hex('{data.hex()}')"
    if sql_type := _find_sql_type(scalar.type):
        if getattr(scalar.type, "tz", None):
            scalar = scalar.cast(pa.timestamp(scalar.type.unit, "UTC"))
        if getattr(scalar.type, "unit", "") == "ns" and scalar.value % 1000:
            sql_type += "_NS"
        return f"CAST({quote_text(scalar.cast(pa.string()).as_py())} AS {sql_type})"
    raise InvalidArgument(f"a parameter cannot have the type {scalar.type}")
