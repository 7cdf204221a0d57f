"""Translates a pyarrow filter expression into the conditions that it implies.

pyarrow has no accessors for an expression's tree, so the tree is read from its pickled form: an
Arrow IPC file whose schema metadata lists the nodes in prefix order, and whose columns hold the
literals and options.
"""

import contextlib
import dataclasses
from collections.abc import Iterator
from dataclasses import dataclass, field
from decimal import Decimal
from fractions import Fraction
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from nyala import _native, conditions
from nyala.conditions import MIRRORED_KINDS, Untranslatable
from nyala.expressions import Expression, Kind, PredicateKind

COMPARISON_KINDS = {
    "equal": PredicateKind.EQUAL,
    "not_equal": PredicateKind.NOT_EQUAL,
    "less": PredicateKind.LESS,
    "less_equal": PredicateKind.LESS_OR_EQUAL,
    "greater": PredicateKind.GREATER,
    "greater_equal": PredicateKind.GREATER_OR_EQUAL,
}
CONNECTIVE_KINDS = {"and_kleene": Kind.AND, "or_kleene": Kind.OR}
SUBSTRING_TEMPLATES = {"starts_with": "{}%", "ends_with": "%{}", "match_substring": "%{}%"}
# arrow::compute::SetLookupOptions::NullMatchingBehavior
NULL_MATCHES_NULL = 0
NULL_MATCHES_NOTHING = 1
# Below this unscaled value, adjacent decimals convert to different doubles, in the same order.
MAX_DISTINCT_UNSCALED_VALUE = 2**48


@dataclass
class Field:
    name: str


@dataclass
class Literal:
    array: pa.Array  # Of one element.


@dataclass
class Call:
    function: str
    arguments: list["Field | Literal | Call"] = field(default_factory=list)
    options: Any = None


Node = Field | Literal | Call


@dataclass(frozen=True)
class FilterPlan:
    """Every row that the filter keeps satisfies `conditions`; if `is_exact`, no other row does."""

    conditions: list[Expression]
    is_exact: bool
    column_names: list[str]  # Those that the filter reads.


def serialize_expression(expression: Any) -> pa.Buffer:
    return expression.__reduce__()[1][0]


def plan_filter(expression: Any, schema: pa.Schema) -> FilterPlan:
    try:
        root, column_names = _parse_expression(expression)
    except NotImplementedError:
        return FilterPlan([], is_exact=False, column_names=schema.names)
    terms = list(_list_terms(root, "and", "and_kleene"))
    translations = []
    for term in terms:
        with contextlib.suppress(Untranslatable, RecursionError, UnicodeDecodeError):
            translations.append(_translate_condition(term, schema, is_negated=False))
    is_exact = len(translations) == len(terms)
    return FilterPlan(conditions.list_terms(Kind.AND, translations), is_exact, column_names)


def _parse_expression(expression: Any) -> tuple[Node, list[str]]:
    batch = pa.ipc.open_file(serialize_expression(expression)).get_batch(0)
    stack = [Call("")]
    column_names = []
    for key, value in _native.list_schema_metadata(batch.schema):
        if key == b"call":
            stack.append(Call(value.decode()))
        elif key == b"end":
            call = stack.pop()
            stack[-1].arguments.append(call)
        elif key == b"field_ref":
            column_names.append(value.decode())
            stack[-1].arguments.append(Field(value.decode()))
        elif key == b"literal":
            stack[-1].arguments.append(Literal(batch.column(int(value))))
        elif key == b"options":
            stack[-1].options = batch.column(int(value))[0]
        else:
            raise NotImplementedError(key)
    return stack[0].arguments[0], column_names


def _list_terms(root: Node, *functions: str) -> Iterator[Node]:
    """Flattens nested calls of `functions` without recursion, since a chain may have thousands."""
    stack = [root]
    while stack:
        node = stack.pop()
        if isinstance(node, Call) and node.function in functions:
            stack += reversed(node.arguments)
        else:
            yield node


