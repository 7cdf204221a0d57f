"""Translates SQL expressions over one source into those that the servers evaluate."""

import dataclasses
import re

import pyarrow as pa

from nyala import conditions
from nyala.conditions import MIRRORED_KINDS, Untranslatable
from nyala.errors import InvalidArgument
from nyala.expressions import Expression, Kind, PredicateKind, Query
from nyala.sql.constants import Constants, check_common_type, check_comparable, is_null_literal
from nyala.sql.session import Session
from nyala.sql.source import Source
from nyala.sql.syntax import (
    Node,
    find_expressions,
    get_arguments,
    get_function_name,
    get_integer_literal,
)
from nyala.values import ColumnCodec

COMPARISON_KINDS = {
    "COMPARE_EQUAL": PredicateKind.EQUAL,
    "COMPARE_NOTEQUAL": PredicateKind.NOT_EQUAL,
    "COMPARE_LESSTHAN": PredicateKind.LESS,
    "COMPARE_LESSTHANOREQUALTO": PredicateKind.LESS_OR_EQUAL,
    "COMPARE_GREATERTHAN": PredicateKind.GREATER,
    "COMPARE_GREATERTHANOREQUALTO": PredicateKind.GREATER_OR_EQUAL,
}
# The strict and the inclusive comparison of the same direction.
ORDER_KINDS = {
    kind: pair
    for pair in [
        (PredicateKind.LESS, PredicateKind.LESS_OR_EQUAL),
        (PredicateKind.GREATER, PredicateKind.GREATER_OR_EQUAL),
    ]
    for kind in pair
}
CONNECTIVE_KINDS = {"CONJUNCTION_AND": Kind.AND, "CONJUNCTION_OR": Kind.OR}
NULL_TEST_KINDS = {
    "OPERATOR_IS_NULL": PredicateKind.IS_NULL,
    "OPERATOR_IS_NOT_NULL": PredicateKind.IS_NOT_NULL,
}
ARITHMETIC_KINDS = {"+": Kind.ADD, "-": Kind.SUBTRACT, "*": Kind.MULTIPLY, "/": Kind.DIVIDE}
DIVISION_KINDS = {"//": Kind.QUOTIENT, "%": Kind.REMAINDER}
ROUNDING_KINDS = {"floor": Kind.FLOOR, "round": Kind.ROUND}
# Functions of one argument, `a`, in terms of those that the servers have.
DEFINITIONS = {"-": "a * -1", "abs": "CASE WHEN a <= 0 THEN 0 - a ELSE a END", "ceil": "-floor(-a)"}
SUBSTRING_TEMPLATES = {
    **dict.fromkeys(["starts_with", "prefix", "^@"], "{}%"),
    **dict.fromkeys(["ends_with", "suffix"], "%{}"),
    "contains": "%{}%",
}
INTEGER_TYPES = ("TINYINT", "SMALLINT", "INTEGER", "BIGINT", "HUGEINT")  # Each twice as wide.
# Up to this precision, DuckDB and the servers convert a decimal by one division of exact doubles.
MAX_CONVERTIBLE_PRECISION = 15
# Those of CASE and coalesce, other than numbers, by the names that DuckDB prints.
BRANCH_TYPES = {
    "VARCHAR": pa.string(),
    "BOOLEAN": pa.bool_(),
    "DATE": pa.date32(),
    "TIMESTAMP": pa.timestamp("us"),
}


