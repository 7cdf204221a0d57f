"""Builds the conditions that tablet servers evaluate for pyarrow, DuckDB and Polars.

`orders_nan` selects the rule of DuckDB and Polars, in which NaN equals itself and is above every
number. pyarrow follows IEEE 754.
"""

import math
import re
from collections.abc import Iterable, Sequence
from fractions import Fraction

import pyarrow as pa

from nyala.errors import InvalidArgument
from nyala.expressions import Expression, Kind, PredicateKind
from nyala.values import ColumnCodec, Physical, split_unscaled_decimal

MICROSECONDS_PER_DAY = 86_400_000_000
# The limits of src/schema/scan_spec.cc on the column predicates of one scan.
MAX_PREDICATE_COUNT = 10_000
MAX_PREDICATE_VALUE_COUNT = 1_000_000
# The kind of `b OP a` for each `a OP b` that is not symmetric.
MIRRORED_KINDS = {
    PredicateKind.LESS: PredicateKind.GREATER,
    PredicateKind.LESS_OR_EQUAL: PredicateKind.GREATER_OR_EQUAL,
    PredicateKind.GREATER: PredicateKind.LESS,
    PredicateKind.GREATER_OR_EQUAL: PredicateKind.LESS_OR_EQUAL,
}
# With `orders_nan`: the kinds that differ for a number, and what a comparison with NaN becomes.
NAN_ORDERING_KINDS = {
    PredicateKind.GREATER: PredicateKind.NOT_LESS_OR_EQUAL,
    PredicateKind.GREATER_OR_EQUAL: PredicateKind.NOT_LESS,
}
NAN_COMPARISONS = {
    PredicateKind.EQUAL: (PredicateKind.NOT_LESS_OR_EQUAL, math.inf),
    PredicateKind.GREATER_OR_EQUAL: (PredicateKind.NOT_LESS_OR_EQUAL, math.inf),
    PredicateKind.NOT_EQUAL: (PredicateKind.LESS_OR_EQUAL, math.inf),
    PredicateKind.LESS: (PredicateKind.LESS_OR_EQUAL, math.inf),
    PredicateKind.LESS_OR_EQUAL: (PredicateKind.NOT_LESS, -math.inf),
    PredicateKind.GREATER: (PredicateKind.LESS, -math.inf),
}


class Untranslatable(Exception):
    """The servers cannot evaluate an expression, or might give another answer than its engine."""


def create_predicate(operand: Expression, kind: PredicateKind, *values: Physical) -> Expression:
    return Expression(Kind.PREDICATE, (operand,), values, predicate=kind)


TRUE = Expression(Kind.AND)
FALSE = Expression(Kind.OR)
UNKNOWN = create_predicate(Expression(Kind.LITERAL, values=(None,)), PredicateKind.EQUAL, True)
TRUTH_VALUES = {True: TRUE, False: FALSE, None: UNKNOWN}


def find_column(schema: pa.Schema, name: str) -> Expression:
    if schema.get_field_index(name) < 0:
        raise Untranslatable
    return Expression.from_field(schema.field(name))


def is_exact_number(data_type: pa.DataType) -> bool:
    return bool(pa.types.is_integer(data_type) or pa.types.is_decimal(data_type))


def check_time_zones(left_type: pa.DataType, right_type: pa.DataType) -> None:
    """Raises Untranslatable for a timestamp without a zone and one in a zone other than UTC."""
    if pa.types.is_timestamp(left_type) and pa.types.is_timestamp(right_type):
        zones = {left_type.tz, right_type.tz}
        if None in zones and not zones <= {None, "UTC", "Etc/UTC", "+00:00"}:
            raise Untranslatable


def is_column_predicate(condition: Expression) -> bool:
    """Whether the storage scan itself evaluates `condition`."""
    return condition.kind == Kind.PREDICATE and condition.arguments[0].kind == Kind.COLUMN


def select_conditions_within_limits(
    conditions: list[Expression], required_conditions: Sequence[Expression]
) -> list[Expression]:
    """Leaves out the column predicates that no longer fit into one scan."""
    value_count = sum(len(each.values) for each in required_conditions if is_column_predicate(each))
    predicate_count = sum(map(is_column_predicate, required_conditions))
    selected_conditions = []
    for condition in conditions:
        if is_column_predicate(condition):
            if (
                predicate_count >= MAX_PREDICATE_COUNT
                or value_count + len(condition.values) > MAX_PREDICATE_VALUE_COUNT
            ):
                continue
            predicate_count += 1
            value_count += len(condition.values)
        selected_conditions.append(condition)
    return selected_conditions


