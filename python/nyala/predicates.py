"""The conditions that tablet servers evaluate."""

from collections.abc import Mapping
from enum import IntEnum
from typing import NamedTuple

import pyarrow as pa

from nyala.errors import InvalidArgument
from nyala.values import ColumnCodec, Physical


class PredicateKind(IntEnum):
    """nyala::schema::PredicateKind."""

    EQUAL = 1
    NOT_EQUAL = 2
    LESS = 3
    LESS_OR_EQUAL = 4
    GREATER = 5
    GREATER_OR_EQUAL = 6
    IN = 7
    IS_NULL = 8
    IS_NOT_NULL = 9


# The kind of `b OP a` for each `a OP b` that is not symmetric.
MIRRORED_KINDS = {
    PredicateKind.LESS: PredicateKind.GREATER,
    PredicateKind.LESS_OR_EQUAL: PredicateKind.GREATER_OR_EQUAL,
    PredicateKind.GREATER: PredicateKind.LESS,
    PredicateKind.GREATER_OR_EQUAL: PredicateKind.LESS_OR_EQUAL,
}


class Predicate(NamedTuple):
    column: str
    kind: PredicateKind
    values: list[Physical]
    column_type: pa.DataType  # The type that `values` are encoded for.


def create_predicate(
    codecs: Mapping[str, ColumnCodec],
    column: str,
    kind: PredicateKind,
    operands: pa.Array | None = None,
) -> Predicate | None:
    """Returns None unless the servers' answer is certain to equal that of pyarrow."""
    codec = codecs.get(column)
    if codec is None:
        return None
    if operands is None:
        return Predicate(column, kind, [], codec.type)
    # Libraries differ in whether a set that holds NaN or 0.0 matches other NaNs and -0.0.
    if kind == PredicateKind.IN and pa.types.is_floating(codec.type):
        return None
    if not _is_comparable(codec.type, operands.type):
        return None
    try:
        values = [codec.encode(scalar) for scalar in operands]
    except InvalidArgument:
        return None
    if codec.type == pa.float32() and values != operands.to_pylist():
        return None  # pyarrow widens the column, so the float32 0.1 does not equal 0.1.
    return Predicate(column, kind, values, codec.type)


def _is_comparable(column_type: pa.DataType, operand_type: pa.DataType) -> bool:
    """Excludes the pairs for which a comparison rounds the column, or is an error."""
    if pa.types.is_integer(operand_type):
        return not pa.types.is_temporal(column_type)
    if pa.types.is_floating(operand_type):
        return bool(pa.types.is_floating(column_type))
    if pa.types.is_decimal(operand_type):
        return not pa.types.is_floating(column_type)
    if pa.types.is_timestamp(operand_type):
        return bool(pa.types.is_timestamp(column_type))
    return True