def _translate_condition(node: Node, schema: pa.Schema, is_negated: bool) -> Expression:
    """Unless `is_negated`, false and null have the same effect, and the result may swap them."""

    def find_column(name: str) -> Expression:
        return conditions.find_column(schema, name)

    match node:
        case Field(name):
            return conditions.create_truth_test(find_column(name))
        case Literal(array) if array.type == pa.bool_():
            return conditions.TRUTH_VALUES[array[0].as_py()]
        case Call("invert", [argument]):
            return conditions.negate_condition(
                _translate_condition(argument, schema, is_negated=True)
            )
        case Call(function) if function in CONNECTIVE_KINDS:
            terms = [
                _translate_condition(each, schema, is_negated)
                for each in _list_terms(node, function)
            ]
            return conditions.combine_conditions(CONNECTIVE_KINDS[function], terms)
        # DuckDB writes IN as if_else(is_valid(column), is_in(column), null).
        case Call("if_else", [test, branch, Literal(array) as null]) if array.null_count:
            result = Call("and_kleene", [test, branch])
            if is_negated:
                result = Call(
                    "or_kleene", [result, Call("and_kleene", [Call("invert", [test]), null])]
                )
            return _translate_condition(result, schema, is_negated)
        case Call(function, [left, right]) if function in COMPARISON_KINDS:
            return _translate_comparison(left, COMPARISON_KINDS[function], right, schema)
        case Call("is_in", [Field(name)], options):
            return _translate_membership(find_column(name), options, is_negated)
        case Call("is_valid", [Field(name)]):
            return conditions.create_predicate(find_column(name), PredicateKind.IS_NOT_NULL)
        case Call("is_null", [Field(name)], options):
            terms = [conditions.create_predicate(find_column(name), PredicateKind.IS_NULL)]
            if options is not None and options["nan_is_null"].as_py():
                terms.append(conditions.create_nan_test(find_column(name)))
            return conditions.combine_conditions(Kind.OR, terms)
        case Call("is_nan", [Field(name)]):
            return conditions.create_nan_test(find_column(name))
        case Call("match_like", [Field(name)], options):
            pattern = _get_pattern(options)
            # pyarrow's fast paths treat a backslash differently from its general path.
            if "\\" not in pattern:
                return conditions.create_pattern_test(find_column(name), pattern)
        case Call(function, [Field(name)], options) if function in SUBSTRING_TEMPLATES:
            return conditions.create_substring_test(
                find_column(name), SUBSTRING_TEMPLATES[function], _get_pattern(options)
            )
    raise Untranslatable


def _translate_comparison(
    left: Node, kind: PredicateKind, right: Node, schema: pa.Schema
) -> Expression:
    match left, right:
        case Field(name), Literal(array):
            column = conditions.find_column(schema, name)
            conditions.check_time_zones(column.type, array.type)
            if pa.types.is_decimal(column.type) and array.type == pa.float64():
                array = _convert_to_decimal(column.type, array)
            return conditions.compare_with_constant(column, kind, array)
        case Literal(), Field():
            return _translate_comparison(right, MIRRORED_KINDS.get(kind, kind), left, schema)
        case Field(left_name), Field(right_name):
            left_column, right_column = (
                conditions.find_column(schema, name) for name in (left_name, right_name)
            )
            conditions.check_time_zones(left_column.type, right_column.type)
            return conditions.compare_operands(left_column, kind, right_column, orders_nan=False)
    raise Untranslatable


def _convert_to_decimal(column_type: pa.DataType, constant: pa.Array) -> pa.Array:
    """Returns a decimal that compares with a decimal column as the float `constant` does.

    pyarrow rounds the column to doubles. Only the column's nearest value can then tie with
    `constant`, or change sides.
    """
    number, scale = constant[0].as_py(), column_type.scale
    if number is None:
        return constant
    if not abs(number) * 10**scale < MAX_DISTINCT_UNSCALED_VALUE or scale > 30:
        raise Untranslatable
    nearest = round(Fraction(number) * 10**scale)
    nearest_array = pa.array([Decimal(f"{nearest}e-{scale}")], pa.decimal128(38, scale))
    converted = nearest_array.cast(pa.float64())[0].as_py()
    tenths = 10 * nearest + (number > converted) - (number < converted)
    return pa.array([Decimal(f"{tenths}e-{scale + 1}")], pa.decimal128(38, scale + 1))


def _translate_membership(column: Expression, options: Any, is_negated: bool) -> Expression:
    values = options["value_set"].values
    null_behavior = options["null_matching_behavior"].as_py()
    conditions.check_time_zones(column.type, values.type)
    if pa.types.is_floating(column.type):
        members = _list_matching_values(column.type, values, pa.array([0.0, -0.0], column.type))
        if pc.any(pc.is_nan(members)).as_py():  # The servers compare the bits of a NaN.
            raise Untranslatable
        test = conditions.create_predicate(column, PredicateKind.IN, *members.to_pylist())
    elif (column.type == pa.date32() and values.type != column.type) or (
        pa.types.is_integer(column.type) and pa.types.is_floating(values.type)
    ):
        members = _list_matching_values(column.type, values, pa.array([], column.type))
        test = conditions.create_membership_test(column, members)
    else:
        test = conditions.create_membership_test(column, values)
    if null_behavior == NULL_MATCHES_NULL and values.null_count:
        return dataclasses.replace(test, values=(*test.values, None))
    if not is_negated:
        return test
    if null_behavior not in (NULL_MATCHES_NULL, NULL_MATCHES_NOTHING):
        raise Untranslatable
    return Expression(
        Kind.AND, (test, conditions.create_predicate(column, PredicateKind.IS_NOT_NULL))
    )


def _list_matching_values(
    column_type: pa.DataType, value_set: pa.Array, other_candidates: pa.Array
) -> pa.Array:
    """Returns the column's values that is_in finds. It may round `value_set`, unlike `==`."""
    try:
        candidates = value_set.drop_null().cast(column_type, safe=False)
        candidates = pa.concat_arrays([candidates, other_candidates])
        return candidates.filter(pc.is_in(candidates, value_set))
    except pa.ArrowException:
        raise Untranslatable from None


def _get_pattern(options: Any) -> str:
    if options["ignore_case"].as_py():
        raise Untranslatable
    return bytes(options["pattern"].as_buffer()).decode()