def negate_condition(condition: Expression) -> Expression:
    if condition.kind == Kind.PREDICATE and condition.predicate == PredicateKind.IS_NULL:
        return create_predicate(condition.arguments[0], PredicateKind.IS_NOT_NULL)
    if condition.kind == Kind.PREDICATE and condition.predicate == PredicateKind.EQUAL:
        return create_predicate(condition.arguments[0], PredicateKind.NOT_EQUAL, *condition.values)
    return Expression(Kind.NOT, (condition,))


def list_terms(kind: Kind, conditions: Iterable[Expression]) -> list[Expression]:
    """Replaces each of `conditions` that has `kind` with its arguments."""
    return [
        term for each in conditions for term in (each.arguments if each.kind == kind else [each])
    ]


def combine_conditions(kind: Kind, conditions: Iterable[Expression]) -> Expression:
    """Returns their AND or OR. `a = 1 OR a = 2` becomes `a IN (1, 2)`, which can prune tablets."""
    terms = []
    lists: dict[Expression, list[Physical]] = {}
    for term in list_terms(kind, conditions):
        if (
            (kind, term.kind) == (Kind.OR, Kind.PREDICATE)
            and term.predicate in (PredicateKind.EQUAL, PredicateKind.IN)
            and not pa.types.is_floating(term.arguments[0].type)
        ):
            lists.setdefault(term.arguments[0], []).extend(term.values)
        else:
            terms.append(term)
    terms += [create_predicate(each, PredicateKind.IN, *values) for each, values in lists.items()]
    return terms[0] if len(terms) == 1 else Expression(kind, tuple(terms))


def convert_to_float(operand: Expression) -> Expression:
    """Each engine has its own rounding for a decimal."""
    if operand.type == pa.float64():
        return operand
    if not (pa.types.is_integer(operand.type) or pa.types.is_floating(operand.type)):
        raise Untranslatable
    return Expression(Kind.TO_FLOAT, (operand,), type=pa.float64())


def compare_operands(
    left: Expression, kind: PredicateKind, right: Expression, orders_nan: bool
) -> Expression:
    if pa.float64() in (left.type, right.type):
        left, right = convert_to_float(left), convert_to_float(right)
    if left.type.id != right.type.id and not (
        is_exact_number(left.type) and is_exact_number(right.type)
    ):
        raise Untranslatable
    return Expression(
        Kind.COMPARE_TOTAL_ORDER if orders_nan else Kind.COMPARE, (left, right), predicate=kind
    )


def compare_with_constant(
    operand: Expression, kind: PredicateKind, constant: pa.Array, orders_nan: bool = False
) -> Expression:
    """`constant` has one element."""
    if constant.null_count:
        return UNKNOWN
    operand, (value,) = _encode_constants(operand, constant)
    if isinstance(value, Fraction):
        return _compare_with_fraction(operand, kind, value)
    if isinstance(value, float) and orders_nan:
        if math.isnan(value):
            return create_predicate(operand, *NAN_COMPARISONS[kind])
        kind = NAN_ORDERING_KINDS.get(kind, kind)
    return create_predicate(operand, kind, value)


def create_truth_test(operand: Expression) -> Expression:
    return compare_with_constant(operand, PredicateKind.EQUAL, pa.array([True]))


def create_nan_test(operand: Expression) -> Expression:
    return compare_with_constant(
        operand, PredicateKind.EQUAL, pa.array([math.nan]), orders_nan=True
    )


def create_membership_test(operand: Expression, constants: pa.Array) -> Expression:
    """Is unknown for null, and ignores the nulls of `constants`. NaN equals itself."""
    operand, encoded_values = _encode_constants(operand, constants.drop_null())
    values = [value for value in encoded_values if type(value) is not Fraction]
    alternatives = []
    if pa.types.is_floating(operand.type):
        # The servers compare bits.
        has_nan = any(value != value for value in values)
        values += [0.0, -0.0] if 0.0 in values else []
        alternatives = [create_nan_test(operand)] if has_nan else []
    test = create_predicate(operand, PredicateKind.IN, *values)  # type: ignore[arg-type]
    return Expression(Kind.OR, (test, *alternatives)) if alternatives else test


def create_pattern_test(operand: Expression, pattern: str) -> Expression:
    """`pattern` is that of LIKE, with a backslash as the escape character."""
    if operand.type != pa.string():
        raise Untranslatable
    return Expression(Kind.LIKE, (operand,), (pattern,))