class Translator:
    """Each method raises Untranslatable for an expression that DuckDB must evaluate."""

    def __init__(self, session: Session, source: Source, table_reference: Node) -> None:
        self.session = session
        self.source = source
        self.constants = Constants(session)
        self._table_reference = table_reference

    def translate_condition(self, node: Node) -> Expression:
        match node:
            case {"type": operator, "children": children} if operator in CONNECTIVE_KINDS:
                return conditions.combine_conditions(
                    CONNECTIVE_KINDS[operator], map(self.translate_condition, children)
                )
            case {"type": "OPERATOR_NOT", "children": [child]}:
                return conditions.negate_condition(self.translate_condition(child))
            case {"type": operator, "children": [child]} if operator in NULL_TEST_KINDS:
                return conditions.create_predicate(
                    self.translate_value(child), NULL_TEST_KINDS[operator]
                )
            case {"type": "COMPARE_IN", "children": [child, *members]}:
                operand = self.translate_value(child)
                return _create_membership_test(
                    operand, self.constants.evaluate_operands(operand, members)
                )
            case _ if self.constants.is_constant(node):
                return conditions.TRUTH_VALUES[
                    self.constants.evaluate_nodes([node], pa.bool_())[0].as_py()
                ]
            case {"type": operator, "left": left, "right": right} if operator in COMPARISON_KINDS:
                return self._translate_comparison(left, COMPARISON_KINDS[operator], right)
            case {"type": "COMPARE_BETWEEN", "input": child, "lower": lower, "upper": upper}:
                return self._translate_between(self.translate_value(child), [lower, upper])
            case {"subquery_type": "ANY", "comparison_type": "COMPARE_EQUAL", "child": child}:
                operand = self.translate_value(child)
                values = self.session.evaluate_query(node["subquery"]["node"])
                check_comparable(operand.type, values)
                check_common_type(operand.type, values.type)
                return _create_membership_test(operand, values)
            case {"class": "COLUMN_REF"}:
                return conditions.create_truth_test(self.translate_value(node))
            case {"class": "FUNCTION"}:
                return self._translate_test_function(get_function_name(node), get_arguments(node))
        raise Untranslatable

    def translate_value(self, node: Node) -> Expression:
        """The result's type may be wider than DuckDB's, which `get_sql_type()` gives."""
        if column := self.source.resolve_column(node):
            return column
        function = get_function_name(node)
        match node, get_arguments(node) if function else []:
            case _, [left, right] if function in ARITHMETIC_KINDS:
                return self._create_call(
                    ARITHMETIC_KINDS[function], *self._translate_operands(node, [left, right])
                )
            case _, [left, right] if function in DIVISION_KINDS:
                dividend = self.translate_value(left)
                return self._add_type(
                    Expression(DIVISION_KINDS[function], (dividend,), (get_integer_literal(right),))
                )
            case _, [child] if function in ROUNDING_KINDS:
                return self._create_call(ROUNDING_KINDS[function], self.translate_value(child))
            case _, [child] if function in DEFINITIONS:
                if find_expressions(child, "SUBQUERY"):  # Each copy could give another value.
                    raise Untranslatable
                return self.translate_value(
                    self.session.syntax.create_expression(DEFINITIONS[function], a=child)
                )
            case {"case_checks": checks, "else_expr": otherwise}, _:
                *branches, result = self._translate_operands(
                    node, [*(each["then_expr"] for each in checks), otherwise]
                )
                for check, branch in zip(checks[::-1], branches[::-1], strict=True):
                    result = self._create_call(
                        Kind.IF, self.translate_condition(check["when_expr"]), branch, result
                    )
                return result
            case {"type": "OPERATOR_COALESCE", "children": children}, _:
                *branches, result = self._translate_operands(node, children)
                for branch in reversed(branches):
                    has_value = conditions.create_predicate(branch, PredicateKind.IS_NOT_NULL)
                    result = self._create_call(Kind.IF, has_value, branch, result)
                return result
            case {"class": "CAST", "child": child}, _:
                return _translate_cast(self.translate_value(child), self.get_sql_type(node))
            case {"class": "COLUMN_REF"}, _:
                raise Untranslatable
        if self.constants.is_constant(node):
            raise Untranslatable
        return select_by_truth(self.translate_condition(node), pa.array([True, False, None]))

    def get_sql_type(self, node: Node) -> str:
        query = self.session.syntax.create_select([node], from_table=self._table_reference)
        return str(self.session.bind_query(query).types[0])

    def _translate_comparison(self, left: Node, kind: PredicateKind, right: Node) -> Expression:
        if self.constants.is_constant(left):
            left, kind, right = right, MIRRORED_KINDS.get(kind, kind), left
        if get_function_name(left) == get_function_name(right) == "row":
            return self._translate_row_comparison(get_arguments(left), kind, get_arguments(right))
        operand = self.translate_value(left)
        if not self.constants.is_constant(right):
            return conditions.compare_operands(
                operand, kind, self.translate_value(right), orders_nan=True
            )
        constant = self.constants.evaluate_operands(operand, [right])
        return conditions.compare_with_constant(operand, kind, constant, orders_nan=True)

    def _translate_row_comparison(
        self, columns: list[Node], kind: PredicateKind, bounds: list[Node]
    ) -> Expression:
        """`(a, b) > (1, 2)` becomes `a >= 1 AND (a > 1 OR b > 2)`, whose first term prunes."""
        if kind not in ORDER_KINDS:
            raise Untranslatable
        strict_kind, inclusive_kind = ORDER_KINDS[kind]
        comparisons = []
        for column, bound in zip(columns, bounds, strict=True):
            operand = self.source.resolve_column(column)
            # In a row, DuckDB sorts null above every value.
            if not operand or self.source.schema.field(operand.column).nullable:
                raise Untranslatable
            constant = self.constants.evaluate_operands(operand, [bound])
            if constant.null_count:
                raise Untranslatable
            check_common_type(operand.type, constant.type)
            comparisons.append(
                {
                    each: conditions.compare_with_constant(operand, each, constant, orders_nan=True)
                    for each in ORDER_KINDS[kind]
                }
            )
        result = comparisons.pop()[kind]
        for comparison in reversed(comparisons):
            result = conditions.combine_conditions(Kind.OR, [comparison[strict_kind], result])
            result = conditions.combine_conditions(Kind.AND, [comparison[inclusive_kind], result])
        return result

    def _translate_between(self, operand: Expression, bounds: list[Node]) -> Expression:
        values = self.constants.evaluate_operands(operand, bounds)
        kinds = (PredicateKind.GREATER_OR_EQUAL, PredicateKind.LESS_OR_EQUAL)
        terms = [
            conditions.compare_with_constant(operand, kind, values.slice(index, 1), orders_nan=True)
            for index, kind in enumerate(kinds)
        ]
        return conditions.combine_conditions(Kind.AND, terms)

    def _translate_test_function(self, function: str, arguments: list[Node]) -> Expression:
        match function, arguments:
            case "isnan", [child]:
                return conditions.create_nan_test(self.translate_value(child))
            case "!~~", _:
                return conditions.negate_condition(self._translate_test_function("~~", arguments))
            case "~~" | "like_escape", [child, *texts]:
                operand = self.translate_value(child)
                return conditions.create_pattern_test(
                    operand, _convert_pattern(*map(self.constants.evaluate_text, texts))
                )
            case _, [child, text] if function in SUBSTRING_TEMPLATES:
                return conditions.create_substring_test(
                    self.translate_value(child),
                    SUBSTRING_TEMPLATES[function],
                    self.constants.evaluate_text(text),
                )
        raise Untranslatable

    def _translate_operands(self, parent: Node, nodes: list[Node]) -> list[Expression]:
        """Converts them as DuckDB does to compute `parent`."""
        sql_type = self.get_sql_type(parent)
        is_double = sql_type == "DOUBLE"
        is_exact_number = sql_type in INTEGER_TYPES or sql_type.startswith("DECIMAL")
        operands: dict[int, Expression] = {}
        for index, node in enumerate(nodes):
            if is_null_literal(node):
                continue
            if self.constants.is_constant(node):
                operand = create_literal(
                    self.constants.evaluate_nodes([node], pa.float64() if is_double else None)[0]
                )
            else:
                operand = self.translate_value(node)
            if is_double:
                operand = _convert_to_double(operand)
            elif not (
                conditions.is_exact_number(operand.type)
                if is_exact_number
                else _has_branch_type(operand, sql_type)
            ):
                raise Untranslatable
            operands[index] = operand
        if not operands:
            raise Untranslatable
        null = create_literal(pa.scalar(None, operand.type))
        return [operands.get(index, null) for index in range(len(nodes))]

    def _create_call(self, kind: Kind, *arguments: Expression) -> Expression:
        return self._add_type(Expression(kind, arguments))

    def _add_type(self, expression: Expression) -> Expression:
        schema = self.source.describe_result(Query(group_by={"result": expression}))
        return dataclasses.replace(expression, type=schema.types[0])