def create_substring_test(operand: Expression, template: str, text: str) -> Expression:
    """`template` is a pattern in which {} stands for `text`, such as "{}%" for a prefix."""
    return create_pattern_test(operand, template.format(re.sub(r"[%_\\]", r"\\\g<0>", text)))


def _encode_constants(
    operand: Expression, constants: pa.Array
) -> tuple[Expression, list[Physical | Fraction]]:
    """Returns `operand`, widened if the comparison requires it, and the values in its type.

    `constants` has no nulls. One that an integer, decimal or date operand cannot hold becomes a
    Fraction, in the units of the operand's physical integer.
    """
    own_type, constant_type = operand.type, constants.type
    if len(constants) == 0:
        return operand, []
    if pa.types.is_integer(own_type) and pa.types.is_integer(constant_type):
        lowest, highest = _get_bounds(own_type)
        return operand, [
            each if lowest <= each <= highest else Fraction(each) for each in constants.to_pylist()
        ]
    if is_exact_number(own_type) and is_exact_number(constant_type):
        unit = 10 ** getattr(own_type, "scale", 0)
        return operand, [
            _encode_fraction(own_type, Fraction(each) * unit) for each in constants.to_pylist()
        ]
    if pa.types.is_timestamp(constant_type) and constant_type.unit == "us":
        microseconds = constants.view(pa.int64()).to_pylist()
        if pa.types.is_timestamp(own_type):
            return operand, microseconds
        if own_type == pa.date32() and max(map(abs, microseconds)) < 2**63 - 1:  # Not infinity.
            return operand, [
                _encode_fraction(own_type, Fraction(each, MICROSECONDS_PER_DAY))
                for each in microseconds
            ]
    if own_type == constant_type and not pa.types.is_temporal(own_type):
        return operand, constants.to_pylist()
    try:
        if _is_comparable(own_type, constant_type):
            encode = ColumnCodec(pa.field("", own_type)).encode
            values: list[Physical | Fraction] = [encode(scalar) for scalar in constants]
            # The column is widened, so the float32 0.1 does not equal 0.1.
            if own_type != pa.float32() or values == constants.to_pylist():
                return operand, values
    except InvalidArgument:
        pass
    if constant_type != pa.float64():
        raise Untranslatable
    return convert_to_float(operand), constants.to_pylist()


def _is_comparable(column_type: pa.DataType, constant_type: pa.DataType) -> bool:
    """Excludes the pairs for which a comparison rounds the column, or is an error."""
    if pa.types.is_integer(constant_type) or pa.types.is_floating(constant_type):
        return bool(pa.types.is_floating(column_type))
    if pa.types.is_timestamp(constant_type):
        return bool(pa.types.is_timestamp(column_type))
    return not pa.types.is_decimal(constant_type)


def _get_bounds(data_type: pa.DataType) -> tuple[int, int]:
    if pa.types.is_decimal(data_type):
        return 1 - 10**data_type.precision, 10**data_type.precision - 1
    return -(1 << data_type.bit_width - 1), (1 << data_type.bit_width - 1) - 1


def _encode_integer(data_type: pa.DataType, integer: int) -> Physical:
    return split_unscaled_decimal(integer) if pa.types.is_decimal(data_type) else integer


def _encode_fraction(data_type: pa.DataType, value: Fraction) -> Physical | Fraction:
    lowest, highest = _get_bounds(data_type)
    is_exact = value.denominator == 1 and lowest <= value <= highest
    return _encode_integer(data_type, value.numerator) if is_exact else value


def _compare_with_fraction(operand: Expression, kind: PredicateKind, value: Fraction) -> Expression:
    """No value of the operand's type equals `value`."""
    lowest, highest = _get_bounds(operand.type)
    if kind in MIRRORED_KINDS and value < highest:
        is_upper_bound = kind in (PredicateKind.LESS, PredicateKind.LESS_OR_EQUAL)
        kind = PredicateKind.LESS if is_upper_bound else PredicateKind.GREATER_OR_EQUAL
        bound = max(math.ceil(value), lowest)
    else:
        is_always_true = kind in (
            PredicateKind.NOT_EQUAL,
            PredicateKind.LESS,
            PredicateKind.LESS_OR_EQUAL,
        )
        kind = PredicateKind.GREATER_OR_EQUAL if is_always_true else PredicateKind.LESS
        bound = lowest
    return create_predicate(operand, kind, _encode_integer(operand.type, bound))