def create_literal(scalar: pa.Scalar) -> Expression:
    try:
        value = ColumnCodec(pa.field("", scalar.type)).encode(scalar)
    except InvalidArgument:
        raise Untranslatable from None
    return Expression(Kind.LITERAL, values=(value,), type=scalar.type)


def select_by_truth(condition: Expression, values: pa.Array) -> Expression:
    """Returns the element of `values` for a condition that is true, false or unknown."""
    if_true, if_false, if_unknown = map(create_literal, values)
    otherwise = Expression(
        Kind.IF, (conditions.negate_condition(condition), if_false, if_unknown), type=values.type
    )
    return Expression(Kind.IF, (condition, if_true, otherwise), type=values.type)


def _has_branch_type(operand: Expression, sql_type: str) -> bool:
    if getattr(operand.type, "tz", None):
        return sql_type == "TIMESTAMP WITH TIME ZONE"
    return sql_type in BRANCH_TYPES and operand.type == BRANCH_TYPES[sql_type]


def _convert_to_double(operand: Expression) -> Expression:
    if pa.types.is_decimal(operand.type) and operand.type.precision <= MAX_CONVERTIBLE_PRECISION:
        return Expression(Kind.TO_FLOAT, (operand,), type=pa.float64())
    return conditions.convert_to_float(operand)


def _translate_cast(operand: Expression, sql_type: str) -> Expression:
    if sql_type == "DOUBLE":
        return _convert_to_double(operand)
    if sql_type in INTEGER_TYPES and operand.type == pa.bool_():
        return select_by_truth(
            conditions.create_truth_test(operand), pa.array([1, 0, None], pa.int8())
        )
    if (
        sql_type in INTEGER_TYPES
        and pa.types.is_integer(operand.type)
        and operand.type.bit_width <= 8 << INTEGER_TYPES.index(sql_type)
    ):
        return operand
    raise Untranslatable


def _create_membership_test(operand: Expression, values: pa.Array) -> Expression:
    test = conditions.create_membership_test(operand, values)
    if len(values) == 0:  # Even null is not in the result of an empty subquery.
        return Expression(
            Kind.AND, (test, conditions.create_predicate(operand, PredicateKind.IS_NOT_NULL))
        )
    return Expression(Kind.OR, (test, conditions.UNKNOWN)) if values.null_count else test


def _convert_pattern(pattern: str, escape: str = "") -> str:
    """Returns a LIKE pattern whose escape character is the backslash."""
    if not escape:
        return pattern.replace("\\", "\\\\")
    if len(escape.encode()) > 1 or escape in "%_":
        raise Untranslatable
    return re.sub(rf"(?s){re.escape(escape)}(.?)|(\\)", r"\\\1\2", pattern)
